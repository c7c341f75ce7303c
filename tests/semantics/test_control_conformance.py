"""A control schedule excuses a failed check only if it repeats the failing schedule."""

import itertools
import re

import pytest

from support.compiler import compile_text

HEADER = """
#include <semaphore.h>
#include <unistd.h>
#include "test_deadline.h"
#include "test_threads.h"
enum { kSecondUs = 1000000 };
pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
sem_t finished, ticked;  // Zero bytes are a semaphore with the value 0.
atomic_int count;
int wait_one_hour(void) { return sem_timedwait(&finished, get_deadline(CLOCK_REALTIME)); }
void sleep_briefly(void) { usleep(100000); }
void sleep_longer(void) { usleep(1500000); }
void increment_count(void) { count = count + 1; }
void poll_clock_beside_sleepers(void) {
  start_thread(sleep_briefly);
  start_thread(sleep_longer);
  usleep(1000);
  for (const long end_us = read_time_us() + 2 * kSecondUs; read_time_us() < end_us;) {}
}
"""


def explore_source(client, source, *options):
    binary = compile_text(HEADER + source)
    return client.explore_program(binary, options=["--bound", 1, *options])


def list_verdicts(run):
    program = run.get_program()
    assert program["divergences"] == []
    return [name for name in ("bugs", "timing_assumptions", "blocked") if program[name]]


@pytest.mark.parametrize(
    ("row_statement", "commit_statement"),
    [
        ("", "block = malloc(sizeof(int));"),
        ("for (int index = 0; index < 53; ++index) count = 0;", "count = 0;"),
    ],
    ids=["other_addresses", "over_131072_steps"],
)
def test_lost_update_after_timed_work_is_a_bug(client, row_statement, commit_statement):
    source = f"""
        atomic_int* volatile block;
        static void increment_block(void) {{ *block = *block + 1; }}
        int main(void) {{
          start_thread((ThreadFunction)pause);  // Readings grow sooner beside another thread.
          usleep(1);
          long commit_us = read_time_us();
          for (int row = 0; row < 2500; ++row) {{
            {row_statement}
            ++count;
            const long now_us = read_time_us();
            if (now_us - commit_us > 100000) {{ {commit_statement} commit_us = now_us; }}
          }}
          block = calloc(1, sizeof(int));
          RUN_THREADS(increment_block, increment_block);
          assert(*block == 2);
        }}"""
    run = client.explore_program(compile_text(HEADER + source), options=["--max-switches", 0])
    (root,) = run.list_records()
    # Thread 2 is preempted by thread 3 before its store.
    span = next(
        span
        for span in root["switch_points"]
        if span["is_preemption"] and span["alternatives"] == [3]
    )
    prefix = f"{span['first_step'] + 1}:3"
    result = client.run_command("replay", "--prefix", prefix, run.run_id, exit_codes=(1,))
    assert f"schedule {prefix}: assertion" in result.stdout


def test_bug_in_the_last_of_timed_batches_is_a_bug(client):
    """The control schedule has fewer batches, so it cannot take the preemption."""
    source = """
        int main(void) {
          long commit_us = read_time_us();
          for (int row = 0; row <= 25000; ++row) {
            const long now_us = read_time_us();
            if (now_us - commit_us < 2 * kSecondUs && row < 25000) continue;
            commit_us = now_us;
            count = 0;
            RUN_THREADS(increment_count, increment_count);
          }
          assert(count == 2);
        }"""
    assert list_verdicts(explore_source(client, source, "--max-switches", 1)) == ["bugs"]


@pytest.mark.parametrize(
    "statements",
    [
        "RUN_THREADS(increment_count, increment_count); poll_clock_beside_sleepers();",
        "poll_clock_beside_sleepers(); RUN_THREADS(increment_count, increment_count);",
        "poll_clock_beside_sleepers(); usleep(1); count = 1;"
        "start_thread(increment_count); usleep(1000);",
    ],
    ids=["earlier_preemption", "later_preemption", "later_short_stall"],
)
def test_clock_poll_does_not_excuse_an_unrelated_failure(client, statements):
    source = f"int main(void) {{ {statements} assert(count == 2); }}"
    assert list_verdicts(explore_source(client, source, "--max-switches", 1)) == ["bugs"]


def test_clock_poll_does_not_excuse_a_failing_root(client):
    source = "int main(void) { poll_clock_beside_sleepers(); assert(count == 2); }"
    assert list_verdicts(explore_source(client, source, "--max-switches", 0)) == ["bugs"]


