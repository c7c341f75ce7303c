// Calls of stdio that lock their stream. host/model/stream_calls.h decides which of them are steps.
#pragma once

#include <cstdio>

#include "runtime/guest/libc/cancellation_points.h"

namespace heddle::runtime {

// Whether `stream`, which may be null, was opened with glibc's mode "c".
inline bool is_uncancellable_stream(const void* stream) {
  constexpr int kNotCancelFlag = 2;  // _IO_FLAGS2_NOTCANCEL.
  return stream != nullptr && (static_cast<const FILE*>(stream)->_flags2 & kNotCancelFlag) != 0;
}

// Whether the `mode` of fopen, which is not checked, has that letter.
bool has_uncancellable_mode(const char* mode);

// Detects a use of `stream`, which may be null, after the end of its buffer from setvbuf.
void check_supplied_buffer(const void* stream);

// A temporary that replaces the stream in the argument list of such a call. If the call is a step,
// this holds the stream's lock, and orders the call after the earlier ones on the stream.
class StreamCall {
 public:
  // `stream` may be null.
  explicit StreamCall(void* stream, bool is_input = false);
  StreamCall(const StreamCall&) = delete;
  StreamCall& operator=(const StreamCall&) = delete;
  ~StreamCall();

  operator void*() const { return stream_; }  // NOLINT(google-explicit-constructor)

 private:
  FILE* stream_;
  CancellationScope cancellation_scope_;
  CancellationBlocker cancellation_blocker_{is_uncancellable_stream(stream_)};
  bool is_step_ = false;
  bool has_callbacks_ = false;
};

// For a call whose effect on the stream can change the result of a later one.
StreamCall begin_input_call(void* stream);

// As StreamCall, for a call that takes no lock, and so races with any unordered call.
class UnlockedStreamCall {
 public:
  explicit UnlockedStreamCall(void* stream, bool is_input = false);

  operator void*() const { return stream_; }  // NOLINT(google-explicit-constructor)

 private:
  void* stream_;
  CancellationScope cancellation_scope_;
  CancellationBlocker cancellation_blocker_{is_uncancellable_stream(stream_)};
};

}  // namespace heddle::runtime
