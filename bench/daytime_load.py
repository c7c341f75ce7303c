#!/usr/bin/env python3
"""Submits short runs to a running cluster as a team would, and measures how long each one takes.

Submissions are a Poisson process, and person N submits 1/N as often as person 1. A submission does
not wait for earlier runs. The arguments after `--` are those of `heddle run`:

    daytime_load.py --cluster cluster.toml --runs 300 -- suite.toml
    daytime_load.py --cluster cluster.toml -- --max-switches 2 -- ./queue_test --threads 4

Exits with code 1 if a command fails, or if a report is incomplete, has a bug or differs from the
others.
"""

import argparse
import contextlib
import dataclasses
import json
import math
import random
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

SOURCE_DIRECTORY = Path(__file__).resolve().parent.parent

Table = dict[str, Any]  # Parsed JSON.


@dataclasses.dataclass
class RunMeasurement:
    run_id: str
    person_number: int
    start_unix_seconds: float
    submission_seconds: float
    wait_seconds: float  # From the start of the submission to the report.
    schedule_count: int
    core_seconds: float


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_argument = parser.add_argument
    add_argument("--cluster", required=True, metavar="FILE", help="the cluster.toml of a cluster")
    add_argument("--runs", type=int, default=300, help="the number of runs")
    add_argument("--runs-per-minute", type=float, default=30, help="the mean rate of all people")
    add_argument("--people", type=int, default=20, help="the number of people")
    add_argument("--seed", type=int, default=0, help="selects the people and the start times")
    add_argument("--status-interval-seconds", type=float, default=1, help="per polled run")
    add_argument("--long-run", metavar="RUN_ID", help="poll the status of this run too")
    add_argument("--timeout-seconds", type=float, default=120, help="per command")
    add_argument(
        "--heddle", type=Path, default=SOURCE_DIRECTORY / "build/bin/heddle", help="the executable"
    )
    add_argument("--json", type=Path, metavar="FILE", help="write all measurements")
    add_argument("run_arguments", nargs="+", help="the suite or program, as for `heddle run`")
    arguments = parser.parse_args()
    for name in ("runs", "runs_per_minute", "people", "status_interval_seconds"):
        if getattr(arguments, name) <= 0:
            parser.error(f"--{name.replace('_', '-')} must be positive")
    return arguments


def remove_varying_fields(report: Table) -> Table:
    """Returns the part of `report` that is equal in all complete runs of one suite."""
    programs = [program | {"statistics": None} for program in report["programs"]]
    return report | {"run_id": None, "statistics": None, "programs": programs}


def format_percentiles(name: str, values: list[float]) -> str:
    if not values:
        return f"{name}: no samples"
    values = sorted(values)
    percentiles = (
        f"p{percent} {values[math.ceil(len(values) * percent / 100) - 1]:.2f}"
        for percent in (50, 90, 99)
    )
    return f"{name}: {', '.join(percentiles)}, max {values[-1]:.2f} ({len(values)} samples)"


