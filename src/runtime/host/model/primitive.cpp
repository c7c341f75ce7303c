#include "runtime/host/model/primitive.h"

namespace heddle::runtime {

const Primitive& get_primitive(OperationKind kind) {
  static constexpr Primitive kNoEffect{[](Operation& /*operation*/) { return Word{0}; }};
  using enum OperationKind;
  if (is_atomic_operation(kind)) return kAtomicPrimitive;
  switch (kind) {
    case kThreadCreate:
      return kCreatePrimitive;
    case kThreadStart:
      return kStartPrimitive;
    case kThreadJoin:
      return kJoinPrimitive;
    case kThreadCancel:
      return kCancelPrimitive;
    case kSleep:
      return kSleepPrimitive;
    case kMutexLock:
      return kMutexLockPrimitive;
    case kMutexUnlock:
      return kMutexUnlockPrimitive;
    case kReadLock:
      return kReadLockPrimitive;
    case kWriteLock:
      return kWriteLockPrimitive;
    case kReadWriteUnlock:
      return kReadWriteUnlockPrimitive;
    case kConditionWait:
      return kConditionWaitPrimitive;
    case kConditionResume:
      return kConditionResumePrimitive;
    case kFutexWait:
      return kFutexWaitPrimitive;
    case kConditionSignal:
    case kFutexWake:
      return kWakePrimitive;
    case kFutexResume:
    case kBarrierResume:
      return kResumePrimitive;
    case kSemaphoreWait:
      return kSemaphoreWaitPrimitive;
    case kSemaphorePost:
      return kSemaphorePostPrimitive;
    case kBarrierArrive:
      return kBarrierArrivePrimitive;
    case kOnceEnter:
      return kOnceEnterPrimitive;
    case kOnceLeave:
      return kOnceLeavePrimitive;
    case kFileOperation:
      return kKernelCallPrimitive;
    default:
      return kNoEffect;
  }
}

}  // namespace heddle::runtime
