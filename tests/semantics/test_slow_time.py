"""Finite work between a program's waits takes little virtual time."""

import pytest

from support.compiler import compile_text
from support.executors import explore_with_both_executors

# A server handles 24 events, each within its period of 150 ms if `work` takes 4 us per step.
SERVER_TEXT = """
    #include <unistd.h>
    #include "test_deadline.h"
    #include "test_threads.h"
    static atomic_int log_level, event_count, should_stop;
    static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    static int line_count;
    static void serve_events(void) {{
      for (int event = 0; event < 24; ++event) {{
        usleep(100000);
        for (int index = 0; {condition}; ++index) {{ {work} }}
        ++event_count;
      }}
    }}
    int main(void) {{
      const pthread_t server = start_thread(serve_events);
      for (int tick = 0; tick < 24; ++tick) usleep(150000);
      should_stop = 1;
      assert({check});
      join_thread(server);
    }}"""


def compile_server(work, condition="index < 800", check="event_count == 24"):
    return compile_text(SERVER_TEXT.format(work=work, condition=condition, check=check))


@pytest.mark.parametrize(
    "work",
    [
        "line_count += 1 + log_level;",
        "pthread_mutex_lock(&mutex); ++line_count; pthread_mutex_unlock(&mutex);",
        "line_count += read_time_us() > 0; log_level = index;",
    ],
    ids=["flag", "lock", "clock"],
)
def test_finite_bursts_do_not_miss_deadlines(client, tmp_path, work):
    entry = {"command": [compile_server(work)], "max_switches": 1, "max_switch_step": 10}
    program = explore_with_both_executors(client, tmp_path, entry).get_program()
    assert (program["status"], program["blocked"]) == ("complete", [])
    assert program["schedule_count"] > 1
    assert "root" not in [bug["prefix"] for bug in program["bugs"]]


def test_replay_of_one_prefix_has_the_same_time(client):
    binary = compile_server("line_count += 1 + log_level;")
    run = client.explore_program(binary, options=["--max-switches", 1, "--max-switch-step", 4])
    schedule = next(entry for entry in run.list_schedules() if entry.prefix != "root")
    assert schedule.outcome == "pass"
    client.run_command("replay", "--prefix", schedule.prefix, "--", binary, exit_codes=(0,))


def test_loop_that_waits_for_a_time_keeps_its_short_slices(client):
    binary = compile_server("++log_level;", "!should_stop", "log_level < 50000")
    program = client.explore_program(binary, options=["--max-switches", 0]).get_program()
    assert (program["status"], program["bugs"]) == ("complete", [])


@pytest.mark.parametrize("duration_ms", [1000, 1200, 60_000])
def test_loop_that_reads_the_clock_until_a_deadline_stays_short(client, duration_ms):
    binary = compile_text("""
        #include <stdlib.h>
        #include <unistd.h>
        #include "test_deadline.h"
        static volatile int iteration_count;
        int main(int count, char** arguments) {
          usleep(1000);
          const long end_time_us = read_time_us() + 1000 * atol(arguments[1]);
          while (read_time_us() < end_time_us) ++iteration_count;
          return iteration_count > 200000;
        }""")
    assert client.explore_program(binary, duration_ms, options=["--bound", 0]).exit_code == 0


def test_root_that_fails_after_little_work_time_gets_slow_time(client):
    text = SERVER_TEXT.format(
        work="line_count += 1 + log_level;", condition="index < 1500", check="event_count == 3"
    )
    binary = compile_text(
        text.replace("event < 24", "event < 3")
        .replace("tick < 24", "tick < 3")
        .replace("150000", "110000")
    )
    assert client.explore_program(binary, options=["--max-switches", 0]).exit_code == 0
