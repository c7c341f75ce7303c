"""`sample` reports each bug with a short prefix."""

import pytest

from support.client import run_heddle
from support.compiler import compile_program, compile_text


@pytest.mark.parametrize(("seed", "executor"), [(1, "auto"), (2, "auto"), (3, "replay")])
def test_bug_of_three_preemptions_is_reported_with_at_most_five(client, seed, executor):
    program = compile_program("fixtures/long_handoff.c")
    options = ("--fail-fast", "--jobs=1", f"--seed={seed}", f"--executor={executor}")
    (bug,) = client.read_report("sample", *options, "--", program).get_program()["bugs"]
    assert 3 <= bug["preemption_count"] <= 5
    assert bug["prefix"].count(":") <= 10
    result = run_heddle("replay", "--prefix", bug["prefix"], "--", program, exit_codes=(1,))
    assert bug["location"] in result.stdout


def test_deadline_does_not_leave_a_sample_unshortened(client):
    iteration_count = 10**7
    source = """#include "test_threads.h"
        atomic_int counter;
        static void run_worker(void) { ++counter, ++counter, ++counter; }
        int main(void) {
          RUN_THREADS(run_worker, run_worker);
          unsigned long hash = counter;
          for (long index = 0; index < ITERATION_COUNT; ++index) hash = hash * hash + 1;
          assert(hash == 0);
        }"""
    program = compile_text(source, flags=["-O1", f"-DITERATION_COUNT={iteration_count}"])
    options = ("--jobs=1", "--count=1", "--seed=7", "--executor=replay", "--deadline=10ms")
    run = client.read_report("sample", *options, "--", program)
    # The first deadline that lets the sample finish expires during its shortening.
    deadline_ms = iteration_count // 500_000
    while not run.get_program()["bugs"]:
        run = client.read_report("resume", f"--deadline={deadline_ms}ms", run.run_id)
        deadline_ms += deadline_ms // 2
    assert run.get_program()["bugs"][0]["preemption_count"] == 0


@pytest.mark.xfail(reason="a stop cancels a shortening after 1 s", raises=AssertionError)
def test_deadline_does_not_cancel_a_long_shortening(client):
    """Only the shortest failing schedules are slow. No machine runs one of them within 10 s."""
    source = """#include "test_threads.h"
        atomic_int last_thread, switch_count;
        static void run_worker(int thread) {
          for (int index = 0; index < 6; ++index) {
            if (atomic_exchange(&last_thread, thread) != thread) ++switch_count;
          }
        }
        static void run_first(void) { run_worker(1); }
        static void run_second(void) { run_worker(2); }
        int main(void) {
          RUN_THREADS(run_first, run_second);
          unsigned long hash = switch_count;
          if (hash < 3) return 0;
          for (long count = hash == 3 ? 20000000000 : 1; count > 0; --count) hash = hash * hash + 1;
          assert(hash == 0);
        }"""
    options = ("--jobs=1", "--count=1", "--seed=7", "--depth=8", "--executor=replay")
    program = compile_text(source, flags=["-O1"])
    run = client.read_report("sample", *options, "--deadline=200ms", "--", program)
    while run.get_program()["sample_count"] == 0:
        run = client.read_report("resume", "--deadline=1s", run.run_id)
    assert run.get_program()["bugs"][0]["preemption_count"] == 1
