#include "runtime/guest/libc/streams.h"

#include <sys/single_threaded.h>

#include "runtime/abi/kernel_command.h"
#include "runtime/guest/libc/libc_wrapper.h"

// glibc's second names for the functions that are replaced below.
extern "C" {
decltype(flockfile) _IO_flockfile;
decltype(ftrylockfile) _IO_ftrylockfile;
decltype(funlockfile) _IO_funlockfile;
}

namespace heddle::runtime {
namespace {

// A thread, and the number of threads that it had created at some point.
struct StreamUser {
  static StreamUser get_current() {
    return {static_cast<uint8_t>(current_thread_id), get_guest_thread().created_thread_count};
  }
  bool operator==(const StreamUser&) const = default;

  uint8_t thread;
  uint8_t created_thread_count;
};

// In the last bytes of a FILE, which glibc does not use.
struct StreamState {
  StreamUser opener;
  StreamUser last_user;
  uint8_t last_reply;  // StreamReplyFlag values.
  uint8_t is_known_to_host;
  uint8_t has_callbacks;
};

static_assert(sizeof(StreamState) <= sizeof(FILE::_unused2));

StreamState& get_stream_state(FILE* stream) {
  return to_pointer<StreamState>(to_address(stream) + sizeof(FILE))[-1];
}

Word send_stream_command(FILE* stream, KernelCommand command, bool is_silent, bool is_exposed) {
  return heddle_call_host({.operation = OperationKind::kFileOperation,
                           .wait_mode = WaitMode::kTry,
                           .is_silent = is_silent},
                          to_address(stream), static_cast<Word>(command), is_exposed ? 1 : 0);
}

void report_new_stream(FILE* stream) {
  get_stream_state(stream).is_known_to_host = 1;
  send_stream_command(stream, KernelCommand::kResetStream, true, false);
}

// Returns `stream`, which may be null.
FILE* record_new_stream(FILE* stream, bool has_callbacks = false) {
  if (stream == nullptr) return nullptr;
  get_stream_state(stream) = {.opener = StreamUser::get_current(), .has_callbacks = has_callbacks};
  if (__libc_single_threaded == 0) report_new_stream(stream);
  return stream;
}

// Stands for the buffer and the position of a stream in the race check: the padding after _flags.
const char* get_checked_byte(const void* stream) {
  return static_cast<const char*>(stream) + sizeof(FILE::_flags);
}

bool is_scheduled_stream(FILE* stream) {
  if (__libc_single_threaded != 0 || stream == stdout || stream == stderr) return false;
  const StreamState& state = get_stream_state(stream);
  return (state.last_reply & kUnscheduledCallsFlag) == 0 ||
         state.last_user != StreamUser::get_current();
}

void report_stream_use(FILE* stream, bool is_step) {
  StreamState& state = get_stream_state(stream);
  if (state.is_known_to_host == 0) report_new_stream(stream);
  const StreamUser user = StreamUser::get_current();
  state.last_reply =
      send_stream_command(stream, KernelCommand::kUseStream, !is_step, state.opener != user);
  state.last_user = user;
}

// glibc's own lock stays in use, since printf takes it too. It blocks through the modelled futex.
void begin_stream_lock_step(FILE* stream) {
  call_operation(OperationKind::kAtomicLoad, stream->_lock, kStateSize);
  if (is_scheduled_stream(stream)) report_stream_use(stream, false);
}

}  // namespace

bool has_uncancellable_mode(const char* mode) {
  while (*mode != 0 && *mode != ',' && *mode != 'c') ++mode;
  return *mode == 'c';
}

void check_supplied_buffer(const void* stream) {
  // glibc's _IO_MAGIC, which a freed stream may lack, and _IO_USER_BUF.
  constexpr uint32_t kFlagMask = 0xffff0001;
  constexpr uint32_t kExpectedFlags = 0xfbad0001;
  const auto* file = static_cast<const FILE*>(stream);
  // The calls on these two are not ordered, and libstdc++ flushes them after main has returned.
  if (file == stdout || file == stderr) return;
  if (file != nullptr && (file->_flags & kFlagMask) == kExpectedFlags) {
    check_array_read(file->_IO_buf_base);
  }
}

StreamCall::StreamCall(void* stream, bool is_input)
    : stream_(static_cast<FILE*>(check_stream(stream))), cancellation_scope_(is_input) {
  if (stream_ == nullptr) return;
  // A stream without a descriptor can fill up, so a loop of calls on it is no spin.
  if (stream_->_fileno < 0) record_hidden_change();
  if ((stream_->_flags & _IO_USER_LOCK) != 0) {  // From __fsetlocking.
    check_array_write(get_checked_byte(stream));
    return;
  }
  // The callbacks run under the lock, so they precede those of a second user also without a step.
  has_callbacks_ = __libc_single_threaded == 0 && get_stream_state(stream_).has_callbacks != 0;
  if (!is_scheduled_stream(stream_)) return;
  report_stream_use(stream_, true);
  _IO_flockfile(stream_);
  is_step_ = true;
  if ((get_stream_state(stream_).last_reply & kSharedStreamFlag) != 0) {
    call_service(Service::kAcquire, stream_->_lock);
  }
  check_array_read(get_checked_byte(stream));
}

StreamCall::~StreamCall() {
  check_supplied_buffer(stream_);  // After the call, which may replace the buffer.
  if (is_step_ || has_callbacks_) call_service(Service::kRelease, stream_->_lock);
  if (is_step_) _IO_funlockfile(stream_);
}

StreamCall begin_input_call(void* stream) {
  record_hidden_change();
  return StreamCall(stream, true);
}

UnlockedStreamCall::UnlockedStreamCall(void* stream, bool is_input)
    : stream_(stream), cancellation_scope_(is_input) {
  if (stream != nullptr) check_array_write(get_checked_byte(stream));
  check_supplied_buffer(check_stream(stream));
}

#define HEDDLE_OPEN_FUNCTIONS(suffix)                                                    \
  HEDDLE_WRAPPER(FILE*, fopen##suffix, const char* path, const char* mode) {             \
    const CancellationBlocker blocker(has_uncancellable_mode(mode));                     \
    const CancellationScope scope;                                                       \
    return record_new_stream(HEDDLE_LIBC(fopen##suffix)(path, check_string_read(mode))); \
  }                                                                                      \
  HEDDLE_WRAPPER(FILE*, tmpfile##suffix, void) {                                         \
    const CancellationScope scope;                                                       \
    return record_new_stream(HEDDLE_LIBC(tmpfile##suffix)());                            \
  }

HEDDLE_OPEN_FUNCTIONS()
HEDDLE_OPEN_FUNCTIONS(64)

HEDDLE_WRAPPER(FILE*, fdopen, int descriptor, const char* mode) {
  return record_new_stream(HEDDLE_LIBC(fdopen)(descriptor, check_string_read(mode)));
}

HEDDLE_WRAPPER(FILE*, fmemopen, void* buffer, size_t size, const char* mode) {
  return record_new_stream(HEDDLE_LIBC(fmemopen)(buffer, size, check_string_read(mode)));
}

HEDDLE_WRAPPER(FILE*, fopencookie, void* cookie, const char* mode,
               cookie_io_functions_t functions) {
  return record_new_stream(HEDDLE_LIBC(fopencookie)(cookie, check_string_read(mode), functions),
                           true);
}

HEDDLE_WRAPPER(FILE*, open_memstream, char** text, size_t* size) {
  return record_new_stream(HEDDLE_LIBC(open_memstream)(text, size));
}

HEDDLE_WRAPPER(FILE*, open_wmemstream, wchar_t** text, size_t* size) {
  return record_new_stream(HEDDLE_LIBC(open_wmemstream)(text, size));
}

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
