"""Suppression files match what they match in ThreadSanitizer."""

import pytest

from support.compiler import compile_text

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
        }""")
    (tmp_path / "rules").write_text(rules)
    run = client.explore_program(binary, options=["--suppressions", tmp_path / "rules"])
    assert [bug["kind"] for bug in run.get_program()["bugs"]] == expected_kinds


def explore_with_rule(client, tmp_path, statements, rule):
    binary = compile_text(f"""#include "test_threads.h"
        volatile long hit_count, balance;
        __attribute__((noinline)) void increment_counter(volatile long* counter) {{ ++*counter; }}
        static void update_counters(void) {{ {statements} }}
        int main(void) {{ RUN_THREADS(update_counters, update_counters); }}""")
    (tmp_path / "rules").write_text(rule)
    return client.explore_program(binary, options=["--suppressions", tmp_path / "rules"])


def test_rule_for_a_variable_keeps_the_races_on_others(client, tmp_path):
    statements = """for (volatile int index = 0; index < 2; ++index)
        increment_counter(index == 0 ? &hit_count : &balance);"""
    run = explore_with_rule(client, tmp_path, statements, "race:^hit_count$")
    (bug,) = run.get_program()["bugs"]
    assert "(balance)" in bug["message"]


@pytest.mark.xfail(reason="only a step's first read and first write of a byte are reported")
def test_suppressed_access_does_not_hide_a_later_one(client, tmp_path):
    statements = "increment_counter(&balance); ++balance;"
    assert explore_with_rule(client, tmp_path, statements, "race:increment_counter").exit_code == 1
