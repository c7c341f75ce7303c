"""Checks the default executor against the reference executor."""

import re

from support.client import write_suite


def explore_with_both_executors(client, directory, entry):
    """Runs the [[program]] table `entry`, asserts that all records agree, and returns the Run."""
    suite = write_suite(directory / "suite.toml", [{"name": "program"} | entry])
    reference_run = client.explore_suite(suite, ["--jobs", 1, "--executor", "replay"])
    run = client.explore_suite(suite, ["--jobs", 1, "--executor", "auto"])
    assert reference_run.get_program()["divergences"] == []
    assert run.get_program()["divergences"] == []
    assert run.list_records() == reference_run.list_records()
    assert run.exit_code == reference_run.exit_code
    return run


def collect_exit_codes(run):
    """Returns the set of exit codes of a complete run in which every schedule exits."""
    assert run.report["status"] == "complete"
    exit_codes = set()
    for record in run.list_records():
        assert [finding["kind"] for finding in record["findings"]] in ([], ["exit_code"])
        messages = [finding["message"] for finding in record["findings"]]
        exit_codes.add(int(re.search(r"\d+", messages[0])[0]) if messages else 0)
    return exit_codes
