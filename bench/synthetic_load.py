#!/usr/bin/env python3
"""Drives a local cluster with synthetic load, and prints storage, failover and verifier figures.

Build the targets `heddle`, `heddle-cc` and `load_generator` first. The cluster has 3 storage nodes
per group and 2 coordinators. Exits with code 1 if a count differs between programs or from the
listing, or if the run is incomplete without --deadline.
"""

import argparse
import contextlib
import json
import os
import re
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

STORAGE_NODE_NAMES = ("storage-0", "storage-1", "storage-2")
COORDINATOR_NAMES = ("coordinator-0", "coordinator-1")
WORKERS_PER_GENERATOR = 50
REBUILD_PATTERN = re.compile(r'"coverage rebuilt" .* chunk_count="(\d+)" duration_ms="(\d+)"')

Report = dict[str, Any]


class Acknowledgement(NamedTuple):
    unix_time_ms: int
    record_count: int
    latency_ms: int


class NodeUsage(NamedTuple):
    cpu_seconds: float
    written_bytes: int
    stored_bytes: int  # Without the write-ahead logs.


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_argument = parser.add_argument
    add_argument("--workers", type=int, default=1000, help="workers, each with its own connections")
    add_argument("--rate", type=int, default=0, help="offered records/s in total; 0 for no limit")
    add_argument("--chunk-interval-ms", type=int, default=0, help="0 for the workers' default")
    add_argument("--programs", type=int, default=50, help="copies of the model program")
    add_argument("--threads", type=int, default=40, help="threads of the model program")
    add_argument("--operations", type=int, default=4, help="atomic operations per thread")
    add_argument("--max-switches", type=int, default=2, help="see heddle run")
    add_argument(
        "--cancel-at",
        type=int,
        metavar="COUNT",
        help="cancel after COUNT records, and measure only the seal",
    )
    add_argument("--storage-groups", type=int, default=1, help="see heddle cluster up")
    add_argument(
        "--group-cpus",
        type=int,
        metavar="COUNT",
        help="pin the 3 nodes of each group to COUNT CPUs, and the rest to the last --other-cpus",
    )
    add_argument("--other-cpus", type=int, default=20, help="for coordinators and workers")
    add_argument(
        "--throughput-seconds",
        type=float,
        metavar="SECONDS",
        help="measure only the rate and its costs, for this long after --phase-seconds",
    )
    add_argument(
        "--cluster",
        type=Path,
        metavar="FILE",
        help="use this running cluster and its load generators, and measure a run by its status",
    )
    add_argument("--drain", action="store_true", help="then drain the last group under load")
    add_argument("--deadline", help="see heddle run")
    add_argument("--phase-seconds", type=float, default=15, help="time between injected faults")
    add_argument("--storage-fault", action="store_true", help="kill and restart a storage node")
    add_argument(
        "--failover-at",
        type=int,
        metavar="COUNT",
        help="wait for COUNT records before any fault, and kill each coordinator",
    )
    add_argument(
        "--bin-directory",
        type=Path,
        default=Path(__file__).resolve().parent.parent / "build/bin",
        help="the built executables",
    )
    return parser.parse_args()


