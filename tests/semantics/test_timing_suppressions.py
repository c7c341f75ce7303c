"""A `timing:` suppression accepts a deadlock or hang that needs a stall above max_stall."""

import pytest

from support.compiler import compile_text
from support.executors import explore_with_both_executors

WAITS = {"deadlock": "sem_wait(&message);", "hang": "while (sem_trywait(&message) != 0) {}"}


def explore_lost_message(client, directory, kind, rule, max_stall="10ms", statement=""):
    binary = compile_text(f"""
        #include <semaphore.h>
        #include <unistd.h>
        #include "test_threads.h"
        static atomic_int is_connected;
        static sem_t message;
        int connection_count;
        static void connect_peer(void) {{ ++connection_count; is_connected = 1; }}
        __attribute__((noinline)) void await_connection(void) {{ usleep(100000); }}
        int main(void) {{
          start_thread(connect_peer);
          await_connection();
          if (is_connected) sem_post(&message);
          {statement}
          {WAITS[kind]}
        }}""")
    (directory / "rules").write_text(rule)
    entry = {"command": [binary], "bound": 1, "max_stall": max_stall, "suppressions": "rules"}
    entry["memory_model"] = "sequential_consistency"
    return explore_with_both_executors(client, directory, entry).get_program()


@pytest.mark.parametrize("kind", WAITS)
@pytest.mark.parametrize("pattern", ["await_connection", "main"])
def test_matching_rule_gives_a_timing_assumption(client, tmp_path, kind, pattern):
    program = explore_lost_message(client, tmp_path, kind, f"timing:{pattern}")
    assert (program["status"], program["bugs"]) == ("complete", [])
    (assumption,) = program["timing_assumptions"]
    assert assumption["message"].startswith(f"{kind} after a stall longer than max_stall")


@pytest.mark.parametrize("kind", WAITS)
def test_bug_without_a_matching_rule_names_the_stall(client, tmp_path, kind):
    (bug,) = explore_lost_message(client, tmp_path, kind, "timing:other_function")["bugs"]
    assert (bug["kind"], "after a stall of" in bug["message"]) == (kind, True)


def test_rule_does_not_cover_a_stall_within_max_stall(client, tmp_path):
    program = explore_lost_message(client, tmp_path, "deadlock", "timing:main", max_stall="1s")
    assert [bug["kind"] for bug in program["bugs"]] == ["deadlock"]


def test_rule_does_not_cover_a_race_before_the_deadlock(client, tmp_path):
    race = "else ++connection_count;"
    program = explore_lost_message(client, tmp_path, "deadlock", "timing:main", statement=race)
    assert [bug["kind"] for bug in program["bugs"]] == ["data_race"]
