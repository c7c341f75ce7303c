"""Which iterations of a long loop have switch points, and how loops share the steps."""

import json

import pytest

from support.compiler import compile_program, compile_text
from support.executors import collect_exit_codes, explore_with_both_executors


def compile_loop(loop):
    """Main runs `loop` while a thread that sets `flag` is enabled."""
    return compile_text(f"""
        #include "test_threads.h"
        static atomic_int flag;
        volatile int rows[20000];
        static void set_flag(void) {{ flag = 1; }}
        int main(void) {{
          const pthread_t thread = start_thread(set_flag);
          {loop}
          join_thread(thread);
        }}""")


@pytest.mark.parametrize(
    ("statement", "iteration_count", "is_limited"),
    [
        ("(void)rows[index]", 20_000, False),
        ("++rows[0]", 3_000, False),
        ("(void)rows[0]", 3_000, True),
        ("(void)rows[0]", 128, False),
        ("(void)rows[0]", 129, True),
    ],
)
def test_finite_loop_keeps_the_iterations_that_work(client, statement, iteration_count, is_limited):
    binary = compile_loop(
        f"for (int index = 0; index < {iteration_count} && !flag; ++index) {statement};"
    )
    run = client.explore_program(binary, options=["--bound", 0])
    (root,) = run.list_records()
    switch_point_count = sum(span["step_count"] for span in root["switch_points"])
    assert switch_point_count < 100 if is_limited else switch_point_count == iteration_count
    assert run.get_program()["reached_loop_limit"] == is_limited
    for arguments in (["report", run.run_id], ["list"]):
        assert ("max_loop_iterations 3" in client.run_command(*arguments).stdout) == is_limited


@pytest.mark.parametrize("iteration_limit", [3, 20])
def test_bounded_spin_keeps_its_first_and_last_iterations(client, tmp_path, iteration_limit):
    binary = compile_loop("""
        static atomic_int other_flag;
        int index = 0;
        while (index < 200 && !flag && !other_flag) ++index;
        rows[0] = index;
        exit(index);""")
    entry = {"command": [binary], "bound": 1, "max_loop_iterations": iteration_limit}
    indexes = collect_exit_codes(
        explore_with_both_executors(client, tmp_path, entry).list_records()
    )
    assert indexes >= {*range(iteration_limit), *range(200 - iteration_limit, 201)}
    assert indexes.isdisjoint(range(iteration_limit + 6, 200 - iteration_limit))


@pytest.mark.parametrize("pause", ["", "usleep(1000);"], ids=["enabled", "sleeping"])
def test_max_loop_iterations_reaches_a_later_iteration(client, pause):
    binary = compile_text(f"""
        #include <unistd.h>
        #include "test_threads.h"
        static atomic_int should_stop;
        static void count_iterations(void) {{
          int count = 0;
          while (!should_stop) ++count;
          assert(count != 39);
        }}
        static void stop_worker(void) {{ {pause} should_stop = 1; }}
        int main(void) {{ RUN_THREADS(count_iterations, stop_worker); }}""")
    options = ["--bound", 1, "--max-steps", 100_000]
    assert client.explore_program(binary, options=options).exit_code == 0
    run = client.explore_program(binary, options=[*options, "--max-loop-iterations", 40])
    assert [bug["kind"] for bug in run.get_program()["bugs"]] == ["assertion"]


def compile_finite_loop_beside_sleep(iteration, iteration_count):
    """A check fails only near the end of a loop that outlasts its time slice."""
    return compile_text(f"""
        #include <unistd.h>
        #include "test_threads.h"
        pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
        static atomic_int count;
        static void run_sleeper(void) {{ usleep(1000); }}
        static void check_count(void) {{ assert(count != {iteration_count - 50}); }}
        int main(void) {{
          const pthread_t sleeper = start_thread(run_sleeper);
          usleep(1);
          const pthread_t checker = start_thread(check_count);
          for (int index = 0; index < {iteration_count}; ++index) {{ {iteration} }}
          join_thread(checker);
          join_thread(sleeper);
        }}""")


