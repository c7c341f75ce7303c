"""Checks the default executor against the reference executor."""

import re
import subprocess
from collections import defaultdict
from dataclasses import dataclass

from support.client import COMMAND_TIMEOUT_SECONDS, Run, write_suite
from support.paths import BINARY_DIRECTORY


@dataclass
class ExecutorComparison:
    """A suite's run under --executor auto, and the records by program under both executors."""

    run: Run
    reference_run: Run
    records: dict
    reference_records: dict

    def check_program(self, name):
        """Asserts that the executors agree on the program `name`, and returns its records."""
        for run in (self.reference_run, self.run):
            assert run.get_program(name)["divergences"] == []
            assert run.get_program(name)["schedule_count"] == len(self.records[name])
        assert self.records[name] == self.reference_records[name]
        # The records are equal too if a difference has made `auto` replay every schedule.
        assert [cause for cause in self.list_fallback_causes(name) if "differs" in cause] == []
        return self.records[name]

    def list_fallback_causes(self, name):
        """Returns why `auto` has replayed schedules of the program `name`."""
        reasons = self.run.get_program(name)["statistics"]["fallback_reasons"]
        return [reason["cause"] for reason in reasons]


def compare_executors(client, directory, entries):
    """Runs a suite of the [[program]] tables `entries` with each executor."""
    suite = write_suite(directory / "suite.toml", entries)
    runs = [
        client.explore_suite(suite, ["--jobs", 1, "--executor", executor])
        for executor in ("auto", "replay")
    ]
    return ExecutorComparison(*runs, *map(_group_records, runs))


def _group_records(run):
    records = defaultdict(list)
    for record in run.list_records():
        records[record["program"]].append(record)
    return records


def explore_with_both_executors(client, directory, entry):
    """Runs the [[program]] table `entry`, asserts that all records agree, and returns the Run."""
    comparison = compare_executors(client, directory, [entry | {"name": "program"}])
    comparison.check_program("program")
    return comparison.run


def collect_exit_codes(records):
    """Returns the set of exit codes. Asserts that there is no other finding."""
    exit_codes = set()
    for record in records:
        findings = record["findings"]
        assert [finding["kind"] for finding in findings] in ([], ["exit_code"]), findings
        exit_codes.add(int(re.search(r"\d+", findings[0]["message"])[0]) if findings else 0)
    return exit_codes


def read_profile_column(directory, column, job_count=1):
    """Returns `column` of profile_executor for each program of the suite in `directory`."""
    command = [BINARY_DIRECTORY / "profile_executor", directory / "suite.toml", "*", str(job_count)]
    output = subprocess.check_output([*command, str(COMMAND_TIMEOUT_SECONDS)], text=True)
    return [float(value) for value in re.findall(rf" {column}=([\d.]+)", output)]
