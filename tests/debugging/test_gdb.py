"""`heddle replay --gdb`, driven by gdb's batch mode."""

import pytest

from debugging.sources import ONE_PREEMPTION, SCENARIOS, TRANSFER
from support.client import run_heddle
from support.compiler import COMPILERS, compile_text

SEPARATOR = "<next command>"


def run_gdb_commands(prefix, program_command, *gdb_commands, replay_options=()):
    """Returns gdb's output at the first stop, then the output of each of `gdb_commands`."""
    options = ["--gdb", "--gdb-arg=--batch", "--gdb-arg=--nx", *replay_options]
    for command in gdb_commands:
        options += [f"--gdb-arg=--ex=echo {SEPARATOR}", f"--gdb-arg=--ex={command}"]
    arguments = ("--prefix", prefix, *options, "--", *program_command)
    output = run_heddle("replay", *arguments, exit_codes=(1,)).stdout
    return output.split(f"schedule {prefix}: ")[1].split(SEPARATOR)


@pytest.mark.parametrize("compiler", COMPILERS)
def test_stops_at_switches_and_failure_and_reads_another_thread(compiler):
    # Thread 2 is preempted before it records its withdrawal, so it is alive at the failure.
    first_stop, second_stop, failure, own_variable, other_backtrace, other_variable, ending = (
        run_gdb_commands(
            "4:2,7:1",
            [TRANSFER.compile_binary(compiler)],
            "continue",
            "continue",
            "print remainder",
            "thread apply 1 backtrace",
            "thread apply 3 frame apply all -q -s print remainder",
            "continue",
        )
    )
    assert "forced switch in thread 2" in first_stop
    assert "forced switch in thread 1" in second_stop
    assert TRANSFER.find_location("subtraction") in second_stop
    assert "failure in thread 1" in failure
    assert TRANSFER.find_location("failure") in failure
    assert own_variable.endswith("= -32\n")
    assert " main () at " in other_backtrace
    assert "= 29\n" in other_variable
    assert "exited normally" in ending


@pytest.mark.parametrize(("scenario", "comment"), [("race", "racy read"), ("crash", "crash")])
def test_stops_at_the_faulty_access(scenario, comment):
    (stop,) = run_gdb_commands("root", [SCENARIOS.compile_binary(), scenario])
    assert SCENARIOS.find_location(comment) in stop


def test_emulated_timestamp_counter_is_not_a_stop():
    binary = compile_text("""
        int main(void) { return __builtin_ia32_rdtsc() != 0; }
    """)
    (stop,) = run_gdb_commands("root", [binary])
    assert "failure in thread 0" in stop


def test_each_thread_has_its_own_or_its_reused_thread_local_storage():
    binary = compile_text("""#include "test_threads.h"
        _Thread_local volatile int variable;
        volatile int* published;
        static void publish_variable(void) { published = &variable; }
        static void reuse_variable(void) { variable = 2; assert(published != &variable); }
        int main(void) {
          variable = 1;
          RUN_THREADS(publish_variable);
          RUN_THREADS(reuse_variable);
        }""")
    *_, own_value, main_value = run_gdb_commands(
        "3:reuse0", [binary], "continue", "print variable", "thread apply 1 print variable"
    )
    assert own_value.endswith("= 2\n")
    assert "= 1\n" in main_value


def test_deadlock_has_a_backtrace_for_every_thread():
    command = [SCENARIOS.compile_binary(), "deadlock"]
    *_, backtraces = run_gdb_commands(ONE_PREEMPTION, command, "continue", "thread apply all bt")
    assert SCENARIOS.find_location("awaits right") in backtraces
    assert SCENARIOS.find_location("awaits left") in backtraces
    assert " main (" in backtraces


def test_stops_at_a_failed_google_test_expectation(client, google_test_program):
    command = [google_test_program, "--gtest_filter=Counter.LoadAndStore"]
    (bug,) = client.explore_program(*command).get_program()["bugs"]
    assert bug["location"].startswith("google_test_counter.cpp:")

    continuations = ["continue"] * bug["prefix"].count(":")
    *_, stop = run_gdb_commands(bug["prefix"], command, *continuations)
    assert "GoogleTest failure in thread 0" in stop
    assert bug["location"] in stop
