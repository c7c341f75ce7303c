"""A sample has the findings that its prefix has."""

from support.compiler import compile_text


def test_untaken_reuse_deviation_hides_no_race(client):
    """A sample tries to reuse another thread's block in steps that prove not to allocate."""
    source = """#include "test_threads.h"
        static atomic_int step_count;
        static volatile int value;
        static void run_worker(void) {
          void* volatile block = malloc(4);
          atomic_fetch_add_explicit(&step_count, 1, memory_order_relaxed);
          free(block);
          value = 1;
          for (int index = 0; index < 3; ++index) {
            atomic_fetch_add_explicit(&step_count, 1, memory_order_relaxed);
          }
          value = 2;
        }
        int main(void) { RUN_THREADS(run_worker, run_worker); }"""
    options = ("--count=40", "--jobs=1", "--executor=replay", "--", compile_text(source))
    program = client.read_report("sample", *options).get_program()
    assert (program["divergences"], program["sample_count"]) == ([], 40)
