#!/usr/bin/env python3
"""Times how long the default options and the best --max-switches take to find a shallow bug."""

import argparse
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from benchmark import SOURCE_DIRECTORY

SOURCE_PATH = SOURCE_DIRECTORY / "tests/programs/fixtures/interrupted_reads.c"


def measure_seconds(command: list[str], repeat_count: int) -> float:
    """Returns the median wall time of `command`, which must find a bug."""
    durations = []
    for _ in range(repeat_count):
        with tempfile.TemporaryDirectory() as directory:
            start_time = time.monotonic()
            result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
            durations.append(time.monotonic() - start_time)
        if result.returncode != 1:
            sys.exit(f"{' '.join(command)} exited with {result.returncode}:\n{result.stderr}")
    return statistics.median(durations)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=3, help="runs per measurement")
    parser.add_argument("--binaries", type=Path, default=SOURCE_DIRECTORY / "build/bin")
    arguments = parser.parse_args()
    binary_directory = arguments.binaries.resolve()
    run_command = [str(binary_directory / "heddle"), "run", "--fail-fast", "--deadline=5m"]
    is_within_limit = True
    with tempfile.TemporaryDirectory() as directory:
        program = f"{directory}/interrupted_reads"
        compiler = binary_directory / "heddle-cc"
        subprocess.run([compiler, "-O2", "-pthread", SOURCE_PATH, "-o", program], check=True)
        print("threads switches  default s  limited s")
        for thread_count in (8, 16, 40):
            for switch_count in (1, 2):
                target = ["--", program, str(thread_count), str(switch_count)]
                default_seconds = measure_seconds([*run_command, *target], arguments.repeats)
                limited_command = [*run_command, f"--max-switches={switch_count}", *target]
                limited_seconds = measure_seconds(limited_command, arguments.repeats)
                is_within_limit &= default_seconds <= 2 * limited_seconds + 2
                print(
                    f"{thread_count:7}{switch_count:9}{default_seconds:11.2f}{limited_seconds:11.2f}",
                    flush=True,
                )
    return 0 if is_within_limit else 1


if __name__ == "__main__":
    sys.exit(main())