@pytest.mark.parametrize(
    ("notification", "wait", "clock_statement"),
    [
        ("sem_post(&ticked);", "sem_wait(&ticked);", "if (read_time_us() < flush_us) return;"),
        (
            "atomic_store_explicit(&count, 1, memory_order_relaxed);",
            "while (!atomic_load_explicit(&count, memory_order_relaxed)) {}",
            "if (read_time_us() < flush_us) return;",
        ),
        ("sem_post(&ticked);", "sem_wait(&ticked);", "assert(tick_us <= read_time_us());"),
    ],
    ids=["semaphore", "relaxed_spin", "monotonic_clock"],
)
def test_thread_that_a_timer_wakes_sees_its_time(client, notification, wait, clock_statement):
    source = f"""
        long flush_us, tick_us;
        static atomic_int is_inconsistent;
        static void run_timer(void) {{ wait_one_hour(); tick_us = read_time_us(); {notification} }}
        static void update_state(void) {{ is_inconsistent = 1; is_inconsistent = 0; }}
        static void run_flusher(void) {{
          {wait}
          const int was_inconsistent = is_inconsistent;
          {clock_statement}
          assert(!was_inconsistent);
        }}
        int main(void) {{
          flush_us = read_time_us() + 3600L * kSecondUs;
          start_thread(run_timer);
          start_thread(run_flusher);
          usleep(1000);
          RUN_THREADS(update_state);
        }}"""
    assert list_verdicts(explore_source(client, source, "--max-switches", 1)) == ["bugs"]


LEASE_CHECK = "assert(read_time_us() < expiry_us);"
CLOCK_CHECK = "assert(report_us <= read_time_us());"


@pytest.mark.parametrize(
    "checks",
    [
        f"{LEASE_CHECK}\n{CLOCK_CHECK}",
        f"{CLOCK_CHECK}\n{LEASE_CHECK}",
        "if (read_time_us() >= expiry_us) { ++count; ++count; abort(); }",
    ],
    ids=["later_clock_check", "earlier_clock_check", "steps_before_abort"],
)
def test_lease_beside_an_unrelated_timer_is_a_timing_assumption(client, checks):
    source = f"""
        atomic_long report_us;
        static void report_time(void) {{ wait_one_hour(); report_us = read_time_us(); ++count; }}
        int main(void) {{
          start_thread(report_time);
          usleep(1000);
          const long expiry_us = read_time_us() + 30 * kSecondUs;
          start_thread(increment_count);
          {checks}
        }}"""
    run = client.explore_program(compile_text(HEADER + source), options=["--bound", 2])
    assert list_verdicts(run) == ["timing_assumptions"]


@pytest.mark.parametrize(
    "wait",
    [
        "sleep(10);",
        "while (count == 0 && read_time_us() < end_us) usleep(1000);",
        "sem_timedwait(&ticked, &(struct timespec){.tv_sec = time(NULL) + 10});",
    ],
    ids=["sleep", "poll", "timeout"],
)
def test_watchdog_that_a_longer_timer_overtakes_is_a_timing_assumption(client, wait):
    source = f"""
        static void run_timer(void) {{ wait_one_hour(); }}
        static void do_work(void) {{ count = 1; sem_post(&ticked); }}
        int main(void) {{
          const long end_us = read_time_us() + 10 * kSecondUs;
          start_thread(run_timer);
          usleep(1000);
          start_thread(do_work);
          {wait}
          assert(count == 1);
        }}"""
    options = ["--bound", 2, "--max-steps", 20_000]
    run = client.explore_program(compile_text(HEADER + source), options=options)
    assert list_verdicts(run) == ["timing_assumptions"]


def test_check_that_no_control_reaches_is_blocked(client):
    source = """
        static void check_later(void) { usleep(1500000); assert(count == 2); }
        int main(void) {
          count = 1;
          start_thread(check_later);
          poll_clock_beside_sleepers();
          usleep(1000);
        }"""
    run = explore_source(client, source, "--max-switches", 0)
    assert (run.exit_code, list_verdicts(run)) == (3, ["blocked"])
    assert "assertion failed: count == 2" in run.get_program()["blocked"][0]["cause"]


