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


@pytest.mark.parametrize(
    ("loop", "is_hang"),
    [
        ("while (!is_ready) {}", True),
        ('while (!is_ready) __asm__ volatile(".rept 500; nop; .endr");', True),
        ('while (strlen(text) == 0) __asm__ volatile("" ::: "memory");', True),
        ("while (!is_ready) ++count;", False),
    ],
    ids=["short_cycle", "long_cycle", "libc_call", "no_cycle"],
)
def test_proof_of_a_cycle_does_not_wait_for_cpu_time(client, loop, is_hang):
    source = f"""
        #include <string.h>
        #include "test_threads.h"
        volatile long is_ready, count;
        char text[8];
        static void run_loop(void) {{ {loop} }}
        int main(void) {{ RUN_THREADS(run_loop); }}"""
    binary = compile_text(source, flags=["-O1", "-fno-builtin"])
    run = client.explore_program(binary, options=["--max-step-accesses", 100_000])
    program = run.get_program()
    assert [bug["kind"] for bug in program["bugs"]] == ["hang"] * is_hang
    assert (len(program["blocked"]), program["divergences"]) == (not is_hang, [])


def test_schedule_that_only_cpu_time_ends_is_blocked(client, tmp_path):
    binary = compile_text("""
        #include "test_threads.h"
        static atomic_int is_ready;
        static void count_unless_ready(void) {
          if (is_ready) return;
          for (unsigned long index = 1; index != 0; ++index) __asm__ volatile("" : "+r"(index));
        }
        int main(void) {
          const pthread_t thread = start_thread(count_unless_ready);
          is_ready = 1;
          join_thread(thread);
        }""")
    entry = {"command": [binary], "bound": 1, "step_cpu_limit_ms": 20}
    run = explore_with_both_executors(client, tmp_path, entry)
    assert (run.get_program()["bugs"], run.list_unexplored()) == ([], [("1:1", "blocked")])
    assert "raise step_cpu_limit_ms" in run.get_program()["blocked"][0]["cause"]


def test_loop_that_draws_random_numbers_is_no_cycle(client):
    binary = compile_text(r"""
        int main(void) {
          __asm__ volatile("1: rdrand %%rax; test %%rax, %%rax; setz %%al; movzbl %%al, %%eax;"
                           "test %%eax, %%eax; .rept 30; pause; .endr; jz 1b" ::: "rax", "cc");
        }""")
    run = client.explore_program(binary, options=["--step-cpu-limit-ms", 4])
    assert (run.get_program()["bugs"], run.list_unexplored()) == ([], [("root", "blocked")])