@pytest.mark.parametrize(
    ("iteration", "iteration_count"),
    [
        ("++count;", 300),
        ("pthread_mutex_lock(&mutex); ++count; pthread_mutex_unlock(&mutex);", 150),
    ],
    ids=["atomic", "mutex"],
)
def test_time_slice_in_a_finite_loop_is_a_named_limit(client, iteration, iteration_count):
    binary = compile_finite_loop_beside_sleep(iteration, iteration_count)
    options = ["--bound", 1, "--max-steps", 100_000]
    assert client.explore_program(binary, options=options).get_program()["reached_loop_limit"]
    run = client.explore_program(binary, options=[*options, "--max-loop-iterations", 400])
    assert [bug["kind"] for bug in run.get_program()["bugs"]] == ["assertion"]
    assert not run.get_program()["reached_loop_limit"]


def test_finite_loop_keeps_its_switch_points_after_a_time_slice(client):
    binary = compile_finite_loop_beside_sleep("++count;", 300)
    options = ["--bound", 1, "--max-steps", 100_000]
    assert client.explore_program(binary, options=options).exit_code == 1


@pytest.mark.parametrize(
    ("iteration", "iteration_count"),
    [
        ("++count;", 130),
        ("if (should_stop) break; ++count;", 200),
        ("pthread_mutex_lock(&mutex); ++count; pthread_mutex_unlock(&mutex);", 100),
    ],
    ids=["ends_soon_after_slice", "stopped_by_observer", "mutex"],
)
def test_one_preemption_reaches_each_iteration_beside_a_heartbeat(
    client, iteration, iteration_count
):
    binary = compile_text(f"""
        #include <unistd.h>
        #include "test_threads.h"
        pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
        atomic_int should_stop, count, observed_count, tick_count;
        static void send_heartbeats(void) {{ for (;; ++tick_count) usleep(100); }}
        static void observe_count(void) {{ observed_count = count; should_stop = 1; }}
        int main(void) {{
          start_thread(send_heartbeats);
          usleep(1);
          const pthread_t observer = start_thread(observe_count);
          for (int index = 0; index < {iteration_count}; ++index) {{ {iteration} }}
          join_thread(observer);
          return observed_count;
        }}""")
    options = ["--bound", 1, "--max-steps", 100_000]
    records = client.explore_program(binary, options=options).list_records()
    assert collect_exit_codes(records) == set(range(iteration_count + 1))
    replayed = client.explore_program(binary, options=[*options, "--executor", "replay"])
    assert replayed.list_records() == records


def test_finite_loop_keeps_its_switch_points_after_a_starvation_check(client):
    binary = compile_text("""
        #include "test_threads.h"
        static atomic_int count;
        static void check_count(void) { assert(count != 16990); }
        int main(void) {
          const pthread_t checker = start_thread(check_count);
          for (int index = 0; index < 17000; ++index) ++count;
          join_thread(checker);
        }""")
    # Bound 1 has 33,000 long schedules, so only the failing one runs.
    run = client.explore_program(binary, options=["--bound", 0])
    (root,) = run.list_records()
    assert root["deviation_points"] == ["1:yields1"]
    arguments = ("--format", "json", "--prefix", "1:yields1,16991:1", run.run_id)
    trace = json.loads(client.run_command("replay", *arguments, exit_codes=(1,)).stdout)
    assert (trace["outcome"], trace["preemption_count"]) == ("assertion", 1)


def compile_late_check(iteration, iteration_count):
    """A check fails only near the end of main's loop. The checker then ends the process."""
    return compile_text(f"""
        #include <unistd.h>
        #include "test_threads.h"
        atomic_int count, should_stop;
        static void check_count(void) {{ assert(count != {iteration_count - 10}); _exit(0); }}
        int main(void) {{
          const pthread_t checker = start_thread(check_count);
          for (int index = 0; index < {iteration_count}; ++index) {{ {iteration} }}
          join_thread(checker);
        }}""")


def test_starvation_check_is_a_named_limit(client):
    binary = compile_late_check("++count;", 20_000)
    result = client.run_command("run", "--bound", 0, "--", binary, exit_codes=(0,))
    assert "complete at bound 0, max_loop_iterations 3" in result.stdout
    run = client.explore_program(binary, options=["--bound", 0, "--max-loop-iterations", 20_000])
    (root,) = run.list_records()
    assert sum(span["step_count"] for span in root["switch_points"]) == 20_000
    assert not run.get_program()["reached_loop_limit"]


def test_loop_without_polls_is_extended_beyond_a_sixteenth_of_max_steps(client):
    binary = compile_late_check("++count;", 20_000)
    run = client.explore_program(binary, options=["--bound", 0, "--max-steps", 30_000])
    assert run.list_records()[0]["deviation_points"] == ["1:yields1"]
    client.run_command("replay", "--prefix", "1:yields1,19991:1", run.run_id, exit_codes=(1,))


