"""A schedule that passes a limit is a hang only if the root stays far below that limit."""

import pytest

from support.compiler import compile_program, compile_text
from support.executors import explore_with_both_executors

# By the kind of work: the setting, its value, and the units of work that it allows.
LIMITS = {
    "concurrent": ("max_steps", 100, 100),
    "sequential": ("max_steps", 100, 1600),
    "accesses": ("max_step_accesses", 1_000_000, 1_000_000),
}


@pytest.fixture(params=LIMITS)
def explore_work(request, client, tmp_path):
    """Returns a function of the percentages of the limit that the root and the others use."""
    setting, value, unit_count = LIMITS[request.param]

    def explore(*percentages):
        counts = [unit_count * percentage // 100 for percentage in percentages]
        command = [compile_program("fixtures/long_work.c"), request.param, *counts]
        entry = {"command": command, "bound": 1, "max_switches": 1, setting: value}
        run = explore_with_both_executors(client, tmp_path, entry)
        assert all(f"raise {setting}:" in group["cause"] for group in run.get_program()["blocked"])
        return run

    return explore


def test_long_root_is_blocked(explore_work):
    run = explore_work(150, 150)
    assert (run.exit_code, run.get_program()["bugs"]) == (3, [])
    assert [group["first_prefix"] for group in run.get_program()["blocked"]] == ["root"]


def test_long_schedule_is_blocked_if_root_is_near_the_limit(explore_work):
    run = explore_work(50, 150)
    assert (run.exit_code, run.get_program()["bugs"]) == (3, [])
    assert run.list_unexplored() == [("1:1", "blocked")]


def test_long_schedule_is_a_hang_if_root_is_short(explore_work):
    bugs = explore_work(5, 150).get_program()["bugs"]
    assert [(bug["kind"], bug["prefix"]) for bug in bugs] == [("hang", "1:1")]


@pytest.mark.parametrize("operation", ["++counter", "atomic_load(&counter)"])
def test_work_that_outlasts_a_watchdog_is_blocked_until_max_steps_is_raised(client, operation):
    binary = compile_text(f"""
        #include <unistd.h>
        #include "test_threads.h"
        atomic_int counter;
        static void abort_later(void) {{ sleep(3600); abort(); }}
        static void do_work(void) {{ for (int index = 0; index < 3000; ++index) {operation}; }}
        int main(void) {{ start_thread(abort_later); RUN_THREADS(do_work); }}""")
    for max_steps, exit_code in ((5_000, 3), (1_000_000, 0)):
        run = client.explore_program(binary, options=["--bound", 0, "--max-steps", max_steps])
        assert run.exit_code == exit_code


def test_lone_waiting_loop_is_cut_at_max_steps_unless_the_root_shares_it(client, tmp_path):
    binary = compile_text("""
        #include "test_threads.h"
        atomic_int phase;
        volatile long poll_count;
        static void poll_often(void) { while (phase == 0 && poll_count < 8000) ++poll_count; }
        static void wait_for_phase(void) { while (phase == 2) ++poll_count; }
        int main(void) {
          RUN_THREADS(poll_often);
          const pthread_t thread = start_thread(wait_for_phase);
          phase = 1;
          if (pthread_tryjoin_np(thread, NULL) == 0) phase = 2;
          RUN_THREADS(wait_for_phase);
        }""")
    entry = {"command": [binary], "bound": 1, "max_switches": 1, "max_steps": 2000}
    (group,) = explore_with_both_executors(client, tmp_path, entry).get_program()["blocked"]
    assert "the root schedule is near that limit" in group["cause"]
    assert "the schedule exceeds max_steps = 2000" in group["cause"]
