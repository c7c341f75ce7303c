// At the end of a process and at exec, Linux marks the robust mutexes that it holds. One in a file
// keeps that mark for the recovery run after a crash. A power loss marks none.
#pragma once

#include <pthread.h>

namespace heddle::runtime {

// The state of a robust mutex, in its __owner field.
enum MutexConsistency {
  kConsistentMutex,
  kInconsistentMutex,
  kUnrecoverableMutex,
  kAbandonedMutex,  // It is unlocked, since its owner has crashed or called exec.
};

// Call it when a thread has locked the robust `mutex`.
void track_robust_mutex(pthread_mutex_t* mutex);
// Call it when a thread has released the robust `mutex`.
void untrack_robust_mutex(pthread_mutex_t* mutex);

// Unlocks those that the current thread holds in shared mappings, which must still exist.
void abandon_robust_mutexes_on_exec();

// Changes the content of the files, and not their mappings.
void abandon_robust_mutexes();

}  // namespace heddle::runtime
