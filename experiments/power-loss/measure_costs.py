#!/usr/bin/python3
"""Prints the CPU time per schedule of programs with and without faults, for one or more builds.

Each run has one job, bound 8 and a deadline, so that start-up costs little. Samples count as
schedules. The executions also include the ancestors that each pass runs again, whose share depends
on where the deadline falls. The programs without faults, and the builds, alternate in each round.
"""

import argparse
import itertools
import json
import os
import statistics
import subprocess
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from fnmatch import fnmatch
from pathlib import Path
from typing import Any

EXAMPLES = Path(__file__).resolve().parents[2] / "examples"
FAILED_CALLS = "write,sync,read,metadata"
IDLE_ACTIVITIES = {"off_cpu", "preparation", "waiting_for_work", "waiting_for_storage"}


def read_programs(suite_name: str) -> list[dict[str, Any]]:
    return list(tomllib.loads((EXAMPLES / suite_name).read_text())["program"])


def make_command(program: dict[str, Any]) -> list[str]:
    return ["--", str(EXAMPLES / program["command"][0]), *program["command"][1:]]


def list_cases(program_directory: Path) -> dict[str, tuple[list[str], list[str]]]:
    """Returns the lists of kinds and the other arguments of `heddle run`, by name."""
    kinds = [FAILED_CALLS, "crash", "power_loss"]
    options = ["--recovery-argument=recover", "--"]
    cases = {
        "leveldb": (kinds, [*options, f"{program_directory}/leveldb_writers", "sync"]),
        "sqlite": (kinds, [*options, f"{program_directory}/sqlite_writers", "DELETE", "EXTRA"]),
        "write_ahead_log": ([FAILED_CALLS], make_command(read_programs("storage.toml")[0])),
    }
    for program in read_programs("faults.toml"):
        model = program.get("file_system", "ordered")
        options = ["--recovery-argument=--recover", f"--file-system={model}"]
        cases[program["name"]] = ([",".join(program["faults"])], options + make_command(program))
    return cases


def measure_run(build: Path, arguments: list[str]) -> tuple[float, float, int]:
    """Returns the CPU microseconds per schedule and per execution, and the number of schedules."""
    with tempfile.TemporaryDirectory() as directory:
        command = [f"{build}/bin/heddle", "run", "--jobs=1", "--bound=8", "--format=json", "-q"]
        output = subprocess.run(
            [*command, f"--data-dir={directory}", *arguments],
            env=os.environ | {"LD_LIBRARY_PATH": str(build / "lib")},
            stdout=subprocess.PIPE,
            check=False,
        ).stdout
    report = json.loads(output)
    program = report["programs"][0]
    count = program["schedule_count"] + program["statistics"]["sample_count"]
    activities = report["statistics"]["timing"]["activities"]
    seconds = sum(row["core_seconds"] for row in activities if row["name"] not in IDLE_ACTIVITIES)
    execution_count = count + program["statistics"]["ancestor_replay_count"]
    return 1e6 * seconds / count, 1e6 * seconds / execution_count, count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program_directory", type=Path, help="has the two programs, built")
    parser.add_argument("builds", type=Path, nargs="+")
    parser.add_argument("--pattern", default="*")
    parser.add_argument("--deadline", default="6s")
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    for name, (kinds, arguments) in list_cases(options.program_directory.resolve()).items():
        if not fnmatch(name, options.pattern):
            continue
        variants = list(itertools.product(["none", *kinds], options.builds))
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            runs = [
                pool.submit(
                    measure_run,
                    build.resolve(),
                    [f"--faults={faults}", f"--deadline={options.deadline}", *arguments],
                )
                for faults, build in variants * options.rounds
            ]
        references: dict[Path, list[float]] = {}
        for index, (faults, build) in enumerate(variants):
            columns = list(
                zip(*(run.result() for run in runs[index :: len(variants)]), strict=True)
            )
            medians = [statistics.median(column) for column in columns]
            reference = references.setdefault(build, medians)
            print(
                f"{name} {faults} {build}: {', '.join(f'{cost:.0f}' for cost in columns[0])} us,",
                f"ratio {medians[0] / reference[0]:.2f},",
                f"per execution {medians[1] / reference[1]:.2f}, {medians[2]} schedules",
            )


if __name__ == "__main__":
    main()
