"""A program with more distinct bugs than a report has outputs."""

from support.compiler import compile_text

SOURCE = """#include <stdio.h>
    #include "test_threads.h"
    atomic_uint counter, next_index;
    unsigned sums[3];
    static void run_worker(void) {
      unsigned* sum = &sums[next_index++];
      for (int index = 0; index < 6; ++index) *sum = *sum * 31 + counter++;
    }
    int main(void) {
      RUN_THREADS(run_worker, run_worker, run_worker);
      const unsigned hash = (sums[0] * 2654435761u + sums[1] * 40503u + sums[2]) % 1999;
      fprintf(stderr, "hash %u\\n", hash);
      switch (hash) {
        CASES
      }
    }"""


def test_best_examples_have_their_outputs_whatever_the_number_of_slots(client):
    cases = "".join(f"case {index}: assert(hash != {index}); break;\n" for index in range(1999))
    program = compile_text(SOURCE.replace("CASES", cases))
    first, second = (
        client.explore_program(program, options=(f"--jobs={job_count}", "--bound=3")).get_program()[
            "bugs"
        ]
        for job_count in (1, 3)
    )
    assert first == second
    described = [bug for bug in first if bug["output"]]
    assert len(described) == 500 < len(first)
    for bug in described:
        assert f"hash {bug['message'].split()[-1]}\n" in bug["output"]
