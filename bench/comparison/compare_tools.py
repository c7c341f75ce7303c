#!/usr/bin/env python3
"""Times complete explorations of the same tests by Relacy and by builds of Heddle, in turn.

Needs Debian's package relacy-dev, and the targets `heddle` and `heddle-c++` of each build. Prints
the schedule count and the wall time of each command, with its start-up. For the times on one core,
the tests of one tool run at once, each on a CPU of its own. Relacy cannot use more than one.
"""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

SOURCE_PATH = Path(__file__).resolve().with_name("comparison_tests.cpp")
TEST_NAMES = (
    "tiny_counter",
    "counter",
    "stack",
    "ring",
    "stack_with_work",
    "log_with_work",
    "exchange_with_work",
)


class Exploration(NamedTuple):
    schedule_count: int
    wall_seconds: float


@dataclass
class Tool:
    name: str
    executable: Path
    bin_directory: Path | None = None  # None for Relacy.

    def compile_tests(self) -> None:
        # Relacy replaces operator delete, but not its sized overload.
        compiler: list[str | Path] = ["g++", "-DUSE_RELACY", "-fno-sized-deallocation"]
        if self.bin_directory:
            compiler = [self.bin_directory / "heddle-c++", "-pthread"]
        command = [*compiler, "-std=c++17", "-O2", SOURCE_PATH, "-o", self.executable]
        subprocess.run(command, check=True)

    def explore_test(self, test_name: str, bound: int, cpus: list[int]) -> Exploration:
        """Raises CalledProcessError unless the exploration is complete and finds no bug."""
        command: list[str | Path] = ["taskset", "-c", ",".join(map(str, cpus))]
        if self.bin_directory:
            data_directory = tempfile.mkdtemp(dir=self.executable.parent)
            command += [self.bin_directory / "heddle", "run", "--quiet", "--format=json"]
            command += [f"--data-dir={data_directory}", f"--jobs={len(cpus)}", f"--bound={bound}"]
            command.append("--")
        command += [self.executable, test_name, str(bound)]
        start_time = time.monotonic()
        output = subprocess.run(command, capture_output=True, check=True).stdout
        wall_seconds = time.monotonic() - start_time
        if self.bin_directory:
            return Exploration(json.loads(output)["programs"][0]["schedule_count"], wall_seconds)
        return Exploration(int(output), wall_seconds)


# The key has the test's name, the tool's name and the number of cores.
Results = dict[tuple[str, str, int], list[Exploration]]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_argument = parser.add_argument
    add_argument(
        "builds",
        nargs="*",
        metavar="NAME=BIN_DIRECTORY",
        default=[f"heddle={SOURCE_PATH.parents[2] / 'build/bin'}"],
    )
    add_argument("--test", action="append", choices=TEST_NAMES, help="repeatable; all by default")
    add_argument("--bound", type=int, default=2, help="preemptions per schedule")
    add_argument("--rounds", type=int, default=3)
    return parser.parse_args()


def measure_tool(tool: Tool, test_names: list[str], bound: int, results: Results) -> None:
    cpus = sorted(os.sched_getaffinity(0))
    # Adjacent CPUs may be hyperthreads of one core.
    spaced_cpus = cpus[:: max(1, len(cpus) // len(test_names))]

    def explore_on_cpu(cpu_index: int) -> None:
        for name in test_names[cpu_index :: len(spaced_cpus)]:
            results[name, tool.name, 1].append(
                tool.explore_test(name, bound, [spaced_cpus[cpu_index]])
            )

    with ThreadPoolExecutor(len(spaced_cpus)) as pool:
        list(pool.map(explore_on_cpu, range(len(spaced_cpus))))
    if tool.bin_directory and len(cpus) > 1:
        for name in test_names:
            results[name, tool.name, len(cpus)].append(tool.explore_test(name, bound, cpus))


def print_results(results: Results) -> None:
    print(f"{'test':20}{'tool':10} cores  schedules  median s  range")
    for (test_name, tool_name, core_count), explorations in sorted(results.items()):
        (schedule_count,) = {entry.schedule_count for entry in explorations}
        seconds = [entry.wall_seconds for entry in explorations]
        print(
            f"{test_name:20}{tool_name:10}{core_count:6}{schedule_count:11,}"
            f"{statistics.median(seconds):10.3f}  {min(seconds):.3f} to {max(seconds):.3f}"
        )


def main() -> None:
    arguments = parse_arguments()
    results: Results = defaultdict(list)
    with tempfile.TemporaryDirectory(prefix="heddle-comparison-") as directory:
        tools = [Tool("relacy", Path(directory) / "relacy")]
        for build in arguments.builds:
            name, bin_directory = build.split("=", 1)
            tools.append(Tool(name, Path(directory) / name, Path(bin_directory).resolve()))
        with ThreadPoolExecutor() as pool:
            list(pool.map(Tool.compile_tests, tools))
        for _ in range(arguments.rounds):
            for tool in tools:
                measure_tool(tool, arguments.test or list(TEST_NAMES), arguments.bound, results)
    print_results(results)


if __name__ == "__main__":
    main()
