"""Suppression files match what they match in ThreadSanitizer."""

import pytest

from semantics.finding_lines import check_finding_lines
from support.compiler import compile_text
from support.executors import explore_with_both_executors

SOURCE = """#include <string.h>
    #include "test_threads.h"
    char text[64] = "text";
    volatile size_t size = 3;
    static void copy_text(void) { memcpy(text, "new", size); }
    static void measure_text(void) { volatile size_t length = strlen(text); }
    int main(void) { RUN_THREADS(copy_text, measure_text); }"""


@pytest.mark.parametrize(
    ("rules", "is_suppressed"),
    [
        ("race:^memcpy$", True),
        ("race_top:memmove", True),
        ("race_top:^strlen$", True),
        ("race_top:copy_text\nrace_top:measure_text", False),
        ("race:heddle_run_thread\nrace:strings.cpp", False),
        ("race:start\nrace:libc.so\nrace:clone", False),
        ("# A comment.\rrace:copy_text\r", True),
    ],
)
def test_rule(client, tmp_path, rules, is_suppressed):
    (tmp_path / "rules").write_bytes(rules.encode())
    options = ["--bound", 0, "--jobs", 1, "--suppressions", tmp_path / "rules"]
    run = client.explore_program(compile_text(SOURCE), options=options)
    assert run.exit_code == (0 if is_suppressed else 1)


def test_rule_matches_an_inlined_method_without_a_linkage_name(client, tmp_path):
    source = """#include "test_threads.h"
        namespace {
        struct Counter { volatile int value; void clear_value() { value = 0; } } counter;
        }
        void run_worker() { counter.clear_value(); }
        int main() { RUN_THREADS(run_worker, run_worker); }"""
    (tmp_path / "rules").write_text("race:Counter::clear_value")
    binary = compile_text(source, "program.cpp", flags=["-O2"])
    options = ["--bound", 0, "--suppressions", tmp_path / "rules"]
    assert client.explore_program(binary, options=options).exit_code == 0


@pytest.mark.parametrize(
    ("rules", "expected_kinds"),
    [
        ("race:append_entry", ["buffer_overflow"]),
        ("race:^main$", ["buffer_overflow"]),
        ("race:_start\nrace:libc.so", ["data_race", "buffer_overflow"]),
    ],
)
def test_rule_hides_only_races_in_frames_of_the_program(client, tmp_path, rules, expected_kinds):
    binary = compile_text("""#include <pthread.h>
        #include <stdlib.h>
        int append_count;
        __attribute__((noinline)) void append_entry(volatile char* log, int index) {
          ++append_count;
          log[index] = 1;
        }
        static void* run_worker(void* log) { append_entry(log, 8); return 0; }
        int main(void) {
          char* log = malloc(8);
          pthread_t worker;
          pthread_create(&worker, 0, run_worker, log);
          append_entry(log, 0);
          pthread_join(worker, 0);
          free(log);
        }""")
    (tmp_path / "rules").write_text(rules)
    run = client.explore_program(binary, options=["--suppressions", tmp_path / "rules"])
    assert [bug["kind"] for bug in run.get_program()["bugs"]] == expected_kinds


def explore_with_rule(client, tmp_path, statements, rule):
    binary = compile_text(f"""#include "test_threads.h"
        volatile long hit_count, balance;
        __attribute__((noinline)) void increment_counter(volatile long* counter) {{ ++*counter; }}
        static void count_event(volatile long* counter) {{ increment_counter(counter); }}
        static void update_counters(void) {{ {statements} }}
        int main(void) {{ RUN_THREADS(update_counters, update_counters); }}""")
    (tmp_path / "rules").write_text(rule)
    options = ["--suppressions", tmp_path / "rules", "--max-switches=0"]
    return client.explore_program(binary, options=options)


def test_rule_for_a_variable_keeps_the_races_on_others(client, tmp_path):
    statements = """for (volatile int index = 0; index < 2; ++index)
        increment_counter(index == 0 ? &hit_count : &balance);"""
    run = explore_with_rule(client, tmp_path, statements, "race:^hit_count$")
    (bug,) = run.get_program()["bugs"]
    assert "(balance)" in bug["message"]


def test_suppressed_access_does_not_hide_a_later_one(client, tmp_path):
    statements = "increment_counter(&balance); ++balance;"
    assert explore_with_rule(client, tmp_path, statements, "race:increment_counter").exit_code == 1


