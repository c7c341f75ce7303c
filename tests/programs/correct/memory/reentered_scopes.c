// Threads use variables at addresses at which earlier scopes have ended: in the next iteration,
// in another block, and in the frame of another function.
// bound: 1
#include "test_threads.h"

volatile int iteration_count = 2;

static void* write_result(void* result) {
  *(int*)result = 1;
  return NULL;
}

__attribute__((noinline)) static void compute_in_thread(unsigned long result_address) {
  pthread_t thread;
  pthread_create(&thread, NULL, write_result, (void*)result_address);
  join_thread(thread);
}

__attribute__((noinline)) static void use_blocks(int first_index) {
  for (int index = first_index; index < iteration_count; ++index) {
    if (first_index == 0) {
      int results[8];
      compute_in_thread((unsigned long)&results[4]);
    } else {
      int results[6];
      compute_in_thread((unsigned long)&results[4]);
    }
  }
}

__attribute__((noinline)) static void use_whole_frame(void) {
  int results[24];
  for (int index = 0; index < 24; index += 6) compute_in_thread((unsigned long)&results[index]);
}

int main(void) {
  use_blocks(iteration_count - 2);
  use_blocks(iteration_count - 1);
  use_whole_frame();
}