class LoadedCluster:
    """A local cluster, its load generators, and the measurements of one run."""

    def __init__(self, bin_directory: Path, directory: Path) -> None:
        self.bin_directory = bin_directory
        self.directory = directory
        self.cluster_file = str(directory / "cluster.toml")
        self.run_id = ""
        self.phases: list[tuple[str, float, float]] = []
        self.status_seconds: list[float] = []
        self.peak_memory_mib: dict[str, int] = {}

    def run_heddle(self, *arguments: str | Path, check: bool = True) -> str:
        command = [self.bin_directory / "heddle", *arguments]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=check).stdout

    def start_nodes(self, *options: str) -> None:
        self.run_heddle("cluster", "up", self.directory, "--workers", "0", *options)

    def list_storage_names(self) -> list[str]:
        return [f"storage-{index}" for index in range(len(list(self.directory.glob("storage-*"))))]

    def pin_storage_nodes(self, cpus: list[int], group_cpu_count: int) -> None:
        """New threads inherit the CPUs of the thread that starts them."""
        for index, name in enumerate(self.list_storage_names()):
            first = index // len(STORAGE_NODE_NAMES) * group_cpu_count
            for task in Path(f"/proc/{self.get_process_id(name)}/task").iterdir():
                os.sched_setaffinity(int(task.name), cpus[first : first + group_cpu_count])

    def read_usage(self, node_name: str) -> NodeUsage:
        process = Path(f"/proc/{self.get_process_id(node_name)}")
        fields = (process / "stat").read_text().rpartition(")")[2].split()
        written_bytes = int(re.findall(r"(?m)^write_bytes: (\d+)", (process / "io").read_text())[0])
        files = (self.directory / node_name / "data").glob("store/*")
        stored_bytes = 0
        for path in files:
            with contextlib.suppress(FileNotFoundError):
                stored_bytes += 0 if path.suffix == ".log" else path.stat().st_size
        cpu_seconds = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
        return NodeUsage(cpu_seconds, written_bytes, stored_bytes)

    def get_process_id(self, node_name: str) -> int:
        return int((self.directory / node_name / "pid").read_text())

    def record_peak_memory(self, node_name: str) -> None:
        status = Path(f"/proc/{self.get_process_id(node_name)}/status").read_text()
        peak_mib = int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) // 1024
        self.peak_memory_mib[node_name] = max(peak_mib, self.peak_memory_mib.get(node_name, 0))

    def kill_node(self, node_name: str) -> None:
        self.record_peak_memory(node_name)
        os.kill(self.get_process_id(node_name), signal.SIGKILL)

    @contextlib.contextmanager
    def run_generator(self, name: str, *arguments: int) -> Iterator[None]:
        command = [str(self.bin_directory / "load_generator"), self.cluster_file, name]
        command += map(str, arguments)
        with (
            (self.directory / f"{name}.acknowledgements").open("w") as output,
            subprocess.Popen(command, stdout=output) as process,
        ):
            try:
                yield
            finally:
                process.kill()

    def submit_run(self, options: argparse.Namespace) -> None:
        source_path = self.directory / "model.c"
        source_path.write_text("int main(void) { return 0; }\n")
        compiler_path = self.bin_directory / "heddle-cc"
        subprocess.run([compiler_path, source_path, "-o", self.directory / "model"], check=True)
        suite = f"bound = 2\nmax_switches = {options.max_switches}\n"
        if options.deadline:
            suite += f"deadline = {json.dumps(options.deadline)}\n"
        command = json.dumps(["./model", str(options.threads), str(options.operations)])
        for index in range(options.programs):
            suite += f'[[program]]\nname = "model_{index}"\ncommand = {command}\n'
        suite_path = self.directory / "suite.toml"
        suite_path.write_text(suite)
        self.run_id = self.run_heddle(
            "run", "--cluster", self.cluster_file, "--detach", suite_path
        ).strip()

    def read_status(self) -> Report:
        report: Report = json.loads(
            self.run_heddle("status", self.run_id, "--cluster", self.cluster_file, "--format=json")
        )
        return report

    def wait_for_status(self) -> None:
        """Retries, so that a failover longer than the client's timeout is measured too."""
        for _ in range(5):
            with contextlib.suppress(subprocess.CalledProcessError):
                self.read_status()
                return
        self.read_status()

    def wait_for_count(self, schedule_count: float) -> Report:
        """Polls the status until the run has `schedule_count` schedules or is sealed."""
        while True:
            start_time = time.time()
            report = self.read_status()
            self.status_seconds.append(time.time() - start_time)
            if report["status"] != "running" or count_schedules(report) >= schedule_count:
                return report
            time.sleep(0.5)

    @contextlib.contextmanager
    def measure_phase(self, name: str) -> Iterator[None]:
        start_time = time.time()
        yield
        self.phases.append((name, start_time, time.time()))

    def read_acknowledgements(self) -> list[Acknowledgement]:
        return [
            Acknowledgement(*map(int, line.split()))
            for path in self.directory.glob("*.acknowledgements")
            for line in path.read_text().splitlines()
        ]

    def count_listed_schedules(self) -> int:
        command = [str(self.bin_directory / "heddle"), "schedules", self.run_id]
        command += ["--program", "model_0", "--cluster", self.cluster_file]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as listing:
            return int(subprocess.check_output(["wc", "-l"], stdin=listing.stdout))


