// <stdio.h>: explicit stream locks are steps.

#include <cstdio>

#include "runtime/guest/host_calls.h"

// glibc's second names for the functions that are replaced below.
extern "C" {
decltype(flockfile) _IO_flockfile;
decltype(ftrylockfile) _IO_ftrylockfile;
decltype(funlockfile) _IO_funlockfile;
}

namespace heddle::runtime {
namespace {

// glibc's own lock stays in use, since printf takes it too. It blocks through the modelled futex.
void begin_stream_lock_step(FILE* stream) {
  call_operation(OperationKind::kAtomicLoad, stream->_lock, kStateSize);
}

}  // namespace

HEDDLE_EXPORT void flockfile(FILE* stream) noexcept {
  begin_stream_lock_step(stream);
  _IO_flockfile(stream);
  call_service(Service::kAcquire, stream->_lock);
}

HEDDLE_EXPORT int ftrylockfile(FILE* stream) noexcept {
  begin_stream_lock_step(stream);
  const int error = _IO_ftrylockfile(stream);
  if (error == 0) call_service(Service::kAcquire, stream->_lock);
  return error;
}

HEDDLE_EXPORT void funlockfile(FILE* stream) noexcept {
  begin_stream_lock_step(stream);
  call_service(Service::kRelease, stream->_lock);
  call_service(Service::kReportChange, stream->_lock);
  _IO_funlockfile(stream);
}

}  // namespace heddle::runtime
