#!/usr/bin/env python3
"""Runs a suite and prints its wall time, its cost per schedule and the ratio to native runs.

Exits with code 1 if a report has a bug, a divergence or a blocked prefix, or is incomplete for any
reason but --deadline.
"""

import argparse
import contextlib
import fnmatch
import json
import os
import subprocess
import sys
import tempfile
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from benchmark_result import Measurement, Row, format_table, sum_measurements
from process_cpu import ProcessSnapshot, become_subreaper, measure_median_cpu_seconds

SOURCE_DIRECTORY = Path(__file__).resolve().parent.parent
REPORT_EXIT_CODES = (0, 1, 3)

Table = dict[str, Any]  # Parsed TOML or JSON.


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_argument = parser.add_argument
    add_argument("suite", nargs="?", type=Path, default=SOURCE_DIRECTORY / "examples/bench.toml")
    add_argument("--program", action="append", metavar="PATTERN", help="select names; repeatable")
    add_argument("--single-run", action="store_true", help="submit all programs as one run")
    add_argument("--executor", choices=("auto", "replay"), default="auto", help="see heddle run")
    add_argument("--no-race-check", action="store_true", help="see heddle run")
    add_argument("--deadline", help="measure only this much of each run, such as 60s")
    add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="worker cores")
    add_argument("--cluster", action="store_true", help="run on a new `heddle cluster up` cluster")
    add_argument(
        "--heddle", type=Path, default=SOURCE_DIRECTORY / "build/bin/heddle", help="the executable"
    )
    add_argument(
        "--native-directory", default="native", help="native builds, relative to each program's"
    )
    add_argument("--native-runs", type=int, default=9, help="native runs per program")
    add_argument("--json", type=Path, metavar="FILE", help="write the figures and the reports")
    return parser.parse_args()


def format_toml_value(value: object) -> str:
    if isinstance(value, dict):
        return "{ " + ", ".join(format_toml_pairs(value)) + " }"
    return json.dumps(value, ensure_ascii=False)


def format_toml_pairs(table: Table) -> list[str]:
    return [f"{json.dumps(key)} = {format_toml_value(value)}" for key, value in table.items()]


def load_programs(suite_path: Path, patterns: list[str]) -> list[Table]:
    """Returns the selected [[program]] tables, independent of the suite file's location."""
    settings = tomllib.loads(suite_path.read_text(encoding="utf-8-sig"))
    programs = settings.pop("program", [])
    for run_key in ("deadline", "executor", "priority", "fail_fast"):
        settings.pop(run_key, None)
    selected_programs = []
    for program in programs:
        if any(fnmatch.fnmatchcase(program["name"], pattern) for pattern in patterns):
            directory = suite_path.resolve().parent / program.get("working_directory", ".")
            selected_programs.append(settings | program | {"working_directory": str(directory)})
    if not selected_programs:
        raise ValueError(f"{suite_path}: no program name matches {patterns}")
    return selected_programs


@contextlib.contextmanager
def start_target(arguments: argparse.Namespace, directory: Path) -> Iterator[list[str]]:
    """Yields the arguments of `heddle run` that select the embedded server or the cluster."""
    if not arguments.cluster:
        yield ["--data-dir", str(directory / "data"), "--jobs", str(arguments.jobs)]
        return
    command = [arguments.heddle, "cluster"]
    try:
        up_command = [*command, "up", directory, "--workers", str(arguments.jobs)]
        subprocess.run(up_command, stdout=sys.stderr, check=True)
        yield ["--cluster", str(directory / "cluster.toml")]
    finally:
        subprocess.run([*command, "down", directory], stdout=sys.stderr, check=False)


def measure_native_run(program: Table, native_directory: str, run_count: int) -> float:
    """Returns the median CPU seconds of the program's native build."""
    directory = Path(program["working_directory"])
    executable = directory / program["command"][0]
    native_executable = executable.parent / native_directory / executable.name
    command = [str(native_executable), *program["command"][1:]]
    return measure_median_cpu_seconds(command, directory, run_count)


