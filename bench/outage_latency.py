#!/usr/bin/env python3
"""Times `status` and short runs on a loaded local cluster, during several faults.

Build the targets `heddle`, `heddle-cc` and `load_generator` first. The load is synthetic. The
storage nodes share --cpus CPUs, the coordinators and clients as many others, and the workers get
the rest. Before `storage-restart`, all storage nodes are down and the workers fill their spools.
"""

import argparse
import contextlib
import os
import re
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from synthetic_load import (
    COORDINATOR_NAMES,
    STORAGE_NODE_NAMES,
    WORKERS_PER_GENERATOR,
    LoadedCluster,
)

SHORT_SUITE = 'max_switches = 2\n[[program]]\nname = "short"\ncommand = ["./model", "3", "4"]\n'
FAULT_NAMES = ("none", "storage-restart", "node-restart", "worker-restart", "slow-coordinator")
STATUS_CLIENT_COUNT = 3


class Call(NamedTuple):
    seconds: float
    error: str


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_argument = parser.add_argument
    add_argument("faults", nargs="*", default=FAULT_NAMES, help="the phases, in this order")
    add_argument("--workers", type=int, default=200, help="workers, each with its own connections")
    add_argument("--rate", type=int, default=300_000, help="offered records/s in total")
    add_argument("--outage-seconds", type=float, default=30, help="time without storage")
    add_argument("--phase-seconds", type=float, default=30, help="time of each phase")
    add_argument("--cpus", type=int, default=3, help="CPUs of the three storage nodes")
    add_argument("--log-directory", type=Path, help="receives a copy of each node's log")
    add_argument("--bin-directory", type=Path, default=Path(__file__).parent.parent / "build/bin")
    parser.set_defaults(programs=20, threads=40, operations=4, max_switches=2, deadline=None)
    options = parser.parse_args()
    if not set(options.faults) <= set(FAULT_NAMES):
        parser.error(f"the faults are {', '.join(FAULT_NAMES)}")
    return options


def repeat_command(command: list[str | Path], is_stopped: threading.Event) -> list[Call]:
    calls = []
    while not is_stopped.wait(0.3):
        start_time = time.time()
        result = subprocess.run(
            command, capture_output=True, text=True, check=False, start_new_session=True
        )
        error = result.stderr.strip() if result.returncode == 4 else ""
        calls.append(Call(time.time() - start_time, error))
    return calls


def print_calls(label: str, calls: list[Call]) -> None:
    seconds = sorted(call.seconds for call in calls)
    errors = [call.error[:200] for call in calls if call.error]
    print(f"  {label}: {len(calls)} calls, {len(errors)} failed", end=", ")
    print(f"median {seconds[len(seconds) // 2]:.2f} s, maximum {seconds[-1]:.2f} s", *errors[:1])


@contextlib.contextmanager
def use_cpus(cpus: list[int]) -> Iterator[None]:
    """The processes that start meanwhile keep the affinity."""
    previous_cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cpus)
    yield
    os.sched_setaffinity(0, previous_cpus)


