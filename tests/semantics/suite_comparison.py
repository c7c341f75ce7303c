"""Compares the executors on samples of suites whose trees are too large for a complete replay.

Usage, in tests/: python3 -m semantics.suite_comparison SEED SUITE...

Build `predict_suite` and the suites' programs first. It prints a hash of each program's records.
"""

import os
import subprocess
import sys
import tempfile

from support.paths import BINARY_DIRECTORY

SAMPLE_OPTIONS = ["--samples=1", "--windows=3", "--warm-up-windows=0", "--window-size=2"]
# HEDDLE_JOB_MEMORY_MIB of each run of `auto`. The second evicts every few schedules. With less,
# the replication tests would not fit into the cache, and so would be replayed.
JOB_MEMORY_SIZES_MIB = (1024, 400)


def read_rows(suite, options, job_memory_mib):
    """Returns the record hash and the counts of all and of replayed schedules, by program."""
    variables = {
        "HEDDLE_IGNORE_MEMOIZATION_COST": "1",
        "HEDDLE_JOB_MEMORY_MIB": str(job_memory_mib),
    }
    command = [BINARY_DIRECTORY / "predict_suite", suite, *SAMPLE_OPTIONS, *options]
    output = subprocess.check_output(command, env=os.environ | variables, text=True)
    rows = (line.split() for line in output.splitlines()[1:-2])
    return {name: (digest, int(count), int(replayed)) for name, *_, count, replayed, digest in rows}


def compare_suite(suite, seed):
    """Prints the counts and each program that differs. Returns whether none does."""
    is_equal = True
    with tempfile.TemporaryDirectory() as directory:
        options = [f"--seed={seed}", f"--sample-directory={directory}"]
        expected = read_rows(suite, [*options, "--replay"], JOB_MEMORY_SIZES_MIB[0])
        for job_memory_mib in JOB_MEMORY_SIZES_MIB:
            actual = read_rows(suite, options, job_memory_mib)
            for name in expected:
                if actual[name][0] != expected[name][0]:
                    print(f"FAILED: {suite}: {name} with {job_memory_mib} MiB")
                    is_equal = False
            _, counts, replayed_counts = zip(*actual.values(), strict=True)
            print(
                f"{suite} with {job_memory_mib} MiB: {len(counts)} programs, "
                f"{sum(counts)} schedules, {sum(replayed_counts)} fallbacks",
                flush=True,
            )
    return is_equal


def main():
    seed, *suites = sys.argv[1:]
    results = [compare_suite(suite, seed) for suite in suites]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
