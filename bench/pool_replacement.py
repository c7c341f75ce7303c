#!/usr/bin/env python3
"""Measures what it costs to lose a third of a pool's workers, and to start as many new ones.

Two local clusters run SUITE at the same time, each on half of the CPUs. In one, a third of the
workers get SIGKILL, and new ones start later with empty directories. Exits with code 1 if the
counts of the two runs differ, or if one is incomplete.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from synthetic_load import LoadedCluster, Report, count_schedules


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_argument = parser.add_argument
    add_argument("suite", type=Path, metavar="SUITE")
    add_argument("--workers", type=int, default=12, help="of each cluster, with one core each")
    add_argument("--loss-seconds", type=float, default=10, help="when the workers are killed")
    add_argument("--outage-seconds", type=float, default=5, help="until the new ones start")
    add_argument("--bin-directory", type=Path, default=Path(__file__).parent.parent / "build/bin")
    return parser.parse_args()


def run_suite(options: argparse.Namespace, cpus: list[int], lost_count: int) -> Report:
    os.sched_setaffinity(0, cpus)  # Of this thread, and of the processes that it starts.
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="heddle-pool-")))
        cluster = LoadedCluster(options.bin_directory.resolve(), directory)
        stack.callback(cluster.run_heddle, "cluster", "down", directory, check=False)
        cluster.start_nodes()
        cluster.run_heddle("cluster", "init", directory, "--pool", "spot")

        def start_worker(index: int) -> subprocess.Popen[bytes]:
            command = [str(cluster.bin_directory / "heddle"), "node", "--pool=spot", "--jobs=1"]
            command += [f"--cluster={directory}/pools/spot/cluster.toml"]
            command += [f"--directory={directory}/worker{index}"]
            process = stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
            stack.callback(process.kill)
            return process

        workers = [start_worker(index) for index in range(options.workers)]
        time.sleep(2)
        target = f"--cluster={cluster.cluster_file}"
        run_id = cluster.run_heddle("run", target, "--detach", options.suite).strip()
        time.sleep(options.loss_seconds)
        for process in workers[:lost_count]:
            process.kill()
        time.sleep(options.outage_seconds)
        for index in range(lost_count):
            start_worker(options.workers + index)
        output = cluster.run_heddle("wait", target, "--quiet", "--format=json", run_id, check=False)
    report: Report = json.loads(output)
    return report


def main() -> int:
    options = parse_arguments()
    cpus = sorted(os.sched_getaffinity(0))
    lost_count = options.workers // 3
    with ThreadPoolExecutor() as executor:
        futures = [
            executor.submit(run_suite, options, cpus[: len(cpus) // 2], 0),
            executor.submit(run_suite, options, cpus[len(cpus) // 2 :], lost_count),
        ]
    reports = [future.result() for future in futures]
    undisturbed, disturbed = (report["statistics"]["wall_seconds"] for report in reports)
    explained = undisturbed + options.outage_seconds * lost_count / options.workers
    counts = [count_schedules(report) for report in reports]
    print(f"{counts} schedules; undisturbed {undisturbed:.1f} s, disturbed {disturbed:.1f} s")
    print(f"{disturbed / explained - 1:+.1%} beyond the {explained:.1f} s that lost cores explain")
    are_complete = all(report["status"] == "complete" for report in reports)
    return 0 if are_complete and counts[0] == counts[1] else 1


if __name__ == "__main__":
    sys.exit(main())
