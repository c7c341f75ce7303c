// Another thread can move the position of a stream between fseek and fgetc. The stream is opened
// after that thread's creation.
// outcomes: pass assertion
// minimum_preemptions: 1
// bound: 1
#include <semaphore.h>
#include <stdio.h>

#include "test_threads.h"

static FILE* stream;
static sem_t is_open;

static void rewind_stream(void) {
  sem_wait(&is_open);
  rewind(stream);
}

int main(void) {
  const pthread_t thread = start_thread(rewind_stream);
  stream = fmemopen("ab", 2, "r");
  sem_post(&is_open);
  fseek(stream, 1, SEEK_SET);
  assert(fgetc(stream) == 'b');  // finding
  join_thread(thread);
}