def count_schedules(report: Report) -> int:
    return sum(program["schedule_count"] for program in report["programs"])


def inject_storage_fault(cluster: LoadedCluster, phase_seconds: float) -> None:
    with cluster.measure_phase("steady"):
        time.sleep(phase_seconds)
    with cluster.measure_phase("storage-1 down"):
        cluster.kill_node("storage-1")
        time.sleep(phase_seconds)
    with cluster.measure_phase("storage-1 catches up"):
        cluster.start_nodes()
    with cluster.measure_phase("storage-1 caught up"):
        time.sleep(phase_seconds)


def inject_coordinator_faults(cluster: LoadedCluster, phase_seconds: float) -> None:
    for name in COORDINATOR_NAMES:
        with cluster.measure_phase(f"{name} killed, until status answers"):
            cluster.kill_node(name)
            cluster.wait_for_status()
        with cluster.measure_phase(f"{name} down"):
            time.sleep(phase_seconds)
        cluster.start_nodes()
    with cluster.measure_phase("both restarted, until status answers"):
        for name in COORDINATOR_NAMES:
            cluster.kill_node(name)
        time.sleep(0.5)  # `cluster up` restarts only the processes that have exited.
        cluster.start_nodes()
        cluster.wait_for_status()


def print_phases(cluster: LoadedCluster, acknowledgements: list[Acknowledgement]) -> None:
    print(f"{'phase (synthetic load)':44} seconds  records/s  p50 ms  p99 ms  max ms")
    for name, start_time, end_time in cluster.phases:
        selected = [
            entry for entry in acknowledgements if start_time <= entry.unix_time_ms / 1e3 < end_time
        ]
        seconds = end_time - start_time
        rate = sum(entry.record_count for entry in selected) / seconds
        latencies = sorted(entry.latency_ms for entry in selected) or [0]
        median, tail = latencies[len(latencies) // 2], latencies[len(latencies) * 99 // 100]
        print(f"{name:44} {seconds:7.1f} {rate:10,.0f} {median:7} {tail:7} {latencies[-1]:7}")


def measure_run(cluster: LoadedCluster, options: argparse.Namespace) -> bool:
    """Runs the load to the sealed report and prints the figures. Returns whether it is right."""
    with cluster.measure_phase("whole run"):
        with cluster.measure_phase("ramp-up"):
            cluster.submit_run(options)
            time.sleep(options.phase_seconds)
        if options.failover_at is not None:
            cluster.wait_for_count(options.failover_at)
        if options.storage_fault:
            inject_storage_fault(cluster, options.phase_seconds)
        if options.failover_at is not None:
            inject_coordinator_faults(cluster, options.phase_seconds)
        report = cluster.wait_for_count(float("inf"))
    seal_time = time.time()
    listed_count = cluster.count_listed_schedules()
    listing_seconds = time.time() - seal_time
    for name in STORAGE_NODE_NAMES + COORDINATOR_NAMES:
        cluster.record_peak_memory(name)
    cluster.peak_memory_mib["client"] = (
        resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss // 1024
    )

    acknowledgements = cluster.read_acknowledgements()
    print_phases(cluster, acknowledgements)
    schedule_count = count_schedules(report)
    repeated_count = sum(program["statistics"]["repeated_count"] for program in report["programs"])
    first_names = cluster.list_storage_names()[:: len(STORAGE_NODE_NAMES)]
    disk_usage = subprocess.check_output(
        ["du", "-sb", *(cluster.directory / name / "data" for name in first_names)]
    )
    disk_bytes = sum(int(line.split()[0]) for line in disk_usage.splitlines())
    status_seconds = sorted(cluster.status_seconds)
    print(f"{report['status']}: {schedule_count:,} schedules, {repeated_count:,} repeated")
    print(f"chunks: {len(acknowledgements):,}")
    print(f"disk bytes per record and replica: {disk_bytes / schedule_count:.1f}")
    print(f"last result to sealed report: {seal_time - max(acknowledgements)[0] / 1e3:.1f} s")
    print(f"status: median {status_seconds[len(status_seconds) // 2]:.2f} s", end=", ")
    print(f"99th percentile {status_seconds[len(status_seconds) * 99 // 100]:.2f} s", end=", ")
    print(f"maximum {status_seconds[-1]:.2f} s of {len(status_seconds)} calls")
    print(f"schedules: {listed_count:,} lines, {listed_count / listing_seconds:,.0f} lines/s")
    for name in COORDINATOR_NAMES:
        log = (cluster.directory / name / "log").read_text()
        for chunk_count, duration_ms in REBUILD_PATTERN.findall(log):
            print(f"{name} read {int(chunk_count):,} chunks in {int(duration_ms) / 1e3:.1f} s")
    print(f"peak memory in MiB: {cluster.peak_memory_mib}")

    counts = [program["schedule_count"] for program in report["programs"]]
    if report["status"] == "complete":
        return set(counts) == {listed_count}
    return bool(options.deadline and counts[0] == listed_count)


def measure_catch_up(cluster: LoadedCluster) -> None:
    """Prints how fast storage-1 recovers from an empty directory."""
    data_directory = cluster.directory / "storage-1/data"
    cluster.kill_node("storage-1")
    shutil.rmtree(data_directory.rename(cluster.directory / "removed"))
    start_time = time.time()
    cluster.start_nodes()
    seconds = time.time() - start_time
    size_mib = int(subprocess.check_output(["du", "-sm", data_directory]).split()[0])
    print(f"an empty node caught up in {seconds:.1f} s: {size_mib / seconds:.0f} MiB/s")


def measure_cancellation(cluster: LoadedCluster, options: argparse.Namespace) -> bool:
    """Prints the times of `cancel` and of `status`. Returns whether the seal omits no record."""
    cluster.submit_run(options)
    live_count = count_schedules(cluster.wait_for_count(options.cancel_at))
    running_seconds, cluster.status_seconds = cluster.status_seconds, []
    start_time = time.time()
    with ThreadPoolExecutor() as pool:
        pool.submit(cluster.run_heddle, "cancel", cluster.run_id, "--cluster", cluster.cluster_file)
        report = cluster.wait_for_count(float("inf"))
    seal_seconds = time.time() - start_time
    for name in COORDINATOR_NAMES:
        cluster.record_peak_memory(name)
    print(f"{count_schedules(report):,} schedules; peak memory in MiB: {cluster.peak_memory_mib}")
    for phase, seconds in (("running", running_seconds), ("stopping", cluster.status_seconds)):
        print(f"status while {phase}: maximum {max(seconds):.2f} s of {len(seconds)} calls")
    print(f"cancellation to sealed report: {seal_seconds:.1f} s")
    if options.storage_fault:
        measure_catch_up(cluster)
    return count_schedules(report) >= live_count


def measure_drain(cluster: LoadedCluster, group_number: int) -> None:
    name = f"storage-{group_number * len(STORAGE_NODE_NAMES)}"
    size_mib = cluster.read_usage(name).stored_bytes >> 20
    start_time = time.time()
    with ThreadPoolExecutor() as pool:
        arguments = (f"--storage-group={group_number}", "--cluster", cluster.cluster_file)
        drain = pool.submit(cluster.run_heddle, "drain", *arguments)
        while not drain.done():
            cluster.wait_for_count(0)
            time.sleep(0.2)
        drain.result()
    print(f"drained {size_mib} MiB in {time.time() - start_time:.1f} s", end="; ")
    print(f"status took at most {max(cluster.status_seconds):.2f} s")


def measure_throughput(cluster: LoadedCluster, options: argparse.Namespace) -> bool:
    """Returns whether the run lasted through the measurement."""
    names = [*cluster.list_storage_names(), *COORDINATOR_NAMES]
    cluster.submit_run(options)
    time.sleep(options.phase_seconds)
    with cluster.measure_phase("steady"):
        first_usages = [cluster.read_usage(name) for name in names]
        time.sleep(options.throughput_seconds)
        last_usages = [cluster.read_usage(name) for name in names]
    _, start_time, end_time = cluster.phases[0]
    acknowledgements = cluster.read_acknowledgements()
    selected = [e for e in acknowledgements if start_time <= e.unix_time_ms / 1e3 < end_time]
    record_count = sum(entry.record_count for entry in selected)
    for name, first, last in zip(names, first_usages, last_usages, strict=True):
        line = (
            f"{name}: {(last.cpu_seconds - first.cpu_seconds) / (end_time - start_time):.2f} cores"
        )
        if last.stored_bytes > 0:
            line += f", {last.stored_bytes >> 20} MiB"
            line += f", {last.written_bytes / last.stored_bytes:.2f} bytes written per stored byte"
        print(line)
    print_phases(cluster, acknowledgements)
    if options.drain:
        measure_drain(cluster, options.storage_groups - 1)
    print(f"{record_count / len(selected):.0f} records per write")
    print(f"{record_count / (end_time - start_time):.0f} records/s")
    return bool(cluster.read_status()["status"] == "running")


def measure_running_cluster(cluster: LoadedCluster, options: argparse.Namespace) -> bool:
    """Prints the verified count every --phase-seconds. Returns whether the report is exact."""
    cluster.cluster_file = str(options.cluster)
    cluster.submit_run(options)
    start_time = last_time = time.time()
    last_count = 0
    print("seconds        records   records/s  status seconds")
    while True:
        time.sleep(options.phase_seconds)
        request_time = time.time()
        try:
            report = cluster.read_status()
        except subprocess.CalledProcessError:
            print(f"{request_time - start_time:7.0f} status failed", flush=True)
            continue
        count, status_seconds = count_schedules(report), time.time() - request_time
        rate = (count - last_count) / (request_time - last_time)
        line = f"{request_time - start_time:7.0f} {count:14,} {rate:11,.0f} {status_seconds:15.2f}"
        print(line, flush=True)
        last_count, last_time = count, request_time
        if report["status"] != "running":
            break
    counts = {program["schedule_count"] for program in report["programs"]}
    repeated_count = sum(program["statistics"]["repeated_count"] for program in report["programs"])
    listed_count = cluster.count_listed_schedules()
    wall_seconds = report["statistics"]["wall_seconds"]
    print(
        f"{report['status']}: {count:,} schedules in {wall_seconds} s, {repeated_count:,} repeated"
    )
    print(f"counts of the programs: {sorted(counts)[:3]}; listed for the first: {listed_count}")
    return bool(report["status"] == "complete" and counts == {listed_count})


def main() -> int:
    options = parse_arguments()
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    schedule_time_us = 1_000_000 * options.workers // options.rate if options.rate else 0
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="heddle-load-")))
        cluster = LoadedCluster(options.bin_directory.resolve(), directory)
        if options.cluster:
            return 0 if measure_running_cluster(cluster, options) else 1
        stack.callback(cluster.run_heddle, "cluster", "down", directory, check=False)
        cpus = sorted(os.sched_getaffinity(0))
        if options.group_cpus:
            if options.storage_groups * options.group_cpus + options.other_cpus > len(cpus):
                sys.exit(f"--group-cpus and --other-cpus need more than the {len(cpus)} CPUs")
            os.sched_setaffinity(0, cpus[-options.other_cpus :])
        cluster.start_nodes(
            *([f"--storage-groups={options.storage_groups}"] if options.storage_groups > 1 else [])
        )
        if options.group_cpus:
            cluster.pin_storage_nodes(cpus, options.group_cpus)
        for first_index in range(0, options.workers, WORKERS_PER_GENERATOR):
            worker_count = min(WORKERS_PER_GENERATOR, options.workers - first_index)
            name = f"load-{first_index}"
            stack.enter_context(
                cluster.run_generator(
                    name, worker_count, schedule_time_us, options.chunk_interval_ms
                )
            )
        measure = measure_cancellation if options.cancel_at else measure_run
        is_correct = (measure_throughput if options.throughput_seconds else measure)(
            cluster, options
        )
    return 0 if is_correct else 1


if __name__ == "__main__":
    sys.exit(main())
