// Two threads race inside an uninstrumented template of namespace std, which stands for an
// instance that is linked from an object built without the wrappers. Link with GoogleTest.
// -DCONTROL has no test framework, and is blocked. -DFIXED joins the thread first.
#include <thread>
#ifndef CONTROL
#include <gtest/gtest.h>
#endif

namespace std {
template <typename Value>
void increment_value(Value& value);
}  // namespace std

// The definition of std::increment_value<long>.
asm(R"(
  .pushsection .text
  .weak _ZSt15increment_valueIlEvRT_
  .type _ZSt15increment_valueIlEvRT_, @function
_ZSt15increment_valueIlEvRT_:
  .cfi_startproc
  addq $1, (%rdi)
  ret
  .cfi_endproc
  .size _ZSt15increment_valueIlEvRT_, . - _ZSt15increment_valueIlEvRT_
  .popsection
)");

static void increment_concurrently() {
  static long count;
  std::thread thread([] { std::increment_value(count); });
#ifdef FIXED
  thread.join();
#endif
  std::increment_value(count);
  if (thread.joinable()) thread.join();
}

#ifdef CONTROL
int main() { increment_concurrently(); }
#else
TEST(CounterTest, IncrementsConcurrently) { increment_concurrently(); }
#endif