@pytest.mark.parametrize(
    ("row_count", "check", "verdict"),
    [
        ("count == 2 ? 10 : 5000", "scanned_count == row_count", "blocked"),
        ("10", "count == 2", "bugs"),
    ],
    ids=["cancelled_work", "lost_update"],
)
def test_failure_beside_an_endless_loop(client, row_count, check, verdict):
    source = f"""
        static atomic_int should_stop, request_count;
        static int scanned_count, row_count;
        static void scan_rows(void) {{
          while (scanned_count < row_count && !should_stop) {{ ++scanned_count; ++request_count; }}
          while (!should_stop) ++request_count;
        }}
        int main(void) {{
          RUN_THREADS(increment_count, increment_count);
          row_count = {row_count};
          const pthread_t scanner = start_thread(scan_rows);
          sleep(5);
          should_stop = 1;
          join_thread(scanner);
          assert({check});
        }}"""
    run = explore_source(client, source, "--max-switches", 1, "--max-steps", 20_000)
    assert set(list_verdicts(run)) - {"timing_assumptions"} == {verdict}


@pytest.mark.parametrize("states", ["".join(bits) for bits in itertools.product("01", repeat=3)])
def test_long_stall_is_a_bug_unless_the_first_state_fails(client, states):
    """A worker passes through `states` while main waits, and main's check fails in a state of 1."""
    binary = compile_text(f"""{HEADER}
        static const char* states;
        static void pass_states(void) {{
          for (const char* state = states + 1; *state != 0; ++state) count = *state - '0';
          count = 0;
          sem_post(&finished);
        }}
        int main(int argument_count, char** arguments) {{
          states = arguments[1];
          count = *states - '0';
          start_thread(pass_states);
          wait_one_hour();
          assert(count == 0);
        }}""")
    run = client.explore_program(binary, states, options=["--bound", 2])
    expected = ["timing_assumptions"] if states[0] == "1" else ["bugs"] * ("1" in states)
    assert list_verdicts(run) == expected


def test_latency_check_beside_a_periodic_timer_is_a_timing_assumption(client):
    """The first stall ends main's sleep too, and a switch before the second one postpones main."""
    binary = compile_text(f"""{HEADER}
        static atomic_long submit_us;
        static void post_ticks(void) {{
          for (int index = 0; index < 2; ++index) {{ sleep(10); sem_post(&ticked); }}
        }}
        static void serve_job(void) {{
          do sem_wait(&ticked); while (submit_us == 0);
          assert(read_time_us() - submit_us < 5 * kSecondUs);
        }}
        int main(void) {{
          start_thread(post_ticks);
          const pthread_t server = start_thread(serve_job);
          usleep(1000);
          submit_us = read_time_us();
          sem_post(&ticked);
          join_thread(server);
        }}""")
    run = client.explore_program(binary, options=["--bound", 2])
    assert list_verdicts(run) == ["timing_assumptions"]


def explore_beside_sweeper(client, sweep_statement, statements, bound=2):
    """A timer wakes a thread that runs `sweep_statement` if expiry_us has passed."""
    binary = compile_text(f"""{HEADER}
        static atomic_long expiry_us;
        static void post_ticks(void) {{
          for (int index = 0; index < 2; ++index) {{ sleep(10); sem_post(&ticked); }}
        }}
        static void renew_lease(void) {{ expiry_us = read_time_us() + 5 * kSecondUs; }}
        static void sweep_entry(void) {{
          while (sem_wait(&ticked) == 0) {{
            const long time_us = expiry_us;
            if (time_us != 0 && read_time_us() > time_us) {{ {sweep_statement} }}
          }}
        }}
        static void start_sweeper(void) {{ start_thread(post_ticks); start_thread(sweep_entry); }}
        int main(void) {{ {statements} }}""")
    return client.explore_program(binary, options=["--bound", bound])


@pytest.mark.parametrize("pause", ["usleep(1000);", ""], ids=["waiting_timer", "starting_timer"])
def test_expiry_beside_a_periodic_timer_is_a_timing_assumption(client, pause):
    statements = f"start_sweeper(); {pause} renew_lease(); assert(expiry_us != 0);"
    run = explore_beside_sweeper(client, "expiry_us = 0;", statements)
    assert list_verdicts(run) == ["timing_assumptions"]


RESEMBLES_LEASE = pytest.mark.xfail(reason="a race with the expiry of a lease is only blocked")


@pytest.mark.parametrize(
    ("failing_sweep_number", "renewal"),
    [
        (1, "renew_lease();"),
        (2, "expiry_us += 10 * kSecondUs;"),
        pytest.param(2, "renew_lease();", marks=RESEMBLES_LEASE),
    ],
    ids=["first_sweep", "fixed_rate", "fixed_delay"],
)
def test_lost_update_against_a_periodic_sweep_is_a_bug(client, failing_sweep_number, renewal):
    sweep_statement = f"""
        static int sweep_count;
        {renewal}
        if (++sweep_count == {failing_sweep_number} && count == 1) count = 0;"""
    statements = "renew_lease(); start_sweeper(); usleep(1000); ++count; assert(++count == 2);"
    assert "bugs" in list_verdicts(explore_beside_sweeper(client, sweep_statement, statements))


