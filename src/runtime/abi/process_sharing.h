// The byte that is not 0 if an object has PTHREAD_PROCESS_SHARED, by its offset.
#pragma once

#include <pthread.h>
#include <cstddef>
#include <cstdint>

namespace heddle::runtime {

inline constexpr size_t kMutexSharingOffset = offsetof(pthread_mutex_t, __data.__spins);
inline constexpr size_t kLockSharingOffset = offsetof(pthread_rwlock_t, __data.__shared);
// In a condition variable, a barrier or a semaphore. glibc's sem_open sets it too.
inline constexpr size_t kSharingOffset = 8;

inline void set_process_sharing(void* object, size_t offset, int sharing) {
  static_cast<uint8_t*>(object)[offset] = sharing != PTHREAD_PROCESS_PRIVATE ? 1 : 0;
}

}  // namespace heddle::runtime
