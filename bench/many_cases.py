#!/usr/bin/env python3
"""Measures suites of many small programs and runs with many bugs. Each scenario checks a target.

Build the targets `heddle`, `heddle-c++`, `heddle-cc` and `load_generator` first. Exits with code 1
if the scenario misses its target.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

Report = dict[str, Any]

GTEST_SOURCE = """#include <gtest/gtest.h>
#include <atomic>
#include <thread>
class Counter : public testing::TestWithParam<int> {};
TEST_P(Counter, Increments) {
  std::atomic<int> count{GetParam()};
  std::thread thread([&] { count++; });
  count++;
  thread.join();
  EXPECT_EQ(count, GetParam() + 2);
}
INSTANTIATE_TEST_SUITE_P(All, Counter, testing::Range(FIRST_CASE, FIRST_CASE + CASE_COUNT));
"""

# Its arguments are the number of threads and that of each thread's increments.
COUNTER_SOURCE = """#include <pthread.h>
#include <stdlib.h>
_Atomic int count;
int increment_count;
void* increment(void* unused) {
  for (int index = 0; index < increment_count; ++index) ++count;
  return unused;
}
int main(int argument_count, char** arguments) {
  pthread_t threads[16];
  const int thread_count = atoi(arguments[1]);
  increment_count = atoi(arguments[2]);
  for (int i = 0; i < thread_count; ++i) pthread_create(&threads[i], 0, increment, 0);
  for (int i = 0; i < thread_count; ++i) pthread_join(threads[i], 0);
}
"""

# Its argument is the number of distinct assertions that can fail.
BUGS_SOURCE = """#include <assert.h>
#include <pthread.h>
#include <stdlib.h>
_Atomic unsigned count;
unsigned sums[5];
void* record_order(void* index) {
  unsigned sum = 0;
  for (int step = 0; step < 6; ++step) sum = sum * 31 + count++;
  sums[(long)index] = sum;
  return 0;
}
int main(int argument_count, char** arguments) {
  pthread_t threads[5];
  for (long i = 0; i < 5; ++i) pthread_create(&threads[i], 0, record_order, (void*)i);
  for (int i = 0; i < 5; ++i) pthread_join(threads[i], 0);
  unsigned hash = 0;
  for (int i = 0; i < 5; ++i) hash = (hash ^ sums[i]) * 2654435761u, hash ^= hash >> 15;
  hash %= atoi(arguments[1]);
  switch (hash) {
CASES
  }
}
"""


def read_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def format_program(name: str, command: list[str]) -> str:
    return f'[[program]]\nname = "{name}"\ncommand = {json.dumps(command)}\n'


def count_complete_programs(report: Report) -> int:
    return sum(program["status"] == "complete" for program in report["programs"])


class Workspace:
    """A temporary directory with programs, and a local data directory or cluster."""

    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        self.arguments = arguments
        self.directory = directory
        self.heddle = str(arguments.bin_directory / "heddle")
        self.target = ["--data-dir", "data", "--jobs", str(arguments.jobs)]

    def compile_program(self, name: str, source: str, *flags: str) -> None:
        is_cpp = "gtest" in source
        path = self.directory / (name + (".cpp" if is_cpp else ".c"))
        path.write_text(source)
        compiler = self.arguments.bin_directory / ("heddle-c++" if is_cpp else "heddle-cc")
        command = [str(compiler), "-O1", path.name, *flags, "-pthread", "-o", name]
        subprocess.run(command, cwd=self.directory, check=True)

    def write_gtest_suite(self, case_count: int, binary_count: int) -> None:
        cases_per_binary = case_count // binary_count

        def compile_binary(index: int) -> str:
            first_case = index * cases_per_binary
            macros = [f"-DFIRST_CASE={first_case}", f"-DCASE_COUNT={cases_per_binary}"]
            self.compile_program(f"cases_{index}", GTEST_SOURCE, *macros, "-lgtest", "-lgtest_main")
            return format_program(f"cases_{index}", [f"./cases_{index}"]) + "gtest = true\n"

        with ThreadPoolExecutor(self.arguments.jobs) as pool:
            suite = "".join(pool.map(compile_binary, range(binary_count)))
        (self.directory / "suite.toml").write_text(suite)

    def write_counter_suite(self, sizes: list[tuple[int, int]], settings: str = "") -> None:
        """`sizes` has the thread count and the increment count of each program."""
        self.compile_program("counter", COUNTER_SOURCE)
        programs = [
            format_program(f"counter_{index}", ["./counter", str(threads), str(count)])
            for index, (threads, count) in enumerate(sizes)
        ]
        (self.directory / "suite.toml").write_text(settings + "\n" + "".join(programs))

    @contextlib.contextmanager
    def use_cluster(self, worker_count: int) -> Iterator[Path]:
        local_target = self.target
        with tempfile.TemporaryDirectory(dir=self.directory) as directory:
            command = [self.heddle, "cluster", "up", directory, "--workers", str(worker_count)]
            subprocess.run(command, check=True, capture_output=True)
            self.target = ["--cluster", f"{directory}/cluster.toml"]
            try:
                yield Path(directory)
            finally:
                self.target = local_target
                subprocess.run([self.heddle, "cluster", "down", directory], capture_output=True)

    def run_heddle(self, *arguments: str) -> tuple[float, Report]:
        """Returns the wall time of `heddle run` in seconds, and its report."""
        start_time = time.monotonic()
        command = [self.heddle, "run", *self.target, "--format=json", *arguments]
        result = subprocess.run(command, cwd=self.directory, capture_output=True, text=True)
        if result.returncode not in (0, 1, 3):
            sys.exit(result.stderr)
        return time.monotonic() - start_time, json.loads(result.stdout)


def measure_trivial_cases(workspace: Workspace) -> bool:
    """Trivial GoogleTest cases take at most 96 ms of a core each, locally and on a cluster."""
    case_count, job_count = workspace.arguments.cases, workspace.arguments.jobs
    workspace.write_gtest_suite(case_count, max(1, case_count // 1000))
    is_met = True
    for name in ("one machine", "cluster"):
        with workspace.use_cluster(job_count) if name == "cluster" else contextlib.nullcontext():
            seconds, report = workspace.run_heddle("suite.toml")
        core_ms = 1000 * seconds * job_count / case_count
        print(
            f"{name}: {count_complete_programs(report)} cases complete in {seconds:.1f} s, "
            f"{report['statistics']['wall_seconds']:.1f} s of them after the submission; "
            f"{core_ms:.1f} ms of a core per case"
        )
        is_met &= report["status"] == "complete" and core_ms <= 96
    return is_met


def measure_leader_time(workspace: Workspace) -> bool:
    """With synthetic workers, the leader's time per program is at most 1.5 times that at 250."""
    costs_ms = []
    for program_count in (250, workspace.arguments.cases):
        workspace.write_counter_suite([(2, 1)] * program_count, "max_switches = 2")
        with workspace.use_cluster(0) as directory:
            generator_path = workspace.arguments.bin_directory / "load_generator"
            command = [generator_path, directory / "cluster.toml", "load", "10", "500", "0"]
            with subprocess.Popen(
                command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
            ) as generator:
                try:
                    leader_id = int((directory / "coordinator-0/pid").read_text())
                    start_seconds = read_cpu_seconds(leader_id)
                    seconds, report = workspace.run_heddle("suite.toml")
                    leader_seconds = read_cpu_seconds(leader_id) - start_seconds
                finally:
                    generator.kill()
        costs_ms.append(1000 * leader_seconds / program_count)
        print(
            f"{program_count} programs: {report['status']} in {seconds:.1f} s, "
            f"{report['statistics']['wall_seconds']:.1f} s of them after the submission; "
            f"the leader took {costs_ms[-1]:.2f} ms per program"
        )
    return bool(costs_ms[1] <= 1.5 * costs_ms[0])


