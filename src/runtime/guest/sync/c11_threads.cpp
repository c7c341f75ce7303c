// <threads.h> in terms of pthreads. glibc's own versions bypass symbol interposition.

#include <threads.h>

#include "runtime/guest/libc/libc_wrapper.h"

namespace heddle::runtime {
namespace {

int to_c11_status(int error_number) {
  switch (error_number) {
    case 0:
      return thrd_success;
    case EBUSY:
      return thrd_busy;
    case ETIMEDOUT:
      return thrd_timedout;
    default:
      return thrd_error;
  }
}

pthread_mutex_t* to_pthread(mtx_t* mutex) { return reinterpret_cast<pthread_mutex_t*>(mutex); }
pthread_cond_t* to_pthread(cnd_t* condition) {
  return reinterpret_cast<pthread_cond_t*>(condition);
}

}  // namespace

HEDDLE_EXPORT int thrd_create(thrd_t* thread, thrd_start_t routine, void* argument) {
  // Both routine types return their result in the same register.
  return to_c11_status(
      pthread_create(thread, nullptr, std::bit_cast<void* (*)(void*)>(routine), argument));
}

HEDDLE_EXPORT int thrd_join(thrd_t thread, int* result) {
  void* value = nullptr;
  const int error = pthread_join(thread, &value);
  if (error == 0 && result != nullptr)
    *check_array_write(result) = static_cast<int>(to_address(value));
  return to_c11_status(error);
}

HEDDLE_EXPORT int thrd_detach(thrd_t thread) { return to_c11_status(pthread_detach(thread)); }
HEDDLE_EXPORT void thrd_exit(int result) { pthread_exit(to_pointer(result)); }

HEDDLE_EXPORT int mtx_init(mtx_t* mutex, int type) {
  pthread_mutex_init(to_pthread(mutex), nullptr);
  if ((type & mtx_recursive) != 0) to_pthread(mutex)->__data.__kind = PTHREAD_MUTEX_RECURSIVE;
  return thrd_success;
}

HEDDLE_EXPORT int mtx_lock(mtx_t* mutex) {
  return to_c11_status(pthread_mutex_lock(to_pthread(mutex)));
}

HEDDLE_EXPORT int mtx_trylock(mtx_t* mutex) {
  return to_c11_status(pthread_mutex_trylock(to_pthread(mutex)));
}

HEDDLE_EXPORT int mtx_timedlock(mtx_t* mutex, const timespec* deadline) {
  return to_c11_status(pthread_mutex_timedlock(to_pthread(mutex), deadline));
}

HEDDLE_EXPORT int mtx_unlock(mtx_t* mutex) {
  return to_c11_status(pthread_mutex_unlock(to_pthread(mutex)));
}

HEDDLE_EXPORT void mtx_destroy(mtx_t* mutex) { pthread_mutex_destroy(to_pthread(mutex)); }
HEDDLE_EXPORT int cnd_init(cnd_t* condition) {
  return to_c11_status(pthread_cond_init(to_pthread(condition), nullptr));
}

HEDDLE_EXPORT void cnd_destroy(cnd_t* condition) { pthread_cond_destroy(to_pthread(condition)); }

HEDDLE_EXPORT int cnd_wait(cnd_t* condition, mtx_t* mutex) {
  return to_c11_status(pthread_cond_wait(to_pthread(condition), to_pthread(mutex)));
}

HEDDLE_EXPORT int cnd_timedwait(cnd_t* condition, mtx_t* mutex, const timespec* deadline) {
  return to_c11_status(pthread_cond_timedwait(to_pthread(condition), to_pthread(mutex), deadline));
}

HEDDLE_EXPORT int cnd_signal(cnd_t* condition) {
  return to_c11_status(pthread_cond_signal(to_pthread(condition)));
}

HEDDLE_EXPORT int cnd_broadcast(cnd_t* condition) {
  return to_c11_status(pthread_cond_broadcast(to_pthread(condition)));
}

HEDDLE_EXPORT void call_once(once_flag* flag, void (*initializer)()) {
  pthread_once(&flag->__data, initializer);
}

HEDDLE_EXPORT int tss_create(tss_t* key, tss_dtor_t destructor) {
  return to_c11_status(pthread_key_create(key, destructor));
}

HEDDLE_EXPORT int tss_set(tss_t key, void* value) {
  return to_c11_status(pthread_setspecific(key, value));
}

HEDDLE_EXPORT void* tss_get(tss_t key) { return pthread_getspecific(key); }
HEDDLE_EXPORT void tss_delete(tss_t key) { pthread_key_delete(key); }

}  // namespace heddle::runtime
