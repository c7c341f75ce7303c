"""Trees that are too large to finish are explored by prefix length."""

import json
from xml.etree import ElementTree

import pytest

from support.background_run import start_run, wait_until
from support.client import remove_run_details, write_suite
from support.compiler import compile_program
from support.enumerator import enumerate_schedules, generate_schedules, make_counter_program


def count_entries(prefix):
    return prefix.count(":")


# 40 threads have 14 million schedules with two switches; bench/first_bug.py covers that case.
@pytest.mark.parametrize(
    ("thread_count", "switch_count"), [(8, 1), (16, 1), (40, 1), (8, 2), (16, 2)]
)
def test_default_options_find_a_shallow_bug(client, thread_count, switch_count):
    program = compile_program("fixtures/interrupted_reads.c")
    run = client.explore_program(program, thread_count, switch_count, options=["--fail-fast"])
    (bug,) = run.get_program()["bugs"]
    assert (bug["kind"], bug["preemption_count"]) == ("assertion", switch_count)


def test_completed_switches_agrees_with_the_enumerator(client, counter_program):
    run_id = start_run(client, "--jobs", 1, "--executor", "replay", "--", counter_program, 9, 1)
    try:
        wait_until(lambda: client.read_report("status", run_id).get_program()["completed_switches"])
    finally:
        client.run_command("cancel", run_id, exit_codes=(0,))
    run = client.read_report("report", run_id)
    explored = {schedule.prefix for schedule in run.list_schedules()}
    known = generate_schedules(
        make_counter_program(9, 1), 2, run.get_program()["completed_switches"] + 1
    )
    missing_lengths = [count_entries(prefix) for prefix, *_ in known if prefix not in explored]
    length = min(missing_lengths) - 1
    assert run.get_program()["completed_switches"] == length
    assert run.get_program()["statistics"]["next_length"]["unexplored_count"] == len(
        missing_lengths
    )

    text = client.run_command("report", run_id).stdout
    assert f"passed; with max_switches {length} the program would be complete" in text
    assert f"Reaching {length + 1} switches takes {len(missing_lengths):,} more schedule" in text
    junit = ElementTree.fromstring(client.run_command("report", run_id, "--format=junit").stdout)
    assert junit.find(".//testcase//property[@name='completed_switches']").get("value") == str(
        length
    )


def test_report_names_the_preemption_counts_that_max_switches_excludes(client, counter_program):
    run = client.explore_program(counter_program, 2, 2, options=["--bound=3", "--max-switches=1"])
    assert run.get_program()["completed_switches"] is None
    assert run.get_program()["notes"][0].startswith("No schedule has 2 to 3 preemptions")


def test_estimate_gives_the_largest_fitting_limits(client, counter_program, tmp_path):
    programs = [{"name": f"threads_{n}", "command": [counter_program, n, 2]} for n in (2, 16)]
    suite_path = write_suite(tmp_path / "suite.toml", programs)
    result = client.run_command(
        "estimate", "--deadline=1h", "--jobs=8", "--format=json", suite_path, exit_codes=(0,)
    )
    small, large = (entry["fitting_limits"] for entry in json.loads(result.stdout)["programs"])
    assert (small["bound"], small["max_switches"], small["schedule_count"]) == (2, None, 32)
    assert large["bound"] == 2
    assert 2 <= large["max_switches"] <= 6
    assert small["core_hours"] + large["core_hours"] <= 8


def test_resume_raises_max_switches(client, counter_program):
    first = client.explore_program(counter_program, 3, 2, options=["--max-switches=1"])
    resumed = client.read_report("resume", first.run_id, "--max-switches=3")
    assert resumed.list_schedules() == enumerate_schedules(make_counter_program(3, 2), 2, 3)
    fresh = client.explore_program(counter_program, 3, 2, options=["--max-switches=3"])
    assert remove_run_details(resumed.report) == remove_run_details(fresh.report)

    stopped = client.read_report("resume", first.run_id, "--max-switches=9", "--deadline=1ms")
    assert set(stopped.list_schedules()) >= set(resumed.list_schedules())