@pytest.mark.xfail(reason="a finite loop that polls loses switch points after max_steps / 60 polls")
def test_one_preemption_reaches_the_end_of_a_long_polling_loop(client):
    binary = compile_late_check("if (should_stop) break; ++count;", 2_500)
    run = client.explore_program(binary, options=["--bound", 1, "--max-steps", 60_000])
    assert run.exit_code == 1


def explore_retry_loop(client, pause, *options):
    """Main fails after 400 attempts, which is more than max_steps / 60."""
    binary = compile_loop(f"for (int n = 0; n < 400 && !flag; ++n) {{ {pause} }} assert(flag);")
    return client.explore_program(binary, options=["--bound", 1, "--max-steps", 12_000, *options])


@pytest.mark.parametrize("pause", ["", "sched_yield();"], ids=["polls", "yields"])
def test_long_retry_loop_is_a_named_limit(client, pause):
    assert explore_retry_loop(client, pause).get_program()["reached_loop_limit"]
    assert explore_retry_loop(client, pause, "--max-loop-iterations", 400).exit_code == 1


@pytest.mark.xfail(reason="a bounded retry loop of over max_steps / 60 polls counts as waiting")
def test_code_after_a_long_retry_loop_is_reached(client):
    assert explore_retry_loop(client, "").exit_code == 1


def test_late_retry_loop_is_a_named_limit(client):
    """After a quarter of max_steps, ineffective yields are not offered."""
    binary = compile_loop("""
        static atomic_int count;
        for (int index = 0; index < 400; ++index) ++count;
        for (int attempt = 0; attempt < 10 && !flag; ++attempt) sched_yield();""")
    run = client.explore_program(binary, options=["--bound", 0, "--max-steps", 1000])
    assert run.get_program()["reached_loop_limit"]


def test_extended_slice_of_an_endless_loop_has_no_children(client):
    binary = compile_program("buggy/time/lost_update_until_wakeup.c")
    options = ["--bound", 1, "--max-switches", 1, "--max-steps", 100_000]
    records = client.explore_program(binary, options=options).list_records()
    extended = [record for record in records if "yields" in record["prefix"]]
    assert [record["switch_points"] + record["deviation_points"] for record in extended] == [[], []]


@pytest.mark.parametrize(
    "iteration", ["++count;", "sem_wait(&turns[index]); sem_post(&turns[1 - index]); ++count;"]
)
def test_sample_lets_a_runnable_thread_finish(client, iteration):
    binary = compile_text(f"""
        #include <semaphore.h>
        #include "test_threads.h"
        static atomic_int should_stop, count, worker_count, progress;
        static sem_t turns[2];
        static void work_until_stopped(void) {{
          const int index = worker_count++;
          while (!should_stop) {{ {iteration} }}
          sem_post(&turns[1 - index]);
        }}
        static void stop_workers(void) {{ while (++progress < 500) {{}} should_stop = 1; }}
        int main(void) {{
          for (int index = 0; index < 2; ++index) sem_init(&turns[index], 0, index);
          RUN_THREADS(stop_workers, work_until_stopped, work_until_stopped);
        }}""")
    run = client.read_report("sample", "--count", 8, "--seed", 1, "--", binary)
    program = run.get_program()
    assert (program["bugs"], program["blocked"], program["sample_count"]) == ([], [], 8)


@pytest.mark.parametrize("pause", ["usleep(1000);", "while (state == 0) {}"])
def test_producer_that_an_update_stops_is_complete(client, pause):
    binary = compile_text(f"""
        #include <unistd.h>
        #include "test_threads.h"
        static atomic_long state, ticket_count;
        static void produce_tickets(void) {{ while ((state += 2) % 2 == 0) {{}} }}
        static void consume_tickets(void) {{ while (--ticket_count > 0) {{}} }}
        int main(void) {{
          const pthread_t producer = start_thread(produce_tickets);
          {pause}
          ticket_count = ++state / 2;
          join_thread(producer);
          RUN_THREADS(consume_tickets, consume_tickets);
        }}""")
    run = client.explore_program(binary, options=["--max-switches", 0, "--max-steps", 200_000])
    (root,) = run.list_records()
    (prefix,) = (point for point in root["deviation_points"] if point.endswith("yields2"))
    client.run_command("replay", "--prefix", prefix, run.run_id, exit_codes=(0,))
