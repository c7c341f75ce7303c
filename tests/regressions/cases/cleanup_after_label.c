// Clang gives the variables after a label no lifetime markers. They outlive the cleanup function.
#include <pthread.h>

static void join_worker(pthread_t* thread) { pthread_join(*thread, NULL); }

static void* run_worker(void* result) {
  *(int*)result = 1;
  return NULL;
}

int exit_code;

int main(int argument_count, char** arguments) {
  if (argument_count > 0) {
    int attempt_count = 0;
  retry:
    if (++attempt_count < 2) goto retry;
    int result = 0;
    pthread_t thread __attribute__((cleanup(join_worker)));
    pthread_create(&thread, NULL, run_worker, &result);
  }
  return exit_code;
}