MIXED_ACCESSES_SOURCE = """#include "test_threads.h"
#define REPEAT_6(statement) statement statement statement statement statement statement
volatile long counters[5];
atomic_int step_count;
__attribute__((noinline)) void clear_counter(int index) { counters[index] = 0; }
__attribute__((noinline)) void store_at_depth(int depth) {
  depth == 0 ? (void)(counters[4] = 1) : store_at_depth(depth - 1);
}
__attribute__((noinline)) void clear_deep_counter(void) { store_at_depth(200); }
static void update_counters(void) {
  REPEAT_6(REPEAT_6(REPEAT_6(clear_counter(0);)))
  for (int index = 0; index < 10000; ++index) clear_counter(1);
  counters[1] = 1;  // finding
  clear_counter(1);
  counters[2] = 1;  // finding
  atomic_fetch_add_explicit(&step_count, 1, memory_order_relaxed);
  clear_counter(2);
  clear_deep_counter();
}
int main(void) { RUN_THREADS(update_counters, update_counters); }"""


def test_rule_hides_exactly_the_races_of_its_accesses(client, tmp_path):
    (tmp_path / "rules").write_text("race:^clear_")
    binary = compile_text(MIXED_ACCESSES_SOURCE, flags=["-O0"])
    entry = {"command": [binary], "bound": 0, "suppressions": "rules"}
    run = explore_with_both_executors(client, tmp_path, entry)
    check_finding_lines(run, MIXED_ACCESSES_SOURCE, "data_race")


def mark_missed(statements, reason):
    return pytest.param(statements, marks=pytest.mark.xfail(reason=reason))


@pytest.mark.parametrize(
    "statements",
    [
        "for (int n = 0; n < 1000; ++n) increment_counter(&balance);",
        mark_missed(
            "for (int n = 0; n < 1 << 17; ++n) increment_counter(&balance);",
            "a step reports only 131,072 repetitions of one access",
        ),
        mark_missed(
            """for (int n = 0; n < 1 << 19; ++n) increment_counter(&table[n % 8]);
            for (int n = 0; n < 16; ++n) increment_counter(&balance);""",
            "after 2**20 repetitions in all, a step reports only 16 of one access",
        ),
        mark_missed(
            "increment_counter(&balance);" * 256,
            "a step reports only 256 call stacks of one access",
        ),
    ],
    ids=["short_loop", "long_loop", "table", "many_stacks"],
)
def test_suppressed_accesses_without_steps_do_not_hide_a_later_one(client, tmp_path, statements):
    binary = compile_text(f"""#include "test_threads.h"
        volatile long* shared;
        __attribute__((noinline)) void increment_counter(volatile long* counter) {{ ++*counter; }}
        static void clear_balance(void) {{ *shared = 0; }}
        int main(void) {{
          _Alignas(128) volatile long counters[9] = {{0}};
          volatile long* table = counters + 1;
          #define balance counters[0]
          shared = &balance;
          const pthread_t thread = start_thread(clear_balance);
          {statements}
          ++balance;
          join_thread(thread);
        }}""")
    (tmp_path / "rules").write_text("race:increment_counter")
    options = ["--suppressions", tmp_path / "rules", "--max-switches=0"]
    assert client.explore_program(binary, options=options).exit_code == 1


def test_many_suppressed_stacks_do_not_hide_another_caller(client, tmp_path):
    statements = (
        "count_event(&hit_count);" * 24 + "increment_counter(&balance); count_event(&balance);"
    )
    assert explore_with_rule(client, tmp_path, statements, "race:count_event").exit_code == 1


def test_suppressed_counter_with_many_call_paths_passes(client, tmp_path):
    levels = "".join(f"void call{n + 1}(void) {{ {f'call{n}(); ' * 4}}}\n" for n in range(7))
    binary = compile_text(
        f"""#include "test_threads.h"
        volatile int hit_count;
        void call0(void) {{ ++hit_count; }}
        {levels}int main(void) {{ RUN_THREADS(call7, call7); }}""",
        flags=["-O0"],
    )
    rules = tmp_path / "rules"
    rules.write_text("race:hit_count\n")
    client.run_command("run", "--bound=0", "--suppressions", rules, "--", binary, exit_codes=(0,))
