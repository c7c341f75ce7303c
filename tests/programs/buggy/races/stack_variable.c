// A thread reads a local variable of main while main changes it.
// outcomes: data_race
#include "test_threads.h"

int observed;

static void* read_index(void* index) {
  observed = *(int*)index;  // finding
  return NULL;
}

int main(void) {
  pthread_t thread;
  int index = 0;
  pthread_create(&thread, NULL, read_index, &index);
  index = 1;  // finding
  join_thread(thread);
}
