// What a guest thread asks of the host. A request ends the thread's current segment.
#pragma once

#include <cstdint>

#include "runtime_api/operation_kind.h"
#include "search/schedule/thread_set.h"

namespace heddle::runtime {

using runtime_api::OperationKind;
using Word = unsigned __int128;
using ProcessId = ThreadId;  // The number of the process's first thread.

// Requests that are not visible operations. The host answers them within the current step.
enum class Service : uint8_t {
  kNone,           // The request is the visible operation `operation`.
  kEndPart,        // The segment goes on in another part, whose reply is `value`.
  kEndThread,      // Returns only if no other thread is left.
  kDetachThread,   // Nothing will join the thread `value`.
  kReuseTls,       // The new thread `value` gets the %fs base of the joined thread `operand`.
  kFence,          // With `order`.
  kAcquire,        // A happens-before edge from `object`. Returns `value`.
  kRelease,        // A happens-before edge to `object`. Returns `value`.
  kReturnValue,    // Returns `value`.
  kAcquireThread,  // All that the thread `value` has done so far happens before what follows.
  kReportChange,   // The guest has changed the atomic at `object`.
  kProcessFence,   // Acts as a seq_cst fence in every thread, as membarrier does.
  // Returns the virtual time in nanoseconds. `value` is a ReadingSource.
  kReadClock,
  kCountElapsedDays,  // Returns the virtual time in multiples of kDayNs, rounded down.
  kOfferDelay,        // Offers a delay until the virtual time `value`. Returns 1 if taken.
  kReadCpuClock,      // The CPU time of thread `value`, or of the process if that is no thread.
  kAllocatePages,     // The `value` bytes at `object` are in use again.
  kFreePages,         // The `value` bytes at `object` are freed.
  kDiscardPages,      // The kernel will unmap, move or clear the `value` bytes at `object`.
  kProtectPages,      // Gives the `value` bytes at `object` the PageProtection `operand`.
  // A call on a file reads the `value` mapped bytes at `object`, or writes them if `operand` is 1.
  // This races only with plain accesses. After a write, the next segment ignores their protection.
  kAccessMapping,
  // The kernel will forbid writes to the `value` bytes at `object`, and reads too if `operand`
  // is 1.
  kRevokeAccess,
  // The `value` bytes at `object` share their real pages with the other mappings of a file. The
  // high half of `operand` identifies the file, and the low half is the offset.
  kAliasPages,
  // The `operand` bytes at `object` were unmapped or mapped. Unmapping happens before the next
  // mapping of the same addresses. Both return `value`.
  kReleaseAddresses,
  kAcquireAddresses,
  kDoubleFree,        // Of `object`.
  kInvalidIndex,      // The thread accesses element `value` of an array of length `operand`.
  kIsInAcceptedCall,  // Returns whether a race: rule matches a frame of the thread's stack.
  kIgnoreAccesses,    // Adds `value` to the thread's count of open regions without race checks.
  kIgnoreRange,       // Races on the `value` bytes at `object` are intended.
  // Moves the pending Request of the thread `value` to `object`. At its next step, that thread runs
  // the code at `operand`, whose result becomes the reply. Returns an Interruption.
  kInterruptThread,
  // Offers `operand` deviations of the ChoiceKind `value`. Returns 0, or 1 + the index taken.
  kOfferDeviation,
  // As kOfferDeviation, for a fault. Unless it is 0, `object` is an ID for the step's next change.
  kOfferFault,
  kIsExemptFromCrash,  // Returns whether a crash with that `object` would not be offered here.
  // `object` is the text of a FaultNote on the last fault, and `value` the ID of a change or 0.
  kDescribeFault,
  kSetStepHook,  // From now on, each step ends with a call of the guest function at `value`.
  kEndHook,      // A guest function that the host has called has finished.
  kControlLeakCheck,
  kReportFailedCheck,    // A test framework has printed its first failed check.
  kNoteException,        // The thread has allocated the exception `object`.
  kReportException,      // A test framework's first failure is the exception `object`.
  kReportPathQuery,      // Adds `value` to Record::queried_name_mask.
  kReportAbsentPath,     // The `value` bytes at `object` are a path for Record::absent_paths.
  kReadCpuCount,         // Returns cpu_count.
  kHasFailedSpuriously,  // Returns whether the step's weak compare-exchange has.
  kSystemCall,           // `object` points to a SystemCall.
  // The next kCopyProcess copies the `value` bytes at `object`. If `operand` is 1, it shares them
  // instead, whatever other requests say.
  kInheritPages,
  kClaimPages,     // Only the caller's process has the new mapping of `value` bytes at `object`.
  kChangeMapping,  // `operand` is the MappingChange of the `value` bytes at `object`.
  // Gives the new process `value` a copy of the private memory. Its thread starts by returning
  // `value` from this request, which returns 0 to the parent.
  kCopyProcess,
  kNoteForkSite,     // This call forks the process `value`.
  kClassifyFailure,  // Returns the ChildFailure if this call ends the process `value` by the signal
                     // `operand`.
  // Ends the threads of the process `value` at once, apart from the lowest, which it returns. That
  // one's next step is an exit with the code `operand`, and runs heddle_failure_entry.
  kStopProcess,
  kReadProcessWord,  // Returns the aligned word at `object`, as the running process `value` has it.
  kFindInheritance,  // Returns the Inheritance of the `value` bytes at `object`.
  // Ends the other threads of the caller's process, which is `value`. The caller acquires their
  // clocks.
  kEndProcess,
  kLeaveProcess,  // Ends the caller, whose process has ended.
  // The thread numbers of the process `value`, which has ended, are free for other children.
  kRecycleProcess,
  kRecordSharedMapping,  // The program has made a shared mapping that it may write to.
  kRecordKill,           // A signal would have ended a child, if that had not ended before.
  kReportRestriction,    // `value` is a Restriction. The host ignores one that has no effect.

