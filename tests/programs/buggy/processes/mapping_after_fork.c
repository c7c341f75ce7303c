// A child does not have the mapping that its parent creates after the fork.
// outcomes: buffer_overflow
// minimum_preemptions: 0
#include "test_processes.h"

static int channel[2];

static void read_mapping(void) {
  volatile int* pointer = NULL;
  assert(read(channel[0], &pointer, sizeof pointer) == sizeof pointer);
  _exit(*pointer);  // finding
}

int main(void) {
  assert(pipe(channel) == 0);
  const pid_t child = start_child(read_mapping);
  void* pointer = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  assert(write(channel[1], &pointer, sizeof pointer) == sizeof pointer);
  join_child(child);
}
