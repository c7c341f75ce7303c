// Internal to src/rpc: the parts of gRPC's asynchronous API that the client and the server share.
#pragma once

#include <absl/synchronization/mutex.h>
#include <grpc/support/log.h>
#include <grpcpp/completion_queue.h>
#include <grpcpp/support/byte_buffer.h>
#include <grpcpp/support/status.h>

#include <array>
#include <atomic>
#include <functional>
#include <memory>

#include "base/error.h"
#include "base/log.h"

namespace heddle {

using Completion = std::function<void(bool is_ok)>;
// Atomic so that ThreadSanitizer sees the ordering that the uninstrumented queue provides.
using CompletionTag = std::atomic<Completion*>;

// Returns a tag that poll_completions runs and deletes.
inline void* make_completion_tag(Completion completion) {
  auto* tag = new CompletionTag;
  tag->store(new Completion(std::move(completion)));
  return tag;
}

// Returns once `queue` is shut down and drained.
inline void poll_completions(grpc::CompletionQueue& queue) {
  void* tag = nullptr;
  bool is_ok = false;
  while (queue.Next(&tag, &is_ok)) {
    const std::unique_ptr<CompletionTag> owned_tag(static_cast<CompletionTag*>(tag));
    const std::unique_ptr<Completion> completion(owned_tag->load());
    (*completion)(is_ok);
  }
}

inline void configure_grpc() {
  // Debian's Abseil checks the order of all locks by default, under one global spin lock.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  gpr_set_log_function([](gpr_log_func_args* entry) {
    log_warning("gRPC error", {{"cause", entry->message}});
  });
}

inline grpc::ByteBuffer make_byte_buffer(const std::string& bytes) {
  const grpc::Slice slice(bytes);
  return {&slice, 1};
}

// Moves the content of `buffer` into a string.
inline std::string drain_byte_buffer(grpc::ByteBuffer& buffer) {
  std::string bytes;
  std::vector<grpc::Slice> slices;
  if (!buffer.Dump(&slices).ok()) return bytes;
  bytes.reserve(buffer.Length());
  for (const grpc::Slice& slice : slices) {
    bytes.append(reinterpret_cast<const char*>(slice.begin()), slice.size());
  }
  buffer.Clear();
  return bytes;
}

// The gRPC status of each ErrorCode. Every other status is read as kUnavailable.
inline constexpr std::array<std::pair<ErrorCode, grpc::StatusCode>, 5> kStatusCodes = {{
    {ErrorCode::kInvalidInput, grpc::INVALID_ARGUMENT},
    {ErrorCode::kNotFound, grpc::NOT_FOUND},
    {ErrorCode::kPermissionDenied, grpc::PERMISSION_DENIED},
    {ErrorCode::kCorruptData, grpc::DATA_LOSS},
    // gRPC itself reports INTERNAL for some broken connections, which are worth a retry.
    {ErrorCode::kInternal, grpc::ABORTED},
}};

}  // namespace heddle