def measure_equal_deadline(workspace: Workspace) -> bool:
    """With 70% of the time that equal GoogleTest cases need, half of them complete."""
    case_count = workspace.arguments.cases
    workspace.write_gtest_suite(case_count, 1)
    seconds = workspace.run_heddle("suite.toml")[1]["statistics"]["wall_seconds"]
    _, report = workspace.run_heddle("--deadline", f"{int(700 * seconds)}ms", "suite.toml")
    complete_count = count_complete_programs(report)
    print(f"{complete_count} of {case_count} cases complete in 70% of {seconds:.1f} s")
    return bool(complete_count >= case_count / 2)


def measure_unequal_deadline(workspace: Workspace) -> bool:
    """With a third of the time of 300 unequal programs, 80% of those that could fit complete."""
    sizes = [
        (2 + index % 3, round(800 ** (index * 37 % 300 / 299) ** 2 / 4 ** (index % 3)) + 1)
        for index in range(300)
    ]
    workspace.write_counter_suite(sizes)
    _, report = workspace.run_heddle("suite.toml")
    costs = sorted(program["statistics"]["busy_seconds"] for program in report["programs"])
    deadline_seconds = report["statistics"]["wall_seconds"] / 3
    best_count = sum(sum(costs[: index + 1]) <= sum(costs) / 3 for index in range(len(costs)))
    _, report = workspace.run_heddle(
        "--deadline", f"{int(1000 * deadline_seconds)}ms", "suite.toml"
    )
    complete_count = count_complete_programs(report)
    shallow_count = sum(
        program["status"] != "complete" and not program["completed_switches"]
        for program in report["programs"]
    )
    print(
        f"costs from {costs[0]:.4f} to {costs[-1]:.1f} s, {sum(costs):.0f} s in total; "
        f"{complete_count} programs complete in {deadline_seconds:.1f} s, {best_count} in the best "
        f"order; {shallow_count} have not covered one switch"
    )
    return bool(complete_count >= 0.8 * best_count and shallow_count == 0)


