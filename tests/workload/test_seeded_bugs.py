"""Each seeded bug of the reference workload is found at its minimal bound and not below."""

import json
import tomllib
from pathlib import Path

import pytest

from support.client import run_heddle
from support.paths import EXAMPLES_DIRECTORY, SOURCE_DIRECTORY

SEEDED_BUGS = tomllib.loads((SOURCE_DIRECTORY / "examples/seeded_bugs.toml").read_text())["program"]


def replay_bug(bug, command):
    """Asserts that the prefix of `bug` reproduces it, and returns the trace."""
    arguments = ("--format", "json", "--prefix", bug["prefix"], "--", *command)
    trace = json.loads(run_heddle("replay", *arguments, exit_codes=(1,)).stdout)
    findings = [(finding["kind"], finding["location"]) for finding in trace["findings"]]
    assert (bug["kind"], bug["location"]) in findings
    assert trace["preemption_count"] == bug["preemption_count"]
    return trace


@pytest.mark.parametrize(
    ("bound", "kind"), [(0, "assertion"), (1, "assertion"), (2, "assertion"), (3, "use_after_free")]
)
def test_bug_is_found_at_its_minimal_bound(client, bound, kind):
    ((path, *arguments),) = (entry["command"] for entry in SEEDED_BUGS if entry["bound"] == bound)
    command = (EXAMPLES_DIRECTORY / Path(path).name, *arguments)
    run = client.explore_program(*command, options=("--bound", bound))
    bugs = run.get_program()["bugs"]
    assert (run.exit_code, run.report["status"]) == (1, "complete")
    assert {bug["preemption_count"] for bug in bugs} == {bound}
    assert [bug["kind"] for bug in bugs].count("use_after_free") <= 1
    assert ("root", 0, "pass") in run.list_schedules()
    replay_bug(next(bug for bug in bugs if bug["kind"] == kind), command)

    if bound > 0:
        assert client.explore_program(*command, options=("--bound", bound - 1)).exit_code == 0
    correct_program = command[0].with_name(command[0].name.replace("_bug", "_test"))
    correct_run = client.explore_program(correct_program, *arguments, options=("--bound", bound))
    assert correct_run.exit_code == 0


def test_sample_finds_a_bug_with_four_preemptions_in_eight_threads(client):
    program = EXAMPLES_DIRECTORY / "epoch_reclamation_bug"
    run = client.read_report("sample", "--fail-fast", "--count", 100_000, "--", program)
    report = run.get_program()
    assert run.exit_code == 1
    assert (report["status"], report["schedule_count"]) == ("incomplete", 0)
    assert min(bug["preemption_count"] for bug in report["bugs"]) >= 4
    assert replay_bug(report["bugs"][0], [program])["thread_count"] == 8


@pytest.mark.parametrize(
    ("program", "prefix", "expected_outcome"),
    [
        ("epoch_reclamation_bug", "11:2,15:3,19:4,23:7", "use_after_free"),
        ("epoch_reclamation_bug", "11:2,15:3,19:7", "pass"),
        ("epoch_reclamation_test", "11:2,15:3,19:4,23:7", "pass"),
    ],
)
def test_reader_count_overflows_with_four_preempted_readers(program, prefix, expected_outcome):
    arguments = ("--format", "json", "--prefix", prefix, "--", EXAMPLES_DIRECTORY / program)
    trace = json.loads(run_heddle("replay", *arguments, exit_codes=(0, 1)).stdout)
    assert (trace["outcome"], trace["preemption_count"]) == (expected_outcome, prefix.count(":"))
