#!/usr/bin/env python3
"""Times `status` and short runs on a loaded local cluster, before and after a storage outage.

Build the targets `heddle`, `heddle-cc` and `load_generator` first. The load is synthetic. All
storage nodes are killed, the workers fill their spools, and the nodes restart. The storage nodes
share --cpus CPUs, the coordinators and clients as many others, and the workers get the rest.
"""

import argparse
import contextlib
import os
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from synthetic_load import STORAGE_NODE_NAMES, WORKERS_PER_GENERATOR, LoadedCluster

SHORT_SUITE = 'max_switches = 2\n[[program]]\nname = "short"\ncommand = ["./model", "3", "4"]\n'


class Call(NamedTuple):
    start_time: float
    seconds: float
    error: str


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_argument = parser.add_argument
    add_argument("--workers", type=int, default=200, help="workers, each with its own connections")
    add_argument("--rate", type=int, default=300_000, help="offered records/s in total")
    add_argument("--outage-seconds", type=float, default=30, help="time without storage")
    add_argument("--phase-seconds", type=float, default=40, help="time before and after it")
    add_argument("--cpus", type=int, default=3, help="CPUs of the three storage nodes")
    add_argument("--bin-directory", type=Path, default=Path(__file__).parent.parent / "build/bin")
    parser.set_defaults(programs=20, threads=40, operations=4, max_switches=2, deadline=None)
    return parser.parse_args()


def repeat_command(command: list[str | Path], is_stopped: threading.Event) -> list[Call]:
    calls = []
    while not is_stopped.wait(0.3):
        start_time = time.time()
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        error = result.stderr.strip() if result.returncode == 4 else ""
        calls.append(Call(start_time, time.time() - start_time, error))
    return calls


def run_on_cpus(cpus: list[int], action: Callable[[], object]) -> None:
    """The processes that `action` starts keep the affinity."""
    previous_cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cpus)
    action()
    os.sched_setaffinity(0, previous_cpus)


def restart_storage(cluster: LoadedCluster, cpus: list[int], stack: contextlib.ExitStack) -> None:
    def start_nodes() -> None:
        for name in STORAGE_NODE_NAMES:
            command = [str(cluster.bin_directory / "heddle"), "node", "--name", name]
            log = stack.enter_context((cluster.directory / name / "log").open("a"))
            process = subprocess.Popen([*command, "--cluster", cluster.cluster_file], stderr=log)
            stack.callback(stack.enter_context(process).kill)

    run_on_cpus(cpus, start_nodes)


def kill_storage(cluster: LoadedCluster, outage_seconds: float) -> None:
    for name in STORAGE_NODE_NAMES:
        cluster.kill_node(name)
    time.sleep(outage_seconds)


def print_calls(cluster: LoadedCluster, label: str, calls: list[Call]) -> None:
    for name, start_time, end_time in cluster.phases:
        selected = [call for call in calls if start_time <= call.start_time < end_time]
        seconds = sorted(call.seconds for call in selected) or [0]
        errors = [call.error for call in selected if call.error]
        print(f"{label} {name}: {len(selected)} calls, {len(errors)} failed", end=", ")
        print(
            f"median {seconds[len(seconds) // 2]:.2f} s, maximum {seconds[-1]:.2f} s", *errors[:1]
        )


def main() -> None:
    options = parse_arguments()
    cpus = sorted(os.sched_getaffinity(0))
    storage_cpus, worker_cpus = cpus[: options.cpus], cpus[2 * options.cpus :]
    os.sched_setaffinity(0, cpus[options.cpus : 2 * options.cpus])
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="heddle-load-")))
        cluster = LoadedCluster(options.bin_directory.resolve(), directory)
        stack.callback(cluster.run_heddle, "cluster", "down", directory, check=False)
        cluster.start_nodes()
        kill_storage(cluster, 0.5)
        restart_storage(cluster, storage_cpus, stack)

        def start_workers() -> None:
            schedule_time_us = 1_000_000 * options.workers // options.rate
            for index in range(0, options.workers, WORKERS_PER_GENERATOR):
                count = min(WORKERS_PER_GENERATOR, options.workers - index)
                generator = cluster.run_generator(f"load-{index}", count, schedule_time_us, 0)
                stack.enter_context(generator)

        run_on_cpus(worker_cpus, start_workers)
        cluster.submit_run(options)
        (directory / "short.toml").write_text(SHORT_SUITE)
        time.sleep(5)

        is_stopped = threading.Event()
        executor = stack.enter_context(ThreadPoolExecutor())
        stack.callback(is_stopped.set)
        heddle, target = cluster.bin_directory / "heddle", f"--cluster={cluster.cluster_file}"
        commands: dict[str, list[str | Path]] = {
            "status": [heddle, "status", target, cluster.run_id],
            "short run": [heddle, "run", target, "--quiet", directory / "short.toml"],
        }
        futures = {
            label: executor.submit(repeat_command, command, is_stopped)
            for label, command in commands.items()
        }
        with cluster.measure_phase("before the outage"):
            time.sleep(options.phase_seconds / 2)
        is_stopped.set()
        calls = {label: future.result() for label, future in futures.items()}

        kill_storage(cluster, options.outage_seconds)
        restart_storage(cluster, storage_cpus, stack)
        is_stopped.clear()
        with cluster.measure_phase("after the restart"):
            futures = {
                label: executor.submit(repeat_command, command, is_stopped)
                for label, command in commands.items()
            }
            time.sleep(options.phase_seconds)
        is_stopped.set()
        for label, future in futures.items():
            print_calls(cluster, label, calls[label] + future.result())
        restart_time = cluster.phases[-1][1]
        record_counts = [0] * (int(options.phase_seconds) // 5)
        for entry in cluster.read_acknowledgements():
            index = int((entry.unix_time_ms / 1e3 - restart_time) // 5)
            if 0 <= index < len(record_counts):
                record_counts[index] += entry.record_count
        print("records/s in each 5 s after the restart:", [count // 5 for count in record_counts])


if __name__ == "__main__":
    main()
