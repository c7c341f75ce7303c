"""A schedule that passes a limit is a hang only if the root stays far below that limit."""

import re

import pytest

from support.compiler import compile_program, compile_text
from support.executors import explore_with_both_executors

# By the kind of work: the setting, its value, the units of work that it allows, and those that it
# allows if the root is near it. Most of the latter run in batches.
LIMITS = {
    "concurrent": ("max_steps", 100, 100, 175_000),
    "sequential": ("max_steps", 100, 1600, 150_000),
    "accesses": ("max_step_accesses", 1_000_000, 1_000_000, 1_000_000),
}


def explore_work(client, directory, kind, root_count, other_count):
    setting, value, *_ = LIMITS[kind]
    command = [compile_program("fixtures/long_work.c"), kind, int(root_count), int(other_count)]
    entry = {"command": command, "bound": 1, "max_switches": 1, setting: value}
    if kind == "concurrent":
        entry["max_switch_step"] = 4
    run = explore_with_both_executors(client, directory, entry)
    assert all(f"raise {setting}:" in group["cause"] for group in run.get_program()["blocked"])
    return run


@pytest.mark.parametrize("kind", ["concurrent", "sequential"])
@pytest.mark.parametrize("root_fraction", [0.5, 1.5])
def test_long_test_may_pass_max_steps(client, tmp_path, kind, root_fraction):
    *_, count, long_count = LIMITS[kind]
    run = explore_work(client, tmp_path, kind, root_fraction * count, 0.9 * long_count)
    assert run.exit_code == 0
    client.run_command("replay", "--prefix", "1:1", run.run_id, exit_codes=(0,))


@pytest.mark.parametrize("kind", LIMITS)
def test_root_above_the_last_limit_is_blocked(client, tmp_path, kind):
    long_count = LIMITS[kind][-1]
    run = explore_work(client, tmp_path, kind, 1.5 * long_count, 1.5 * long_count)
    assert (run.exit_code, run.get_program()["bugs"]) == (3, [])
    assert [group["first_prefix"] for group in run.get_program()["blocked"]] == ["root"]


@pytest.mark.parametrize("kind", LIMITS)
def test_long_schedule_is_blocked_if_root_is_near_the_limit(client, tmp_path, kind):
    long_count = LIMITS[kind][-1]
    run = explore_work(client, tmp_path, kind, 0.5 * long_count, 1.5 * long_count)
    assert (run.exit_code, run.get_program()["bugs"]) == (3, [])
    assert run.list_unexplored() == [("1:1", "blocked")]


@pytest.mark.parametrize(
    ("kind", "root_count", "other_count"),
    [(kind, limits[2] / 20, limits[2] * 1.5) for kind, limits in LIMITS.items()]
    + [("concurrent", 150, 300_000)],
)
def test_long_schedule_is_a_hang_if_root_is_short(client, tmp_path, kind, root_count, other_count):
    bugs = explore_work(client, tmp_path, kind, root_count, other_count).get_program()["bugs"]
    assert [(bug["kind"], bug["prefix"]) for bug in bugs] == [("hang", "1:1")]


def compile_lost_update_loop():
    return compile_text("""
        #include "test_threads.h"
        static atomic_int count;
        static void add_often(void) { for (int index = 0; index < 500; ++index) count = count + 1; }
        int main(void) { RUN_THREADS(add_often, add_often); assert(count == 1000); }""")


def test_only_steps_below_max_switch_step_are_switch_points(client, tmp_path):
    entry = {"command": [compile_lost_update_loop()], "max_steps": 500, "max_switch_step": 9}
    run = explore_with_both_executors(client, tmp_path, entry)
    assert [bug["kind"] for bug in run.get_program()["bugs"]] == ["assertion"]
    prefixes = " ".join(schedule.prefix for schedule in run.list_schedules())
    assert max(map(int, re.findall(r"(\d+):", prefixes))) == 8
    assert run.get_program()["max_switch_step"] == 9
    for arguments in (["report", run.run_id], ["list"]):
        assert "bound 2, max_switch_step 9" in client.run_command(*arguments).stdout


@pytest.mark.parametrize("step_limit", [9, 100_000])
def test_long_test_is_sampled(client, step_limit):
    options = ["--count", 30, "--seed", 1, "--max-steps", 500, "--max-switch-step", step_limit]
    program = client.read_report("sample", *options, "--", compile_lost_update_loop()).get_program()
    assert (program["blocked"], program["sample_count"]) == ([], 30)
    (bug,) = program["bugs"]
    assert max(map(int, re.findall(r"(\d+):", bug["prefix"]))) < step_limit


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


def test_step_limit_before_the_first_thread_is_not_called_sequential(client, counter_program):
    run = client.explore_program(counter_program, 2, 2, options=["--max-switch-step=1"])
    notes = " ".join(run.get_program()["notes"])
    assert "no step below max_switch_step" in notes
    assert "Nothing ran concurrently" not in notes
