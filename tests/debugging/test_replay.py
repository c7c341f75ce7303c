"""The text and JSON forms of `heddle replay`."""

import json
import os
import re
import shutil

import pytest

from debugging.sources import ONE_PREEMPTION, SCENARIOS, TRANSFER
from support.client import run_heddle
from support.compiler import COMPILERS, compile_text


def replay_scenario(name, prefix, exit_code, *options):
    command = ("--prefix", prefix, *options, "--", SCENARIOS.compile_binary(), name)
    return run_heddle("replay", *command, exit_codes=(exit_code,)).stdout


@pytest.mark.parametrize("optimization", ["-O0", "-O2"])
@pytest.mark.parametrize("compiler", COMPILERS)
def test_steps_have_columns_source_lines_and_values(compiler, optimization):
    binary = TRANSFER.compile_binary(compiler, optimization)
    text = run_heddle("replay", "--prefix", ONE_PREEMPTION, "--", binary, exit_codes=(1,)).stdout
    header, *rows = text.splitlines()

    for thread, comment, action in [
        (1, "check", "load balance: 100 (acquire)"),
        (2, "subtraction", "fetch_sub balance: 100 -> 29 (seq_cst)"),
        (1, "subtraction", "fetch_sub balance: 29 -> -32 (seq_cst)"),
    ]:
        row = next(row for row in rows if row.endswith(action))
        assert row.index(action) == header.index(f"thread {thread}")
        assert TRANSFER.find_location(comment) in row
    assert rows[4].strip() == "=== preemption: thread 1 -> thread 2 ==="
    assert f"assertion at {TRANSFER.find_location('failure')}" in text


def test_deadlock_shows_who_holds_and_awaits_each_mutex():
    text = replay_scenario("deadlock", ONE_PREEMPTION, 1)
    assert "thread 1: mutex_lock, held by thread 2 (right_mutex)" in text
    assert "thread 2: mutex_lock, held by thread 1 (left_mutex)" in text
    assert SCENARIOS.find_location("awaits right") in text
    assert SCENARIOS.find_location("awaits left") in text


@pytest.mark.parametrize("compiler", COMPILERS)
def test_deadlock_on_a_standard_mutex_has_the_line_of_the_caller(compiler):
    text = "#include <mutex>\nstd::mutex mutex;\nint main() { mutex.lock();\nmutex.lock(); }\n"
    binary = compile_text(text, "relock.cpp", compiler=compiler)
    trace = run_heddle("replay", "--prefix", "root", "--", binary, exit_codes=(1,)).stdout
    assert "deadlock at relock.cpp:4" in trace
    assert "relock.cpp:3" in trace


def test_crash_in_an_inline_function_of_libc_has_the_line_of_the_caller():
    text = "#include <stdlib.h>\nint main(int count, char** words) { return atoi(words[count]); }"
    binary = compile_text(text, flags=["-O2"])
    trace = run_heddle("replay", "--prefix", "root", "--", binary, exit_codes=(1,)).stdout
    assert "crash at program.c:2" in trace


def test_race_has_both_stacks():
    (finding,) = json.loads(replay_scenario("race", "root", 1, "--format", "json"))["findings"]
    read, write = finding["sites"]
    assert (read["thread"], write["thread"], write["object"]) == (2, 1, "total")
    assert read["stack"][0]["function"] == "print_total"
    frames = [frame for frame in write["stack"] if frame["file"].endswith("scenarios.c")]
    assert [frame["function"] for frame in frames] == ["store_total", "reset_total"]
    locations = [SCENARIOS.find_location("racy write"), SCENARIOS.find_location("racy read")]
    assert finding["location"] == ", ".join(locations)


def test_program_output_cannot_control_the_terminal():
    text = replay_scenario("race", "root", 1)
    assert "total \\x1b[2J0" in text
    assert "\033" not in text


