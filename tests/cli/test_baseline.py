import json
import shutil

import pytest

from support.client import remove_run_details, write_suite
from support.compiler import compile_text

RACY_SOURCE = """
#include <pthread.h>

int first, second, third;

static void* increment_counters(void* argument) {
  %s
  return argument;
}

int main(void) {
  pthread_t thread;
  pthread_create(&thread, NULL, increment_counters, NULL);
  increment_counters(NULL);
  pthread_join(thread, NULL);
}
"""


def remove_baseline_details(report):
    report = remove_run_details(report) | {"baseline": None}
    for program in report["programs"]:
        program["reused_from"] = None
        for bug in program["bugs"]:
            bug["baseline_status"] = None
    return report


def list_executed_names(run):
    programs = run.report["programs"]
    names = [program["name"] for program in programs if program["statistics"]["busy_seconds"] > 0]
    assert names == [program["name"] for program in programs if program["reused_from"] is None]
    return names


def test_second_night_executes_only_the_changed_programs(
    client, counter_program, lost_update_program, tmp_path
):
    entries = [{"name": "buggy", "command": [lost_update_program]}] + [
        {"name": f"counter_{index}", "command": [counter_program, 2, 1], "env": {"N": str(index)}}
        for index in range(1, 50)
    ]
    entries[7]["files"] = ["input"]
    (tmp_path / "input").write_text("first")
    suite_path = write_suite(tmp_path / "nightly.toml", entries, bound=1, executor="replay")
    first_night = client.explore_suite(suite_path, ["--baseline=latest"])
    assert first_night.report["baseline"] is None

    (tmp_path / "input").write_text("second")
    entries[30]["max_steps"] = 1000
    write_suite(suite_path, entries[::-1], bound=1, executor="replay")
    second_night = client.explore_suite(suite_path, ["--baseline=latest"])
    assert list_executed_names(second_night) == ["counter_30", "counter_7"]
    assert second_night.get_program("buggy")["reused_from"] == first_night.run_id
    assert {bug["baseline_status"] for bug in second_night.get_program("buggy")["bugs"]} == {
        "known"
    }

    client.run_command("delete", first_night.run_id, exit_codes=(0,))
    assert client.read_report("report", second_night.run_id).report == second_night.report
    fresh = client.explore_suite(suite_path)
    assert remove_baseline_details(second_night.report) == remove_run_details(fresh.report)
    assert second_night.list_records() == fresh.list_records()


@pytest.fixture
def explore_statements(client, tmp_path):
    def explore(statements, *options):
        program = shutil.copy(compile_text(RACY_SOURCE % statements, flags=["-O0"]), tmp_path)
        return client.explore_program(program, options=options)

    return explore


def read_bug_classes(client, old_run, new_run):
    result = client.run_command(
        "diff", "--format=json", old_run.run_id, new_run.run_id, exit_codes=(0,)
    )
    (program,) = json.loads(result.stdout)["programs"]
    return {
        name: sorted(bug["location"] for bug in program[name])
        for name in ("new", "known", "fixed", "unverified")
        if program[name]
    }


def test_diff_classifies_a_fixed_a_shifted_and_an_added_bug(client, explore_statements):
    old_run = explore_statements("++first;\n++second;")
    new_run = explore_statements("++third;\n\n\n++second;", "--baseline", old_run.run_id)
    assert read_bug_classes(client, old_run, new_run) == {
        "new": ["program.c:7"],
        "known": ["program.c:10"],
        "fixed": ["program.c:7"],
    }
    bugs = {bug["baseline_status"]: bug for bug in new_run.get_program()["bugs"]}
    assert bugs["known"]["id"] == old_run.get_program()["bugs"][1]["id"]
    assert "third" in bugs["new"]["message"]
    assert (
        "1 new, 1 known, 1 fixed"
        in client.run_command("diff", old_run.run_id, new_run.run_id).stdout
    )


def test_fail_on_new_accepts_only_the_bugs_of_the_baseline(client, explore_statements):
    old_run = explore_statements("++first;", "--fail-on=new")
    assert old_run.exit_code == 1
    options = ("--baseline", old_run.run_id, "--fail-on=new")
    known_run = explore_statements("\n++first;", *options)
    assert known_run.exit_code == 0
    client.run_command("wait", known_run.run_id, exit_codes=(1,))
    client.run_command("wait", "--fail-on=new", known_run.run_id, exit_codes=(0,))
    assert explore_statements("++first;\n++second;", *options).exit_code == 1
    blocking_statement = "++first;\nif (first == 2) { int inotify_init(void); inotify_init(); }"
    assert explore_statements(blocking_statement, *options).exit_code == 3
    client.run_command("wait", "--fail-on=old", known_run.run_id, exit_codes=(2,))


def test_fixed_needs_a_run_that_could_have_found_the_bug(
    client, explore_statements, lost_update_program
):
    old_run = explore_statements("++first;")
    unchecked_run = explore_statements("++first;", "--no-race-check")
    assert read_bug_classes(client, old_run, unchecked_run) == {"unverified": ["program.c:7"]}
    crashing_run = explore_statements("__builtin_trap();\n++first;")
    assert set(read_bug_classes(client, old_run, crashing_run)) == {"new", "unverified"}

    old_run = client.explore_program(lost_update_program)
    shallow_run = client.explore_program(lost_update_program, options=["--bound=0"])
    assert set(read_bug_classes(client, old_run, shallow_run)) == {"unverified"}


def test_program_patterns_select_entries_and_load_no_others(client, counter_program, tmp_path):
    entries = [
        {"name": name, "command": [counter_program, 1, 1]} for name in ("log_a", "log_b", "ring[2]")
    ]
    entries.append({"name": "unbuilt", "command": ["absent"]})
    suite_path = write_suite(tmp_path / "suite.toml", entries)
    run = client.explore_suite(suite_path, ["--program=*_b", "--program=ring[2]"])
    assert list_executed_names(run) == ["log_b", "ring[2]"]
    refusal = client.run_command("run", "--program=log", suite_path, exit_codes=(2,))
    assert '"log" matches no program' in refusal.stderr