RACY_INCREMENTS = "++count; assert(++count == 2);"
LOCK, UNLOCK = "pthread_mutex_lock(&mutex);", "pthread_mutex_unlock(&mutex);"


@pytest.mark.parametrize(
    ("sweep_statement", "statements"),
    [
        (
            "static int index; renew_lease(); if (++index == 2 && count == 1) count = 0;",
            f"renew_lease(); start_sweeper(); usleep(1000); {RACY_INCREMENTS}",
        ),
        (
            "if (count == 1) count = 0;",
            f"start_sweeper(); renew_lease(); usleep(1000); {RACY_INCREMENTS}",
        ),
        (
            f"{LOCK} *(int*)&count = 0; {UNLOCK}",
            f"start_sweeper(); usleep(1000); renew_lease(); {LOCK} ++*(int*)&count; {UNLOCK}"
            f"read_time_us(); {LOCK} assert(*(int*)&count == 1);",
        ),
    ],
    ids=["second_sweep", "long_lease", "locked_plain_accesses_and_later_reading"],
)
def test_race_with_an_expiry_is_blocked(client, sweep_statement, statements):
    run = explore_beside_sweeper(client, sweep_statement, statements)
    assert run.exit_code != 0
    assert "assertion failed" in run.get_program()["blocked"][0]["cause"]


@RESEMBLES_LEASE
def test_race_with_an_expiry_is_a_bug(client):
    statements = f"start_sweeper(); renew_lease(); usleep(1000); {RACY_INCREMENTS}"
    run = explore_beside_sweeper(client, "if (count == 1) count = 0;", statements)
    assert "bugs" in list_verdicts(run)


@pytest.mark.parametrize("variant", ["timer_reads", "main_reads"])
def test_race_with_an_expiry_is_blocked_despite_other_readings(client, variant):
    """The timer thread reads the clock after the lease has begun, or its creator before that."""
    source = f"""{HEADER}
        static atomic_long heartbeat_us;
        static void post_tick(void) {{
          if ({int(variant == "timer_reads")}) {{ usleep(100); read_time_us(); }}
          sleep(10);
          sem_post(&ticked);
        }}
        static void sweep_entry(void) {{
          sem_wait(&ticked);
          const long last_us = heartbeat_us;
          if (last_us != 0 && read_time_us() - last_us > 5 * kSecondUs) count = 0;
        }}
        int main(void) {{
          start_thread(sweep_entry);
          for (int index = 0; index < {3 * (variant == "main_reads")}; ++index) {{
            read_time_us();
            usleep(1);
          }}
          start_thread(post_tick);
          usleep(10);
          heartbeat_us = read_time_us();
          usleep(1000);
          {RACY_INCREMENTS}
        }}"""
    run = client.explore_program(compile_text(source), options=["--bound", 1])
    assert "assertion failed" in run.get_program()["blocked"][0]["cause"]


def test_expiry_of_a_renewed_lease_is_a_timing_assumption(client):
    """The test tolerates the expiry of the first lease, but not that of the second."""
    statements = f"start_sweeper(); renew_lease(); {LOCK} renew_lease(); {UNLOCK}"
    statements += "assert(expiry_us != 0);"
    sweep_statement = f"{LOCK} if (time_us == expiry_us) expiry_us = 0; {UNLOCK}"
    assert list_verdicts(explore_beside_sweeper(client, sweep_statement, statements)) == [
        "timing_assumptions"
    ]


@pytest.mark.xfail(reason="the check fails if only the woken thread sees the time")
def test_expiry_by_the_timer_thread_is_a_timing_assumption(client):
    source = f"""{HEADER}
        static long expiry_us;
        static void sweep_entry(void) {{
          sleep(100);
          {LOCK} if (read_time_us() >= expiry_us) expiry_us = 0; {UNLOCK}
        }}
        int main(void) {{
          start_thread(sweep_entry);
          usleep(1000);
          {LOCK} expiry_us = read_time_us() + 60 * kSecondUs; {UNLOCK}
          {LOCK} assert(expiry_us != 0);
        }}"""
    run = client.explore_program(compile_text(source), options=["--bound", 1])
    assert list_verdicts(run) == ["timing_assumptions"]


