// Correct: `variable` is accessed only in its scope, first through a conditional expression.
int *shared_pointer, *volatile last_pointer, fallback;
volatile int iteration_count = 3, result;

__attribute__((noinline)) void increment_target(void) { ++*shared_pointer; }

int main(void) {
  struct {
    int* pointer;
  } saved = {0};
  for (int index = 0, count = iteration_count; index < count; ++index) {
    int variable;
    shared_pointer = iteration_count > 0 ? &variable : &fallback;
    *shared_pointer = 0;
    increment_target();
    result = variable;
    saved.pointer = &variable;
  }
  last_pointer = saved.pointer;
}
