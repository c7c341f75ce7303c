"""Idle iterations of a loop that polls and sleeps are skipped, and the result does not change."""

import json

import pytest

from support.client import write_suite
from support.compiler import compile_program, compile_text
from support.executors import collect_exit_codes, explore_with_both_executors

pytestmark = pytest.mark.usefixtures("unconditional_memoization")

# After 55 iterations of one thread, the rule for waiting loops would end the sleep of main.
DURATION_US = 3510
POLL_COUNT = 300  # As in backoff_loops.c.
# The loops have fewer iterations, so with this limit all of them run.
UNSKIPPED_ITERATION_COUNT = 1000
IDLE_LOOPS = [
    ("wait_briefly", "do_nothing"),
    ("wait_briefly", "wait_briefly"),
    ("wait_briefly", "wait_longer"),
    ("restore_counter", "wait_longer"),
    ("hold_mutex", "do_nothing"),
    ("count_on_stack", "do_nothing"),
]
WORKING_LOOPS = [
    ("count_on_stack", "set_counting_later"),
    ("set_counting_briefly", "count_on_stack"),
    ("count_in_variable", "wait_longer"),
    ("count_in_atomic", "wait_longer"),
]


def make_entry(waiter, partner, duration_us=DURATION_US, level="-O1", **settings):
    binary = compile_program("fixtures/backoff_loops.c", flags=[level])
    return {"command": [binary, waiter, partner, duration_us], **settings}


def run_root(client, directory, entry):
    entry = entry | {"name": "program", "bound": 0, "max_switches": 0}
    return client.explore_suite(write_suite(directory / "suite.toml", [entry]))


@pytest.mark.parametrize("level", ["-O0", "-O2"])
@pytest.mark.parametrize("functions", IDLE_LOOPS + WORKING_LOOPS, ids="-".join)
def test_skipping_changes_no_time_and_no_counter(client, tmp_path, functions, level):
    entry = make_entry(*functions, level=level)
    run = run_root(client, tmp_path, entry)
    reference = run_root(
        client, tmp_path, entry | {"max_loop_iterations": UNSKIPPED_ITERATION_COUNT}
    )
    assert collect_exit_codes(run.list_records()) == collect_exit_codes(reference.list_records())


@pytest.mark.parametrize("functions", IDLE_LOOPS, ids="-".join)
def test_long_wait_takes_few_iterations(client, tmp_path, functions):
    run = run_root(client, tmp_path, make_entry(*functions, duration_us=900_000))
    arguments = ("--format", "json", "--prefix", "root", run.run_id)
    trace = json.loads(client.run_command("replay", *arguments, exit_codes=(0, 1)).stdout)
    assert trace["outcome"] in ("pass", "exit_code")
    assert trace["step_count"] < 30 * POLL_COUNT


@pytest.mark.parametrize(("duration_us", "is_limited"), [(150, False), (2000, True)])
def test_verdict_names_the_limit(client, tmp_path, duration_us, is_limited):
    # The polls of one iteration are no bounded spin, which would reach the limit too.
    entry = make_entry("scan_flags", "scan_flags", duration_us)
    program = run_root(client, tmp_path, entry).get_program()
    assert program["reached_loop_limit"] == is_limited
    assert not is_limited or "backoff_loops.c" in program["restricted_loops"][0]


@pytest.mark.parametrize(
    ("waiter", "partner"), [("restore_counter", "wait_longer"), ("toggle_counter", "do_nothing")]
)
def test_executors_agree(client, tmp_path, waiter, partner):
    # Under sequential consistency, the stores of toggle_counter can be fused.
    settings = {"bound": 1, "max_switches": 1, "memory_model": "sequential_consistency"}
    entry = make_entry(waiter, partner, 2000, max_switch_step=30, **settings)
    explore_with_both_executors(client, tmp_path, entry)


def test_last_iteration_before_a_deadline_keeps_its_switch_points(client, tmp_path):
    binary = compile_text(f"""
        #include <unistd.h>
        #include "test_threads.h"
        static atomic_int is_ready, is_polling;
        static void wait_for_main(void) {{
          for (;; usleep(70)) {{
            is_polling = 1;
            for (int index = 0; index < {POLL_COUNT}; ++index) if (is_ready) return;
            is_polling = 0;
          }}
        }}
        int main(void) {{
          const pthread_t waiter = start_thread(wait_for_main);
          sleep(100);
          assert(!is_polling);
          is_ready = 1;
          join_thread(waiter);
        }}""")
    # The rule accepts the failures in the first iterations, which need a stall of 100 s.
    rules_path = tmp_path / "suppressions.txt"
    rules_path.write_text("timing:main\n")
    run = client.explore_program(binary, options=["--bound", 1, "--suppressions", rules_path])
    assert [bug["kind"] for bug in run.get_program()["bugs"]] == ["assertion"]