def test_expiry_after_two_short_stalls_is_a_timing_assumption(client):
    binary = compile_text(f"""{HEADER}
        static long expiry_us;
        static void post_ticks(void) {{ for (;; sem_post(&ticked)) sleep(1); }}
        static void sweep_entry(void) {{
          while (sem_wait(&ticked) == 0) {{
            {LOCK} if (read_time_us() >= expiry_us) expiry_us = 0; {UNLOCK}
          }}
        }}
        int main(void) {{
          start_thread(post_ticks);
          start_thread(sweep_entry);
          usleep(1000);
          {LOCK} expiry_us = read_time_us() + 3 * kSecondUs / 2; {UNLOCK}
          {LOCK} assert(expiry_us != 0);
        }}""")
    # Only in this order does one thread wait for both stalls, so that they pass max_stall.
    records = client.explore_program(binary).list_records()
    outcomes = {record["prefix"]: record["outcome"] for record in records}
    assert outcomes["7:stall1,9:2,12:stall1,14:2"] == "timing_assumption"


@pytest.mark.parametrize(
    ("statements", "lease_us", "verdict"),
    [
        ("start_thread(increment_count); usleep(1000); assert(count == 1);", 100_000, "bugs"),
        ("assert(read_time_us() < time_us + kLeaseUs);", 100_000, "bugs"),
        ("assert(read_time_us() < time_us + kLeaseUs);", 600_000, "timing_assumptions"),
    ],
    ids=["stall", "short_delays", "long_delays"],
)
def test_late_reading_does_not_excuse_a_later_short_jump(client, statements, lease_us, verdict):
    source = f"""
        int main(void) {{
          enum {{ kLeaseUs = {lease_us} }};
          const long begin_us = read_time_us(), time_us = read_time_us();
          if (time_us > begin_us + kLeaseUs) {{ {statements} }}
        }}"""
    assert list_verdicts(client.explore_program(compile_text(HEADER + source))) == [verdict]


@pytest.mark.xfail(reason="the shorter delays of a control schedule are equal")
def test_unequal_delays_within_max_stall_are_a_bug(client):
    source = """
        int main(void) {
          const long begin_us = read_time_us(), time_us = read_time_us();
          if (time_us > begin_us + 700000) assert(read_time_us() < time_us + 100000);
        }"""
    assert list_verdicts(client.explore_program(compile_text(HEADER + source))) == ["bugs"]


@pytest.mark.xfail(reason="a control plan has only the last 64 readings")
def test_race_with_the_expiry_of_an_old_lease_is_not_excused(client):
    statements = "start_sweeper(); renew_lease();"
    statements += "for (int index = 0; index < 64; ++index) { count = -index - 1; read_time_us(); }"
    statements += f"count = 0; usleep(1000); {RACY_INCREMENTS}"
    run = explore_beside_sweeper(client, "if (count == 1) count = 0;", statements, bound=1)
    assert run.exit_code != 0


# With more steps, the work ends under slow time before the pipe is closed.
@pytest.mark.parametrize(("max_steps", "verdicts"), [(1_000_000, []), (50_000, ["blocked"])])
def test_sigpipe_after_finite_work_is_no_bug(client, max_steps, verdicts):
    source = """
        static int descriptors[2];
        static void close_later(void) { sleep(5); close(descriptors[0]); }
        static void send_heartbeats(void) { for (;; ++count) usleep(499000); }
        int main(void) {
          pipe(descriptors);
          start_thread(close_later);
          start_thread(send_heartbeats);
          usleep(1000);
          static volatile int row;
          for (; row < 20000; pthread_mutex_unlock(&mutex)) { pthread_mutex_lock(&mutex); ++row; }
          write(descriptors[1], "x", 1);
        }"""
    run = explore_source(client, source, "--max-switches", 0, "--max-steps", max_steps)
    assert list_verdicts(run) == verdicts


@pytest.mark.parametrize(
    ("sleep_us", "outcome"), [(900_000, "pass"), (1_000_000, "timing_assumption")]
)
def test_late_reading_prolongs_a_stall(client, sleep_us, outcome):
    binary = compile_text(f"""{HEADER}
        static void set_count(void) {{ count = 1; }}
        int main(void) {{
          const long end_us = read_time_us() + 3 * kSecondUs / 2;
          start_thread(set_count);
          usleep({sleep_us});
          assert(read_time_us() < end_us || count == 1);
        }}""")
    records = client.explore_program(binary).list_records()
    late_stalls = [record for record in records if re.search("stall0.*late0", record["prefix"])]
    assert {record["outcome"] for record in late_stalls} == {outcome}
