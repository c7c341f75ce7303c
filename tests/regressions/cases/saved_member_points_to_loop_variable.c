// A local structure keeps the address of a loop's variable until after the loop.
int* shared_pointer;
volatile int iteration_count = 3;

__attribute__((noinline)) void increment_target(void) { ++*shared_pointer; }

int main(void) {
  struct {
    int* pointer;
  } saved = {0};
  for (int index = 0, count = iteration_count; index < count; ++index) {
    int variable = 0;
    shared_pointer = saved.pointer = &variable;
    increment_target();
  }
  shared_pointer = saved.pointer;
  increment_target();
}