def test_loops_fold_around_the_preemption():
    def list_step_numbers(*options):
        text = replay_scenario("loop", "250:2", 0, *options)
        return [int(number) for number in re.findall(r"^ *(\d+) ", text, re.MULTILINE)]

    assert list_step_numbers("--all-steps") == list(range(1007))
    folded = list_step_numbers()
    assert len(folded) < 20
    assert {249, 250, 1006} <= set(folded)


def test_nondeterminism_names_the_first_differing_step():
    trace = json.loads(replay_scenario("nondeterminism", "root", 3, "--format", "json"))
    assert (trace["outcome"], trace["divergence"]["step"]) == ("diverged", 2)
    assert SCENARIOS.find_location("nondeterministic store") in trace["divergence"]["actual"]


def test_impossible_switch_is_a_divergence():
    assert "thread 7 is not enabled" in replay_scenario("loop", "3:7", 3)


def test_stored_binary_replays_after_the_original_is_deleted(client, tmp_path):
    binary = tmp_path / "transfer"
    shutil.copy(TRANSFER.compile_binary(), binary)
    run = client.explore_program(binary)
    (bug,) = run.get_program()["bugs"]
    binary.unlink()

    result = client.run_command("replay", "--prefix", bug["prefix"], run.run_id, exit_codes=(1,))
    assert f"assertion at {TRANSFER.find_location('failure')}" in result.stdout


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="needs two CPUs")
def test_bug_with_another_trace_than_the_stored_one_diverges(client):
    binary = compile_text("""
        // Without unwind information, an indirectly called function sees the real CPU.
        __asm__(".text; read_apic_id: push %rbx; mov $1, %eax; cpuid; mov %ebx, %eax;"
                "shr $24, %eax; pop %rbx; ret");
        unsigned read_apic_id(void);
        unsigned (*volatile read_cpu_id)(void) = read_apic_id;
        _Atomic unsigned stored_cpu;
        int main(void) {
          stored_cpu = read_cpu_id();
          return 1;
        }
    """)

    def run_on_cpu(index, exit_code, *arguments):
        cpu = sorted(os.sched_getaffinity(0))[index]
        options = {"exit_codes": (exit_code,), "preexec_fn": lambda: os.sched_setaffinity(0, {cpu})}
        return client.run_command(*arguments, **options).stdout

    report = run_on_cpu(0, 1, "run", "--executor", "replay", "--format", "json", "--", binary)
    replay = ("replay", "--prefix", "root", json.loads(report)["run_id"])
    run_on_cpu(0, 1, *replay)
    assert "expected: the stored fingerprint" in run_on_cpu(1, 3, *replay)


def test_16_byte_atomic_shows_both_halves():
    binary = compile_text("""
        int node;
        _Atomic struct Tagged { int* pointer; long tag; } head;
        int main(void) {
          head = (struct Tagged){&node, 7};
          struct Tagged expected = head, desired = {&node, 8};
          __atomic_compare_exchange(&head, &expected, &desired, 0, 5, 5);
        }
    """)
    result = run_heddle("replay", "--prefix=root", "--format=json", "--", binary, exit_codes=(0,))
    values = [step["value"] for step in json.loads(result.stdout)["steps"][:3]]
    assert values == ["{&node, 7}", "{&node, 7}", "{&node, 7} -> {&node, 8}"]


def test_race_on_two_variables_of_one_line_has_its_sites():
    binary = compile_text("""#include "test_threads.h"
        volatile int alpha, beta;
        static void count_event(void) { alpha++; beta++; }
        int main(void) { RUN_THREADS(count_event, count_event); }""")
    result = run_heddle("replay", "--prefix=root", "--format=json", "--", binary, exit_codes=(1,))
    (finding,) = json.loads(result.stdout)["findings"]
    assert [(site["thread"], site["object"]) for site in finding["sites"]] == [
        (2, "alpha"),
        (1, "alpha"),
    ]