def measure_distinct_bugs(workspace: Workspace) -> bool:
    """A program with 5,000 distinct bugs is at most 10 times as slow as with one."""
    cases = "".join(f"case {index}: assert(hash != {index}); break;\n" for index in range(5000))
    workspace.compile_program("bugs", BUGS_SOURCE.replace("CASES", cases))
    rates = []
    with workspace.use_cluster(workspace.arguments.jobs):
        for bug_count in ("1", "5000"):
            seconds, report = workspace.run_heddle("--deadline", "20s", "--", "./bugs", bug_count)
            (program,) = report["programs"]
            rates.append(program["schedule_count"] / seconds)
            print(
                f"{len(program['bugs'])} bugs: {rates[-1]:,.0f} schedules/s, "
                f"{program['statistics']['chunk_count']} chunks"
            )
    return bool(10 * rates[1] >= rates[0])


SCENARIOS: dict[str, Callable[[Workspace], bool]] = {
    "trivial-cases": measure_trivial_cases,
    "leader-time": measure_leader_time,
    "equal-deadline": measure_equal_deadline,
    "unequal-deadline": measure_unequal_deadline,
    "distinct-bugs": measure_distinct_bugs,
}


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="\n".join(f"{name}: {measure.__doc__}" for name, measure in SCENARIOS.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--cases", type=int, default=20_000, help="for the first three scenarios")
    parser.add_argument(
        "--jobs", type=int, default=len(os.sched_getaffinity(0)), help="worker cores"
    )
    default_directory = Path(__file__).resolve().parent.parent / "build/bin"
    parser.add_argument("--bin-directory", type=Path, default=default_directory)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        return 0 if SCENARIOS[arguments.scenario](Workspace(arguments, Path(directory))) else 1


if __name__ == "__main__":
    sys.exit(main())