  // These end the schedule.
  kAssertion,  // `object` is the expression, `value` the file and `operand` the line.
  kCrash,  // `object` is the message or null, `value` the signal and `operand` the address, or the
           // process for SIGALRM.
  // `object` is a CrashState::image, and `value` its ContentHash. The lower half of `operand` is
  // its size, and the upper half its crash count.
  kEndByFault,
  kHang,         // `object` is the message, `value` an instruction address and `operand` a Limit.
  kRefuse,       // `object` names what is not modelled. `value` is 0 or kMemoryLimit.
  kNeedsReplay,  // `object` names what the memoizing executor cannot do.
};

inline constexpr int64_t kDayNs = 86'400'000'000'000;

// What an assertion, an abort or a fault does in a process.
enum class ChildFailure : uint8_t {
  kBug,       // It ends the schedule.
  kExpected,  // It ends the process with its signal.
  kHidden,    // It ends the process with exit code 0; see runtime_api::DeathRules.
};

// How some memory is used by several running processes.
enum class Inheritance : uint8_t { kNone, kCopied, kShared };

// What the caller's process does to a mapping whose pages all processes can reach.
enum class MappingChange : uint8_t {
  kCreate,
  kJoin,   // It maps the pages that another process has.
  kLeave,  // It unmaps them, and they stay for another process.
  kFree,   // It unmaps them as the last process.
};

enum class PageProtection : uint8_t {
  kReadWrite,
  kReadOnly,
  kNoAccess,
  kBeyondFile,  // As kNoAccess, but an access raises SIGBUS.
  kOutdated,    // The model does not know the content, so an access is refused.
};

enum class ReadingSource : uint8_t {
  kKernel,            // The reading has no deviations.
  kProgram,           // The reply may be kNeedsStepReply.
  kTimestampCounter,  // As kProgram, but it never begins a step.
};

// The current step cannot have deviations. The guest must make a kFileOperation with this `value`,
// which counts as no system call, and repeat its request.
inline constexpr Word kNeedsStepReply = Word{1} << 64;

// The `operand` of a kProcessExit.
enum ExitFlag : uint8_t {
  kDeferredExit = 1,  // The step goes on, until a silent kProcessExit ends it.
  kLeakCheckAtExit =
      2,  // The exit handlers have run, and the program has not turned the check off.
  kEmptyStackAtExit = 4,  // main has returned, so its stack has only stale pointers.
};

// The `operand` of a Service::kControlLeakCheck, for <sanitizer/lsan_interface.h>.
enum class LeakCommand : uint8_t {
  kCheck,
  kIgnoreBlock,   // The one that contains `object`.
  kAddRegion,     // The `value` bytes at `object` are roots.
  kRemoveRegion,  // They no longer are.
  kDisable,       // The thread's allocations are ignored until the matching kEnable.
  kEnable,
};

enum class Interruption : uint8_t {
  kNone,  // The host has changed nothing.
  kDuringCall,
  kBeforeCall,  // The handler runs before the pending wait begins, so it does not end that wait.
};

// The `value` of a kThreadCreate. The threads of the kernel model keep no process alive.
enum class ThreadRole : uint8_t {
  kProgram,
  kKernelWorker,
  kKernelTimer,  // It runs as soon as it is enabled, and no stall passes its deadline. It belongs
                 // to
  // process 0.
  kProcess,  // The first thread of a new process.
};

enum class WaitMode : uint8_t {
  kBlock,
  kTry,    // Returns EBUSY instead of blocking.
  kTimed,  // May return ETIMEDOUT. `operand` is the deadline in virtual nanoseconds.
};

enum AtomicFlag : uint8_t {
  // A compare-exchange that may fail spuriously. It then returns the expected value, with
  // kSpuriousFailureBit if its size is less than that of a Word.
  kWeakExchangeFlag = 1,
  kX86OrderFlag = 2,     // The operation is a machine instruction, with the guarantees of x86.
  kLargeObjectFlag = 4,  // The object is no word, and `value` points to a LargeAtomicOperands.
  // The host has replaced the addresses by their canonical ones; see host/model/page_aliases.h.
  kCanonicalAddressFlag = 8,
};

inline constexpr Word kSpuriousFailureBit = Word{1} << 127;

struct RequestHeader {
  OperationKind operation{};
  Service service = Service::kNone;
  uint8_t size = 0;  // The bytes of state at `object`, which the host reads and writes.
  uint8_t order = 0;
  uint8_t failure_order : 4 = 0;
  uint8_t atomic_flags : 4 = 0;  // AtomicFlag values.
  WaitMode wait_mode = WaitMode::kBlock;
  bool is_silent = false;       // The operation is a step only if it would block.
  bool is_cancellable = false;  // If the thread is cancelled, it returns ECANCELED instead.
};

struct Request {
  RequestHeader header;
  uint64_t object = 0;
  Word value = 0;
  Word operand = 0;  // The expected value of a compare-exchange, or a deadline.
};

inline bool is_plain_access(const RequestHeader& header) {
  return header.order == runtime_api::kPlainOrder || header.order == runtime_api::kPlainRangeOrder;
}

inline bool is_plain_store(const RequestHeader& header) {
  return is_plain_access(header) && header.operation == OperationKind::kAtomicStore;
}

// A thread that reaches max_step_accesses may be polling a flag that a signal handler sets. It then
// sleeps until a signal arrives, with the `object`, `value` and `operand` of a Service::kHang.
inline bool is_signal_poll(const Request& request) {
  return request.header.operation == OperationKind::kSleep && request.object != 0;
}

// A child's thread in an infinite loop waits to be killed. It cannot run a handler.
inline bool is_endless_loop(const Request& request) {
  return is_signal_poll(request) && request.operand == 0;
}

struct SystemCall {
  uint64_t number;
  uint64_t arguments[6];
};

// Bits of pthread_mutex_t's kind field, from glibc's pthreadP.h.
inline constexpr int kMutexTypeMask = 3;  // NORMAL, RECURSIVE, ERRORCHECK or ADAPTIVE_NP.
inline constexpr int kRobustMutexFlag = 16;
// Only in the `value` of a request: the lock is a pthread_spinlock_t.
inline constexpr int kSpinLockFlag = 32;

// The first 32 bits of a lock, a semaphore or a condition variable that has been destroyed.
inline constexpr uint32_t kDestroyedState = UINT32_MAX;

// The states of a pthread_once_t and of a static initializer's guard.
inline constexpr uint32_t kOnceDone = 1;
inline constexpr uint32_t kOnceRunning = 0x100;

}  // namespace heddle::runtime
