#include "runtime/guest/sync/cancellation.h"

#include "runtime/guest/libc/libc_wrapper.h"
#include "runtime/guest/sync/threads.h"

namespace heddle::runtime {
namespace {

// An asynchronous request could take effect between any two instructions.
void refuse_asynchronous_cancellation(const GuestThread& thread) {
  if (thread.cancellation.is_requested && thread.cancellation.is_asynchronous &&
      !thread.cancellation.is_disabled) {
    end_schedule(Service::kRefuse, "pthread_cancel with PTHREAD_CANCEL_ASYNCHRONOUS");
  }
}

int exchange_cancellation_setting(bool& setting, int value, int* old_value) {
  static_assert(PTHREAD_CANCEL_DISABLE == 1 && PTHREAD_CANCEL_ASYNCHRONOUS == 1);
  if (value != 0 && value != 1) return EINVAL;
  if (old_value != nullptr) *check_array_write(old_value) = setting ? 1 : 0;
  setting = value == 1;
  refuse_asynchronous_cancellation(get_guest_thread());
  return 0;
}

}  // namespace

HEDDLE_EXPORT int pthread_cancel(pthread_t handle) {
  GuestThread& thread = resolve_handle(handle);
  call_operation(OperationKind::kThreadCancel, &thread.cancellation.is_requested, sizeof(bool),
                 thread.id);
  refuse_asynchronous_cancellation(thread);
  return 0;
}

HEDDLE_EXPORT void pthread_testcancel() {
  const GuestThread& thread = get_guest_thread();
  if (!thread.cancellation.is_disabled &&
      call_operation(OperationKind::kAtomicLoad, &thread.cancellation.is_requested, sizeof(bool)) !=
          0) {
    exit_if_cancelled(ECANCELED);
  }
}

HEDDLE_EXPORT int pthread_setcancelstate(int state, int* old_state) {
  return exchange_cancellation_setting(get_guest_thread().cancellation.is_disabled, state,
                                       old_state);
}

HEDDLE_EXPORT int pthread_setcanceltype(int type, int* old_type) {
  return exchange_cancellation_setting(get_guest_thread().cancellation.is_asynchronous, type,
                                       old_type);
}

}  // namespace heddle::runtime
