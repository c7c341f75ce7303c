"""Each program in tests/programs gets its expected verdict from both compilers and executors."""

import re

from semantics.expectations import parametrize_programs
from semantics.schedule_counts import check_schedule_count, list_unpinned_sources
from support.client import write_suite
from support.executors import collect_exit_codes


def check_coverage(case, program):
    assert program["status"] == case.values.get("status", "complete"), program
    if program["status"] == "complete":
        assert program["completed_bound"] == case.bound
    if "schedule_counts" in case.values:
        assert program["schedule_counts_by_preemptions"] == case.get_integers("schedule_counts")
    check_schedule_count(case, program["schedule_count"])


def check_fallbacks(case, comparison):
    """A replayed schedule does not test memoization. Measured costs may always select replay."""
    general_causes = "replay is faster|a prefix that ends before the first thread creation|"
    expected = re.compile(general_causes + case.values.get("fallback", "^$"))
    causes = comparison.list_fallback_causes(case.name)
    assert [cause for cause in causes if not expected.search(cause)] == []


@parametrize_programs("correct")
def test_correct_program(comparison, case):
    records = comparison.check_program(case.name)
    program = comparison.run.get_program(case.name)
    check_coverage(case, program)
    check_fallbacks(case, comparison)
    if "results" in case.values:
        exit_codes = collect_exit_codes(records)
        results = {exit_code ^ case.get_passing_result() for exit_code in exit_codes}
        assert results == set(case.get_integers("results"))
    else:
        assert program["bugs"] == []
        outcomes = {record["outcome"] for record in records}
        assert outcomes == set(case.values.get("outcomes", "pass").split())


@parametrize_programs("buggy")
def test_buggy_program(comparison, case):
    outcomes = {record["outcome"] for record in comparison.check_program(case.name)}
    run = comparison.run
    check_coverage(case, run.get_program(case.name))
    bugs = run.get_program(case.name)["bugs"]
    assert outcomes == set(case.values["outcomes"].split()), bugs

    if case.source.parent.name == "termination":
        check_fallbacks(case, comparison)
    if "minimum_preemptions" in case.values:
        assert min(bug["preemption_count"] for bug in bugs) == int(
            case.values["minimum_preemptions"]
        )
    if expected_locations := set(case.list_finding_locations()):
        text = " ".join(f"{bug['location']} {bug['message']}" for bug in bugs)
        assert set(re.findall(rf"{case.source.name}:\d+", text)) == expected_locations, bugs
    if case.compiler == "gcc":
        arguments = ("--prefix", bugs[0]["prefix"], run.run_id, "--program", case.name)
        run.client.run_command("replay", *arguments, exit_codes=(1,))


@parametrize_programs("refused")
def test_refused_program(client, tmp_path, case):
    suite = write_suite(tmp_path / "suite.toml", [case.make_suite_entry()])
    executor = "auto" if case.compiler == "gcc" else "replay"
    result = client.run_command("run", "--executor", executor, suite, exit_codes=(2, 3))
    assert re.search(case.values["cause"], result.stdout + result.stderr)


@parametrize_programs("nondeterministic")
def test_nondeterministic_program(client, tmp_path, case):
    suite = write_suite(tmp_path / "suite.toml", [case.make_suite_entry()])
    for executor in ("auto", "replay"):
        run = client.explore_suite(suite, ["--executor", executor])
        assert (run.exit_code, run.report["status"]) == (3, "incomplete")
        diverged = {divergence["prefix"] for divergence in run.get_program()["divergences"]}
        assert diverged
        assert diverged <= {
            prefix for prefix, state in run.list_unexplored() if state == "diverged"
        }
        assert diverged.isdisjoint(schedule.prefix for schedule in run.list_schedules())


def test_each_program_has_a_pinned_schedule_count():
    assert list_unpinned_sources() == [], "run scripts/pin_schedule_counts.sh -k NAME"
