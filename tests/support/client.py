"""Drives the `heddle` command and parses its output."""

import json
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from support.paths import BINARY_DIRECTORY

# Ends a stuck test. It is not a performance assertion.
COMMAND_TIMEOUT_SECONDS = 900


class Schedule(NamedTuple):
    """One line of `heddle schedules`."""

    prefix: str
    preemption_count: int
    outcome: str


def run_heddle(*arguments, exit_codes=None, **options):
    """Runs `heddle` and returns the CompletedProcess. `options` are those of subprocess.run.

    Asserts that the exit code is in `exit_codes`, unless that is None.
    """
    command = [str(argument) for argument in (BINARY_DIRECTORY / "heddle", *arguments)]
    options.setdefault("timeout", COMMAND_TIMEOUT_SECONDS)
    result = subprocess.run(command, capture_output=True, text=True, errors="replace", **options)
    assert exit_codes is None or result.returncode in exit_codes, (
        f"{' '.join(command)} exited with {result.returncode}, expected one of {exit_codes}:\n"
        f"{result.stdout[-4000:]}\n{result.stderr[-4000:]}"
    )
    return result


class Client:
    """Runs subcommands against one target: ("--data-dir", DIR) or ("--cluster", FILE)."""

    def __init__(self, *target_arguments):
        self.target_arguments = target_arguments

    def make_command(self, subcommand, *arguments):
        """Returns the command line of run_command, for a caller that manages the process."""
        words = (BINARY_DIRECTORY / "heddle", subcommand, *self.target_arguments, *arguments)
        return [str(word) for word in words]

    def run_command(self, subcommand, *arguments, **options):
        """Runs `heddle SUBCOMMAND TARGET ARGUMENTS`. `options` are those of run_heddle."""
        return run_heddle(subcommand, *self.target_arguments, *arguments, **options)

    def read_report(self, subcommand, *arguments):
        """Runs a subcommand that prints a report, such as `run` or `status`; returns the Run."""
        result = self.run_command(subcommand, "--format", "json", *arguments, exit_codes=(0, 1, 3))
        return Run(self, result.returncode, json.loads(result.stdout))

    def explore_program(self, *command, options=()):
        return self.read_report("run", *options, "--", *command)

    def explore_suite(self, suite_path, options=()):
        return self.read_report("run", *options, suite_path)


@dataclass
class Run:
    """A run's JSON report, with the exit code of the command that printed it."""

    client: Client
    exit_code: int
    report: dict

    @property
    def run_id(self):
        return self.report["run_id"]

    def get_program(self, name=None):
        """Returns the report of the program `name`, or of the only program."""
        (program,) = (entry for entry in self.report["programs"] if name in (None, entry["name"]))
        return program

    def list_schedules(self, name=None):
        """Returns the explored schedules, sorted, with any duplicates."""
        rows = (line.split("\t") for line in self._read_listing("schedules", name))
        return sorted(Schedule(prefix, int(count), outcome) for prefix, count, outcome in rows)

    def list_records(self, name=None):
        """Returns the full records, sorted by prefix."""
        lines = self._read_listing("schedules", name, "--format", "json")
        return sorted(map(json.loads, lines), key=lambda record: record["prefix"])

    def list_unexplored(self, name=None):
        """Returns the sorted (prefix, state) pairs of `heddle unexplored`."""
        return sorted(tuple(line.split("\t")) for line in self._read_listing("unexplored", name))

    def _read_listing(self, subcommand, name, *options):
        selection = () if name is None else ("--program", name)
        arguments = (self.run_id, *selection, *options)
        return self.client.run_command(subcommand, *arguments, exit_codes=(0,)).stdout.splitlines()


def remove_run_details(value):
    """Returns the JSON `value` without the keys in which two complete reports may differ."""
    if isinstance(value, list):
        return [remove_run_details(element) for element in value]
    if isinstance(value, dict):
        keys = (key for key in value if key not in ("run_id", "statistics"))
        return {key: remove_run_details(value[key]) for key in keys}
    return value


def write_suite(path, programs, **settings):
    """Writes a suite file and returns `path`. `programs` has a dict per [[program]] table."""
    lines = _format_toml_pairs(settings)
    for program in programs:
        lines += ["[[program]]", *_format_toml_pairs(program)]
    Path(path).write_text("\n".join(lines) + "\n")
    return path


def _format_toml_pairs(table):
    return [f"{key} = {_format_toml_value(value)}" for key, value in table.items()]


def _format_toml_value(value):
    if isinstance(value, dict):
        return "{ " + ", ".join(_format_toml_pairs(value)) + " }"
    if isinstance(value, list | tuple):
        value = [str(element) for element in value]
    return json.dumps(value, default=str, ensure_ascii=False)
