#!/usr/bin/env python3
"""Runs equal chains of schedules with each technique switched off in turn.

Apply switches.patch to the commit that journal/ablation.md names, build `predict_suite examples`,
and run this from the root of the repository, once per round. It prints the core-ms per schedule.
"""

import re
import subprocess
import sys
from pathlib import Path

LIBRARY = Path("build/lib/libheddle_runtime.so")
PROGRAMS = {
    "nightly": ["lease_table_1", "log_append_1", "mpmc_ring_1"],
    "replication": ["raft_log", "crdt_merge", "shard_rebalancing"],
    "libraries": ["async_logger", "concurrent_queue"],
}


def run_variant(technique: str, sample_directory: str) -> list[tuple[str, str]]:
    """Returns the cost and the record hash of each program."""
    marker = b"ablated technique: "
    LIBRARY.write_bytes(re.sub(marker + b".", marker + technique.encode(), LIBRARY.read_bytes()))
    processes = [
        subprocess.Popen(
            [
                "build/bin/predict_suite",
                f"examples/{suite}.toml",
                f"--program={name}",
                "--samples=4",
                "--jobs=4",
                "--windows=3",
                f"--sample-directory={sample_directory}/{name}",
            ],
            stdout=subprocess.PIPE,
            text=True,
        )
        for suite, names in PROGRAMS.items()
        for name in names
    ]
    rows = [process.communicate()[0].splitlines()[1].split() for process in processes]
    return [(row[2], row[-1]) for row in rows]


def main() -> None:
    sample_directory, techniques = sys.argv[1:]
    expected_hashes = None
    for technique in techniques:
        costs, hashes = zip(*run_variant(technique, sample_directory), strict=True)
        expected_hashes = expected_hashes or hashes
        print(technique, *costs, "equal" if hashes == expected_hashes else "DIFFERENT", flush=True)


if __name__ == "__main__":
    main()
