#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace heddle::runtime_api {

// The ID of main and of its process. Any other thread or process adds its number.
inline constexpr int kVirtualProcessId = 1000;

// The visible operations. The values enter fingerprints.
enum class OperationKind : uint8_t {
  kThreadCreate,
  kThreadStart,
  kThreadJoin,
  kProcessExit,
  kAtomicLoad,
  kAtomicStore,
  kAtomicExchange,
  kAtomicAdd,
  kAtomicSubtract,
  kAtomicAnd,
  kAtomicOr,
  kAtomicXor,
  kAtomicNand,
  kAtomicCompareExchange,
  kMutexLock,
  kMutexUnlock,
  kReadLock,
  kWriteLock,
  kReadWriteUnlock,
  kConditionWait,
  kConditionResume,
  kConditionSignal,
  kSemaphoreWait,
  kSemaphorePost,
  kBarrierArrive,
  kBarrierResume,
  kOnceEnter,
  kOnceLeave,
  kFutexWait,
  kFutexResume,
  kFutexWake,
  kYield,
  kSleep,
  kThreadCancel,
  kFileOperation,
  kTimerEvent,  // Only in a Step: a timer of the kernel model expires, or its setting has changed.
  kWakeupChoice,
  kFork,  // A silent kThreadCreate follows, once libc has taken its locks.
};

inline const char* get_operation_name(OperationKind kind) {
  static constexpr std::array kNames = {"create",
                                        "start",
                                        "join",
                                        "exit",
                                        "load",
                                        "store",
                                        "exchange",
                                        "fetch_add",
                                        "fetch_sub",
                                        "fetch_and",
                                        "fetch_or",
                                        "fetch_xor",
                                        "fetch_nand",
                                        "compare_exchange",
                                        "mutex_lock",
                                        "mutex_unlock",
                                        "read_lock",
                                        "write_lock",
                                        "rwlock_unlock",
                                        "condition_wait",
                                        "condition_resume",
                                        "condition_signal",
                                        "semaphore_wait",
                                        "semaphore_post",
                                        "barrier_arrive",
                                        "barrier_resume",
                                        "once_enter",
                                        "once_leave",
                                        "futex_wait",
                                        "futex_resume",
                                        "futex_wake",
                                        "yield",
                                        "sleep",
                                        "cancel",
                                        "file_operation",
                                        "timer_event",
                                        "wakeup_choice",
                                        "fork"};
  static_assert(kNames.size() == static_cast<size_t>(OperationKind::kFork) + 1);
  const auto index = static_cast<size_t>(kind);
  return index < kNames.size() ? kNames[index] : "unknown";
}

// As its memory order, these make a kAtomicLoad or kAtomicStore a plain access whose races are
// accepted. The step has no effect: the program's own instruction follows it.
inline constexpr uint8_t kPlainOrder = 6;       // For one word. A load has its value.
inline constexpr uint8_t kPlainRangeOrder = 7;  // For any number of bytes, without a value.

inline bool is_atomic_operation(OperationKind kind) {
  return kind >= OperationKind::kAtomicLoad && kind <= OperationKind::kAtomicCompareExchange;
}

}  // namespace heddle::runtime_api