class Benchmark:
    def __init__(self, arguments: argparse.Namespace, directory: Path, target: list[str]) -> None:
        self.arguments = arguments
        self.directory = directory
        self.target = target
        self.rows: list[Row] = []
        self.run_totals: list[Measurement] = []
        self.server_cpu_seconds = 0.0  # Of the coordinators and the storage nodes.
        self.failures: list[str] = []
        self.reports: list[Table] = []

    def measure_run(self, programs: list[Table]) -> None:
        """Submits `programs` as one run and records its figures."""
        native_directory, run_count = self.arguments.native_directory, self.arguments.native_runs
        native_seconds = {
            entry["name"]: measure_native_run(entry, native_directory, run_count)
            for entry in programs
        }
        start_cpu_seconds, start_server_seconds = self.read_cpu_seconds()
        start_time = time.monotonic()
        report = self.run_suite(programs)
        wall_seconds = time.monotonic() - start_time
        end_cpu_seconds, end_server_seconds = self.read_cpu_seconds()

        self.reports.append(report)
        measurements = {}
        for program in report["programs"]:
            self.check_program(program, stop_reason=report["stop_reason"])
            name = program["name"]
            measurements[name] = build_measurement(program, native_seconds[name])
        total = sum_measurements(list(measurements.values()))
        total.cpu_seconds = end_cpu_seconds - start_cpu_seconds
        total.wall_seconds = wall_seconds
        total.core_seconds = wall_seconds * self.arguments.jobs
        self.run_totals.append(total)
        self.server_cpu_seconds += end_server_seconds - start_server_seconds
        for name, measurement in measurements.items():
            self.rows.append((total if len(programs) == 1 else measurement).build_row(name))

    def read_cpu_seconds(self) -> tuple[float, float]:
        """Returns the CPU time of all processes, and of the coordinators and storage nodes."""
        snapshot = ProcessSnapshot()
        paths = [*self.directory.glob("coordinator-*/pid"), *self.directory.glob("storage-*/pid")]
        server_seconds = sum(snapshot.get_tree_cpu_seconds(int(path.read_text())) for path in paths)
        return snapshot.get_tree_cpu_seconds(os.getpid()), server_seconds

    def run_suite(self, programs: list[Table]) -> Table:
        arguments = self.arguments
        suite_path = self.directory / "suite.toml"
        tables = ("\n".join(["[[program]]", *format_toml_pairs(entry)]) for entry in programs)
        suite_path.write_text("\n\n".join(tables), encoding="utf-8")
        command = [arguments.heddle, "run", *self.target, "--format", "json"]
        command += ["--executor", arguments.executor]
        if arguments.no_race_check:
            command.append("--no-race-check")
        if arguments.deadline:
            command += ["--deadline", arguments.deadline]
        result = subprocess.run([*command, suite_path], stdout=subprocess.PIPE, check=False)
        if result.returncode not in REPORT_EXIT_CODES:
            result.check_returncode()
        report: Table = json.loads(result.stdout)
        return report

    def check_program(self, program: Table, stop_reason: str | None) -> None:
        if program["status"] != "complete" and stop_reason != "deadline":
            self.failures.append(f"{program['name']}: status is {program['status']}")
        for key in ("bugs", "divergences", "blocked"):
            if program[key]:
                self.failures.append(f"{program['name']}: {key}: {json.dumps(program[key][0])}")

    def print_results(self) -> None:
        arguments = self.arguments
        total = sum_measurements(self.run_totals)
        results: Table = {"programs": self.rows, "total": total.build_row("total")}
        print(format_table([*self.rows, results["total"]]))
        print(
            f"executor {arguments.executor}"
            f", race check {'off' if arguments.no_race_check else 'on'}"
            f", {arguments.jobs} worker cores, {'cluster' if arguments.cluster else 'embedded'}"
            f", deadline {arguments.deadline or 'none'}"
        )
        if arguments.cluster:
            results["server_cpu_fraction"] = self.server_cpu_seconds / total.cpu_seconds
            print(f"coordinators and storage: {results['server_cpu_fraction']:.2%} of the CPU time")
        for failure in self.failures:
            print(f"FAILED: {failure}")
        if arguments.json:
            results |= {"failures": self.failures, "reports": self.reports}
            arguments.json.write_text(json.dumps(results, indent=2))


def build_measurement(program: Table, native_run_seconds: float) -> Measurement:
    statistics = program["statistics"]
    count = program["schedule_count"]
    executed_count = count + statistics["repeated_count"] + statistics["ancestor_replay_count"]
    return Measurement(
        schedule_count=count,
        repeated_count=statistics["repeated_count"],
        ancestor_replay_count=statistics["ancestor_replay_count"],
        stored_bytes=statistics["stored_bytes"],
        native_seconds=count * native_run_seconds,
        cpu_seconds=statistics["cpu_seconds"],
        useful_seconds=statistics["busy_seconds"] * count / max(executed_count, 1),
    )


def main() -> int:
    arguments = parse_arguments()
    programs = load_programs(arguments.suite, arguments.program or ["*"])
    become_subreaper()
    with (
        tempfile.TemporaryDirectory(prefix="heddle-benchmark-") as directory,
        start_target(arguments, Path(directory)) as target,
    ):
        benchmark = Benchmark(arguments, Path(directory), target)
        for run_programs in [programs] if arguments.single_run else [[entry] for entry in programs]:
            benchmark.measure_run(run_programs)
    benchmark.print_results()
    return 1 if benchmark.failures else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (OSError, ValueError, subprocess.CalledProcessError) as error:
        print(f"benchmark.py: {error}", file=sys.stderr)
        sys.exit(2)
