// The system calls that the kernel model implements. A handler runs without interruption until it
// returns or waits. It returns the kernel's result: a value, or a negated error number.
#pragma once

#include <sys/syscall.h>

#include <array>
#include <cerrno>
#include <cstdint>
#include <span>
#include <type_traits>
#include <utility>

namespace heddle::runtime {

// What a call operates on. This decides whether it is a step, and whether the real kernel executes
// it in a program that was started directly.
enum class CallScope : uint8_t {
  kThread,        // No step, unless the handler calls begin_step.
  kProcess,       // Always a step.
  kDescriptor,    // The first argument is a descriptor.
  kPath,          // The first argument is a path.
  kRelativePath,  // A descriptor and a path. An empty path stands for the descriptor.
  kFileSystem,    // Any other call on the directory tree.
};

// The result of a handler that leaves the call to the real kernel.
inline constexpr int64_t kNotModelled = INT64_MIN;
// As a negated result: the call restarts after a handler with SA_RESTART, and fails with EINTR
// after any other.
inline constexpr int kRestartError = 512;

struct ModelledCall {
  uint32_t number;
  CallScope scope;
  const char* name;
  int64_t (*handler)(const uint64_t* arguments);
};

using CallList = std::span<const ModelledCall>;

extern const CallList kDescriptorCalls, kTransferCalls, kPipeCalls, kCounterCalls, kPollCalls,
    kEpollCalls, kOpenCalls, kDirectoryCalls, kMetadataCalls, kMappingCalls, kConnectionCalls,
    kMessageCalls, kOptionCalls, kSignalCalls, kAttributeCalls, kTimerCalls, kAsynchronousCalls,
    kRingCalls, kProcessCalls, kWaitCalls, kExecCalls;

template <typename Type>
Type convert_argument(uint64_t argument) {
  if constexpr (std::is_pointer_v<Type>) {
    return reinterpret_cast<Type>(argument);
  } else {
    return static_cast<Type>(argument);
  }
}

template <typename Result, typename... Parameters>
int64_t invoke_handler(Result (*handler)(Parameters...), const uint64_t* arguments) {
  return [&]<size_t... kIndices>(std::index_sequence<kIndices...>) {
    return handler(convert_argument<Parameters>(arguments[kIndices])...);
  }
  (std::index_sequence_for<Parameters...>{});
}

// The last argument is a function or a lambda whose parameters are those of the system call.
#define HEDDLE_CALL(name, scope, ...)                                                       \
  {                                                                                         \
    SYS_##name, CallScope::scope, #name,                                                    \
        [](const uint64_t* arguments) { return invoke_handler(+(__VA_ARGS__), arguments); } \
  }

// Whether files are in memory. A program that was started directly uses the real ones.
bool has_modelled_files();

// Executes a call outside the kernel model. Unless it maps or unmaps plain anonymous memory, the
// schedule is not memoized.
int64_t forward_call(uint64_t number, const std::array<uint64_t, 6>& arguments);

}  // namespace heddle::runtime