class OutageBenchmark:
    def __init__(self, options: argparse.Namespace, stack: contextlib.ExitStack) -> None:
        self.options = options
        self.stack = stack
        cpus = sorted(os.sched_getaffinity(0))
        self.storage_cpus, self.worker_cpus = cpus[: options.cpus], cpus[2 * options.cpus :]
        os.sched_setaffinity(0, cpus[options.cpus : 2 * options.cpus])
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="heddle-load-")))
        self.cluster = LoadedCluster(options.bin_directory.resolve(), directory)
        stack.callback(self.cluster.run_heddle, "cluster", "down", directory, check=False)
        self.generators = stack.enter_context(contextlib.ExitStack())
        self.cluster.start_nodes()
        self.restart_storage(STORAGE_NODE_NAMES, 0.5)
        self.restart_workers()
        self.cluster.submit_run(options)
        (directory / "short.toml").write_text(SHORT_SUITE)

    def restart_storage(self, names: tuple[str, ...], outage_seconds: float) -> None:
        """In one session, the kernel would give all nodes the CPU share of one process."""
        for name in names:
            self.cluster.kill_node(name)
        time.sleep(outage_seconds)
        for name in names:
            command = [str(self.cluster.bin_directory / "heddle"), "node", "--name", name]
            command += ["--cluster", self.cluster.cluster_file]
            with (self.cluster.directory / name / "log").open("a") as log:
                with use_cpus(self.storage_cpus):
                    process = subprocess.Popen(command, stderr=log, start_new_session=True)
                self.stack.callback(self.stack.enter_context(process).kill)

    def restart_workers(self) -> None:
        self.generators.close()
        worker_count = self.options.workers
        schedule_time_us = 1_000_000 * worker_count // self.options.rate
        with use_cpus(self.worker_cpus):
            for index in range(0, worker_count, WORKERS_PER_GENERATOR):
                count = min(WORKERS_PER_GENERATOR, worker_count - index)
                generator = self.cluster.run_generator(f"load-{index}", count, schedule_time_us, 0)
                self.generators.enter_context(generator)

    def slow_down_leader(self, end_time: float) -> None:
        """The leader runs for a fortieth of the time."""
        log = (self.cluster.directory / COORDINATOR_NAMES[0] / "log").read_text()
        process_id = self.cluster.get_process_id(re.findall(r'leader="(.*?)"', log)[-1])
        while time.time() < end_time:
            os.kill(process_id, signal.SIGSTOP)
            try:
                time.sleep(1.6)
            finally:
                os.kill(process_id, signal.SIGCONT)
            time.sleep(0.04)

    def measure_fault(self, fault_name: str) -> None:
        cluster = self.cluster
        if fault_name == "storage-restart":
            self.restart_storage(STORAGE_NODE_NAMES, self.options.outage_seconds)
        start_time = time.time()
        end_time = start_time + self.options.phase_seconds
        heddle, target = cluster.bin_directory / "heddle", f"--cluster={cluster.cluster_file}"
        short_run: list[str | Path] = [heddle, "run", target, cluster.directory / "short.toml"]
        is_stopped = threading.Event()
        with ThreadPoolExecutor() as executor, contextlib.ExitStack() as stack:
            stack.callback(is_stopped.set)
            run_future = executor.submit(repeat_command, [*short_run, "--quiet"], is_stopped)
            status_futures = [
                executor.submit(
                    repeat_command, [heddle, "status", target, cluster.run_id], is_stopped
                )
                for _ in range(STATUS_CLIENT_COUNT)
            ]
            if fault_name == "node-restart":
                self.restart_storage(STORAGE_NODE_NAMES[:1], self.options.phase_seconds / 3)
            elif fault_name == "worker-restart":
                self.restart_workers()
            elif fault_name == "slow-coordinator":
                self.slow_down_leader(end_time)
            time.sleep(max(0, end_time - time.time()))
        record_count = sum(
            entry.record_count
            for entry in cluster.read_acknowledgements()
            if start_time <= entry.unix_time_ms / 1e3 < end_time
        )
        print(f"{fault_name}: {record_count / self.options.phase_seconds:,.0f} records/s")
        print_calls("status", [call for future in status_futures for call in future.result()])
        print_calls("short run", run_future.result())


def main() -> None:
    options = parse_arguments()
    with contextlib.ExitStack() as stack:
        benchmark = OutageBenchmark(options, stack)
        time.sleep(5)
        for fault_name in options.faults:
            benchmark.measure_fault(fault_name)
        if options.log_directory:
            options.log_directory.mkdir(parents=True, exist_ok=True)
            for path in benchmark.cluster.directory.glob("*/log"):
                shutil.copy(path, options.log_directory / path.parent.name)


if __name__ == "__main__":
    main()
