// `options` points to a variable of an inner block. A thread gets that pointer after the block's
// end.
#include <pthread.h>
#include <stdio.h>

struct Options {
  int batch_size;
};

static int observed_batch_size;

static void* run_worker(void* options) {
  observed_batch_size = ((struct Options*)options)->batch_size;
  return NULL;
}

int main(int argument_count, char** arguments) {
  struct Options* options = NULL;
#ifdef FIXED
  struct Options defaults;
#endif
  if (argument_count == 1) {
#ifndef FIXED
    struct Options defaults;
#endif
    sscanf("8", "%d", &defaults.batch_size);
    options = &defaults;
  }
  pthread_t worker;
  pthread_create(&worker, NULL, run_worker, options);
  pthread_join(worker, NULL);
  return observed_batch_size != 8;
}
