// <stdio.h>: explicit stream locks are steps, and the detectors see the caller's buffers.

#include <cstdarg>
#include <cstdio>
#include <cstring>

#include "runtime/guest/host_calls.h"

// glibc's second names for the functions that are replaced below.
extern "C" {
decltype(flockfile) _IO_flockfile;
decltype(ftrylockfile) _IO_ftrylockfile;
decltype(funlockfile) _IO_funlockfile;
decltype(fread) _IO_fread;
decltype(fwrite) _IO_fwrite;
decltype(fgets) _IO_fgets;
decltype(fputs) _IO_fputs;
decltype(puts) _IO_puts;
decltype(vsprintf) _IO_vsprintf;
decltype(vsnprintf) __vsnprintf;
}

namespace heddle::runtime {
namespace {

// glibc's own lock stays in use, since printf takes it too. It blocks through the modelled futex.
void begin_stream_lock_step(FILE* stream) {
  call_operation(OperationKind::kAtomicLoad, stream->_lock, kStateSize);
}

const char* check_string(const char* text) {
  heddle_check_read(text, guest_configuration.libc.strlen(text) + 1);
  return text;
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

HEDDLE_EXPORT size_t fread(void* buffer, size_t element_size, size_t count, FILE* stream) {
  const size_t read_count = _IO_fread(buffer, element_size, count, stream);
  heddle_check_write(buffer, read_count * element_size);
  return read_count;
}

HEDDLE_EXPORT size_t fwrite(const void* buffer, size_t element_size, size_t count, FILE* stream) {
  heddle_check_read(buffer, count * element_size);
  return _IO_fwrite(buffer, element_size, count, stream);
}

HEDDLE_EXPORT char* fgets(char* buffer, int capacity, FILE* stream) {
  char* line = _IO_fgets(buffer, capacity, stream);
  if (line != nullptr) heddle_check_write(line, std::strlen(line) + 1);
  return line;
}

HEDDLE_EXPORT int fputs(const char* text, FILE* stream) {
  return _IO_fputs(check_string(text), stream);
}

HEDDLE_EXPORT int puts(const char* text) { return _IO_puts(check_string(text)); }

HEDDLE_EXPORT int vsnprintf(char* buffer, size_t capacity, const char* format,
                            va_list arguments) noexcept {
  const int length = __vsnprintf(buffer, capacity, format, arguments);
  const size_t size = length + size_t{1};
  heddle_check_write(buffer, size < capacity ? size : capacity);
  return length;
}

HEDDLE_EXPORT int vsprintf(char* buffer, const char* format, va_list arguments) noexcept {
  const int length = _IO_vsprintf(buffer, format, arguments);
  heddle_check_write(buffer, length + size_t{1});
  return length;
}

HEDDLE_EXPORT int snprintf(char* buffer, size_t capacity, const char* format, ...) noexcept {
  va_list arguments;
  va_start(arguments, format);
  const int length = vsnprintf(buffer, capacity, format, arguments);
  va_end(arguments);
  return length;
}

HEDDLE_EXPORT int sprintf(char* buffer, const char* format, ...) noexcept {
  va_list arguments;
  va_start(arguments, format);
  const int length = vsprintf(buffer, format, arguments);
  va_end(arguments);
  return length;
}

}  // namespace heddle::runtime