class DaytimeLoad:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.lock = threading.Lock()
        self.runs: list[RunMeasurement] = []
        self.status_seconds: list[float] = []
        self.long_run_status_seconds: list[float] = []
        self.failures: list[str] = []
        self.first_report: Table | None = None

    def record_failure(self, message: str) -> None:
        with self.lock:
            self.failures.append(message)
            print(f"FAILED at {time.time():.1f}: {message}", flush=True)

    def run_heddle(self, subcommand: str, *command_arguments: str) -> str | None:
        """Returns the standard output, or records a failure and returns None."""
        command = [self.arguments.heddle, subcommand, "--cluster", self.arguments.cluster]
        try:
            return subprocess.run(
                [*command, *command_arguments],
                capture_output=True,
                text=True,
                timeout=self.arguments.timeout_seconds,
                check=True,
            ).stdout
        except (subprocess.CalledProcessError, subprocess.TimeoutExpired) as error:
            self.record_failure(f"{error} {str(error.stderr)[-500:]}")
            return None

    def poll_status(self, run_id: str, latencies: list[float], stop_event: threading.Event) -> None:
        while not stop_event.wait(self.arguments.status_interval_seconds):
            start_time = time.monotonic()
            self.run_heddle("status", run_id)
            latencies.append(time.monotonic() - start_time)

    @contextlib.contextmanager
    def poll_in_background(self, run_id: str, latencies: list[float]) -> Iterator[None]:
        stop_event = threading.Event()
        thread = threading.Thread(target=self.poll_status, args=(run_id, latencies, stop_event))
        thread.start()
        try:
            yield
        finally:
            stop_event.set()
            thread.join()

    def measure_run(self, person_number: int) -> None:
        start_unix_seconds, start_time = time.time(), time.monotonic()
        output = self.run_heddle("run", "--detach", *self.arguments.run_arguments)
        if output is None:
            return
        run_id = output.strip()
        submission_seconds = time.monotonic() - start_time
        with self.poll_in_background(run_id, self.status_seconds):
            output = self.run_heddle("wait", "--format", "json", run_id)
            wait_seconds = time.monotonic() - start_time
        if output is None:
            return
        report = json.loads(output)
        run = RunMeasurement(
            run_id,
            person_number,
            start_unix_seconds,
            submission_seconds,
            wait_seconds,
            sum(program["schedule_count"] for program in report["programs"]),
            sum(program["statistics"]["busy_seconds"] for program in report["programs"]),
        )
        with self.lock:
            self.runs.append(run)
            expected = self.first_report = self.first_report or report
            print(
                f"{run_id} person {person_number:2} start {start_unix_seconds:.1f}"
                f" wait {wait_seconds:5.2f} s, {run.schedule_count} schedules"
                f", {run.core_seconds:.1f} core-seconds",
                flush=True,
            )
        if report["status"] != "complete":
            self.record_failure(f"the status of {run_id} is {report['status']}")
        if remove_varying_fields(report) != remove_varying_fields(expected):
            self.record_failure(f"the reports of {run_id} and {expected['run_id']} differ")

    def submit_runs(self) -> None:
        arguments = self.arguments
        generator = random.Random(arguments.seed)
        people = range(1, arguments.people + 1)
        weights = [1 / number for number in people]
        with ThreadPoolExecutor(arguments.runs) as pool:
            futures = []
            for person_number in generator.choices(people, weights, k=arguments.runs):
                time.sleep(generator.expovariate(arguments.runs_per_minute / 60))
                futures.append(pool.submit(self.measure_run, person_number))
        for future in futures:
            future.result()

    def print_results(self) -> None:
        print(format_percentiles("wait s", [run.wait_seconds for run in self.runs]))
        print(format_percentiles("submission s", [run.submission_seconds for run in self.runs]))
        print(format_percentiles("status s", self.status_seconds))
        if self.arguments.long_run:
            print(format_percentiles("status of the long run s", self.long_run_status_seconds))
        print(
            f"{len(self.runs)} of {self.arguments.runs} runs have a report"
            f", {sum(run.core_seconds for run in self.runs):.1f} core-seconds in all"
            f", {len(self.failures)} failures"
        )
        if self.arguments.json:
            results = {
                "runs": [dataclasses.asdict(run) for run in self.runs],
                "status_seconds": self.status_seconds,
                "long_run_status_seconds": self.long_run_status_seconds,
                "failures": self.failures,
            }
            self.arguments.json.write_text(json.dumps(results, indent=2))


def main() -> int:
    arguments = parse_arguments()
    load = DaytimeLoad(arguments)
    if load.run_heddle("list") is None:  # An unusable cluster fails before the first submission.
        return 1
    with contextlib.ExitStack() as stack:
        if arguments.long_run:
            stack.enter_context(
                load.poll_in_background(arguments.long_run, load.long_run_status_seconds)
            )
        load.submit_runs()
    load.print_results()
    return 1 if load.failures else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except OSError as error:
        print(f"daytime_load.py: {error}", file=sys.stderr)
        sys.exit(2)
