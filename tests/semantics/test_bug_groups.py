"""Different failures are different bugs, and each reported bug reproduces."""

import pytest

from support.compiler import COMPILERS, compile_text
from support.executors import explore_with_both_executors

# Each counter can lose an update, independently of the other.
LOST_UPDATES = """#include <stdio.h>
#include "test_threads.h"
atomic_int votes, entries;
static void update(void) {{ votes = votes + 1; entries = entries + 1; }}
static void stop(void) {{ {failure}; }}
static void check(bool is_true) {{ {check}; }}
int main(void) {{ RUN_THREADS(update, update);
  check(entries == 2);
  check(votes == 2);
}}"""


def list_locations(client, tmp_path, binary, **settings):
    run = explore_with_both_executors(client, tmp_path, {"command": [binary]} | settings)
    return sorted(bug["location"] for bug in run.get_program()["bugs"])


@pytest.mark.parametrize("compiler", COMPILERS)
@pytest.mark.parametrize(
    ("failure", "check", "helper_location"),
    [
        ("abort()", "if (!is_true) stop()", "program.c:5, program.c:6"),
        ("exit(1)", "if (!is_true) stop()", "program.c:5, program.c:6"),
        ("", "assert(is_true)", "program.c:6"),
    ],
    ids=["abort", "exit", "assert"],
)
def test_callers_of_one_helper(client, tmp_path, compiler, failure, check, helper_location):
    source = LOST_UPDATES.format(failure=failure, check=check)
    binary = compile_text(source, compiler=compiler, flags=["-O2"])
    expected = [f"{helper_location}, program.c:{line}" for line in (8, 9)]
    assert list_locations(client, tmp_path, binary, bound=1) == expected


def test_returns_from_main_are_grouped_by_their_message(client, tmp_path):
    binary = compile_text("""#include <stdio.h>
        #include "test_threads.h"
        atomic_int votes, entries;
        static void update(void) { votes = votes + 1; entries = entries + 1; }
        int main(void) {
          RUN_THREADS(update, update, update);
          if (entries != 3) return fprintf(stderr, "only %d entries\\n", entries), 1;
          if (votes != 3) return fputs("only ", stderr), fprintf(stderr, "%d votes\\n", votes), 1;
        }""")
    assert list_locations(client, tmp_path, binary, bound=1) == [
        "exit code 1 after: only # entries",
        "exit code 1 after: only # votes",
    ]


@pytest.mark.parametrize("stream", ["stdout", "stderr"])
def test_returns_from_main_are_grouped_by_their_first_failed_check(client, tmp_path, stream):
    source = """#include <stdio.h>
        #include "test_threads.h"
        atomic_int votes, entries;
        static void update(void) { votes = votes + 1; entries = entries + 1; }
        int main(void) {
          RUN_THREADS(update, update);
          fputs("net.c:7: connect failed\\nhealth check failed\\n", STREAM);
          if (entries != 2) fputs("log.c:20: Check failed\\n", STREAM);
          if (votes != 2) fputs("log.c(30): ", STREAM), fputs("check failed\\n", STREAM);
          const int error_count = (entries != 2) + (votes != 2);
          fprintf(STREAM, "%d error%s detected\\n", error_count, error_count == 1 ? "" : "s");
          return error_count != 0;
        }"""
    binary = compile_text(source, flags=[f"-DSTREAM={stream}"])
    assert list_locations(client, tmp_path, binary, bound=1) == [
        "exit code 1 after: log.c(30): check failed",
        "exit code 1 after: log.c:20: Check failed",
    ]


def test_failed_conditions_of_acutest_are_different_bugs(client, tmp_path):
    binary = compile_text("""#include <stdio.h>
        #include "test_threads.h"
        atomic_int votes, entries;
        static void update(void) { votes = votes + 1; entries = entries + 1; }
        int main(void) {
          RUN_THREADS(update, update);
          printf("log.c:20: %d entries... %s\\n", entries, entries == 2 ? "ok" : "failed");
          printf("log.c:30: %d votes... %s\\n", votes, votes == 2 ? "ok" : "failed");
          puts("1 unit test has run.");
          return entries != 2 || votes != 2;
        }""")
    assert list_locations(client, tmp_path, binary, bound=1) == [
        "exit code 1 after: log.c:20: # entries... failed",
        "exit code 1 after: log.c:30: # votes... failed",
    ]


def test_each_of_100_races_in_one_schedule_is_reported(client, tmp_path):
    writes = "".join(f"  slots[{index}] = 1;\n" for index in range(100))
    binary = compile_text(f"""#include "test_threads.h"
        volatile int slots[100];
        static void fill_slots(void) {{\n{writes}}}
        int main(void) {{ RUN_THREADS(fill_slots, fill_slots); }}""")
    assert len(list_locations(client, tmp_path, binary, bound=0)) == 100


@pytest.mark.parametrize("executor", ["auto", "replay"])
def test_random_failure_is_a_divergence_and_no_bug(client, executor):
    """The root passes. The other schedules fail at random, with the steps of a passing run."""
    binary = compile_text("""#include "test_entropy.h"
        #include "test_threads.h"
        atomic_int counter;
        static void count_up(void) { for (int i = 0; i < 6; ++i) counter = counter + 1; }
        int main(void) {
          RUN_THREADS(count_up, count_up);
          assert(counter == 12 || read_entropy() % 4 != 0);
        }""")
    run = client.explore_program(binary, options=["--executor", executor, "--jobs", 1])
    assert (run.exit_code, run.get_program()["bugs"]) == (3, [])
    assert run.get_program()["divergences"]
