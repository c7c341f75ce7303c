"""The effect of settings on verdicts, and what the report says about them."""

import json

import pytest

from support.compiler import compile_program, compile_text
from support.executors import explore_with_both_executors
from support.paths import PROGRAMS_DIRECTORY


@pytest.mark.parametrize(
    "source", ["buggy/races/relaxed_store.c", "buggy/memory/read_after_free.c"]
)
def test_race_check_does_not_change_tree(client, source):
    binary = compile_program(source)
    checked_run = client.explore_program(binary)
    run = client.explore_program(binary, options=["--no-race-check"])
    assert (checked_run.exit_code, run.exit_code) == (1, 0)
    assert run.get_program()["race_check"] is False
    expected = [schedule._replace(outcome="pass") for schedule in checked_run.list_schedules()]
    assert run.list_schedules() == expected


@pytest.mark.parametrize(
    ("rule", "is_suppressed"),
    [
        ("race:produce_payload", True),
        ("race:^consume_*$", True),
        ("race:relaxed_store.c", True),
        ("race:another_function", False),
        ("deadlock:produce_payload", False),
    ],
)
def test_suppression_rule(client, tmp_path, rule, is_suppressed):
    (tmp_path / "suppressions.txt").write_text(f"# Known races\n{rule}\n")
    binary = compile_program("buggy/races/relaxed_store.c")
    entry = {"command": [binary], "suppressions": "suppressions.txt"}
    run = explore_with_both_executors(client, tmp_path, entry)
    assert run.exit_code == (0 if is_suppressed else 1)
    assert (rule in client.run_command("report", run.run_id).stdout) == is_suppressed


def test_suppressed_race_does_not_hide_another(client, tmp_path):
    (tmp_path / "suppressions.txt").write_text("race:update_statistics\n")
    binary = compile_program("fixtures/races_in_shared_function.c")
    entry = {"command": [binary], "suppressions": "suppressions.txt"}
    run = explore_with_both_executors(client, tmp_path, entry)
    assert [bug["kind"] for bug in run.get_program()["bugs"]] == ["data_race"]


def test_max_spurious_events_adds_later_wakeups(client, tmp_path):
    binary = compile_program("buggy/waits/wait_without_loop.c")
    default_count = client.explore_program(binary).get_program()["schedule_count"]
    entry = {"command": [binary], "max_spurious_events": 1}
    run = explore_with_both_executors(client, tmp_path, entry)
    assert run.get_program()["schedule_count"] > default_count
    assert "wakeups: up to 1 per schedule" in client.run_command("report", run.run_id).stdout


@pytest.mark.parametrize(
    ("source", "loop_texts"),
    [
        ("correct/spinning/exponential_backoff.c", ["sched_yield();"]),
        ("correct/spinning/counting_spinner.c", ["++iteration_count"]),
        ("correct/time/worker_beside_periodic_timer.c", ["++iteration_count"]),
        ("correct/spinning/two_spinners.c", []),
    ],
)
def test_report_names_loops_at_which_heuristics_removed_choices(client, source, loop_texts):
    path = PROGRAMS_DIRECTORY / source
    lines = enumerate(path.read_text().splitlines(), start=1)
    expected = [
        f"{path.name}:{number}" for number, line in lines for text in loop_texts if text in line
    ]
    run = client.explore_program(compile_program(source), options=["--max-switches", 0])
    assert run.get_program()["restricted_loops"] == expected
    assert run.get_program()["fairness_excluded_choice"] == bool(expected)
    report = client.run_command("report", run.run_id).stdout
    assert all(location in report for location in expected)


def test_each_schedule_sees_unmodified_input_file(client, tmp_path):
    (tmp_path / "input.txt").write_text("a")
    binary = compile_text("""
        #include <stdio.h>
        #include "test_threads.h"
        static void do_nothing(void) {}
        int main(void) {
          RUN_THREADS(do_nothing, do_nothing);
          FILE* file = fopen("input.txt", "r+");
          assert(file != NULL && fgetc(file) == 'a' && fgetc(file) == EOF);
          assert(fputc('b', file) == 'b' && fclose(file) == 0);
        }""")
    run = explore_with_both_executors(
        client, tmp_path, {"command": [binary], "files": ["input.txt"]}
    )
    assert run.exit_code == 0
    assert run.get_program()["schedule_count"] > 1
    assert (tmp_path / "input.txt").read_text() == "a"


def test_report_keeps_end_of_failing_output(client):
    binary = compile_text(r"""
        #include <stdio.h>
        int main(void) {
          for (int index = 0; index < 500000; ++index) printf("line %d\n", index);
          return 1;
        }""")
    report = json.dumps(client.explore_program(binary).report)
    assert "line 499999" in report
    assert len(report) < 100_000


@pytest.mark.parametrize(
    "statement",
    [
        "for (int index = 0; index < 128; ++index) block = memset(malloc(1 << 20), 1, 1 << 20);",
        "block = memmove(mapping, mapping + 1, 100 << 20);",
    ],
    ids=["allocations", "one_access"],
)
def test_exceeding_memory_limit_is_not_an_outcome(client, tmp_path, statement):
    binary = compile_text(f"""
        #include <stdlib.h>
        #include <string.h>
        #include <sys/mman.h>
        void* volatile block;
        int main(void) {{
          char* mapping = mmap(0, 1 << 27, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANON, -1, 0);
          {statement}
        }}""")
    run = explore_with_both_executors(
        client, tmp_path, {"command": [binary], "memory_limit_mib": 64}
    )
    assert (run.exit_code, run.get_program()["bugs"]) == (3, [])
    assert run.list_unexplored() == [("root", "blocked")]


def test_undeclared_file_is_a_refusal_and_not_a_bug(client):
    binary = compile_text("""
        #include <stdio.h>
        int main(int argc, char** argv) { return fopen(argv[1], "r") == NULL; }""")
    result = client.run_command("run", "--", binary, "/srv/project/input.txt", exit_codes=(3,))
    assert "input.txt" in result.stdout


def test_suppressed_use_after_free_does_not_hide_the_next_one(client, tmp_path):
    (tmp_path / "suppressions.txt").write_text("race:read_first\n")
    source = """#include <stdlib.h>
        void read_first(volatile int* block) { block[4]; }
        void read_second(volatile int* block) { block[5]; }
        int main(void) { int* data = malloc(64); free(data); read_first(data); read_second(data); }
    """
    binary = compile_text(source, flags=["-O0"])
    for options, line in (((), 2), (("--suppressions", tmp_path / "suppressions.txt"), 3)):
        bugs = client.explore_program(binary, options=options).get_program()["bugs"]
        assert [bug["location"] for bug in bugs] == [f"program.c:{line}, program.c:4"]


def test_race_on_static_data_of_libc_names_the_variable(client):
    binary = compile_program("buggy/races/static_data_of_libc.c")
    bugs = client.explore_program(binary).get_program()["bugs"]
    messages = " ".join(bug["message"] for bug in bugs)
    assert "(libc_environment)" in messages
    assert "(libc_time_result+20)" in messages
