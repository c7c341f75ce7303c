// A thread other than main forks. The child keeps its handle, keys and locks, and has threads too.
// bound: 1
#include "test_processes.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_key_t key;
static pthread_t forking_thread;
static pid_t parent;
static int count;
static int* stack_value;

static void lock_mutex(void) { pthread_mutex_lock(&mutex); }
static void unlock_mutex(void) { pthread_mutex_unlock(&mutex); }

static void increment_count(void) {
  lock_mutex();
  ++count;
  unlock_mutex();
}

static void run_helper(void) {
  increment_count();
  *stack_value = 5;
}

static void run_child(void) {
  assert(pthread_equal(pthread_self(), forking_thread) && pthread_getspecific(key) == &key);
  assert(getppid() == parent && getpid() != parent && pthread_kill(forking_thread, 0) == 0);
  const int old_count = count;
  const pthread_t helper = start_thread(run_helper);
  increment_count();
  join_thread(helper);
  assert(count == old_count + 2 && *stack_value == 5);
}

static void fork_child(void) {
  int value = 0;
  stack_value = &value;
  forking_thread = pthread_self();
  pthread_setspecific(key, &key);
  join_child(start_child(run_child));
  assert(value == 0);
}

int main(void) {
  parent = getpid();
  pthread_key_create(&key, NULL);
  pthread_atfork(lock_mutex, unlock_mutex, unlock_mutex);
  RUN_THREADS(fork_child, increment_count);
  assert(count == 1);
}
