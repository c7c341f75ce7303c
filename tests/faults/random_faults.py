"""Overlapping random faults while clients submit runs and query them."""

import random
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from faults.fault_kinds import (
    block_one_direction,
    cut_power,
    fail_disks,
    fill_disks,
    kill_nodes,
    kill_test_processes,
    partition_nodes,
    pause_nodes,
    pause_test_processes,
    restore_old_disk,
    wipe_disk,
)
from faults.loads import prepare_loads
from faults.workload import Workload, finish_unattended_runs
from support.background_run import wait_until

MAX_CONCURRENT_FAULTS = 3
# The longer ones exceed the 5 s lease of a range and the 10 s timeout of a request.
FAULT_DURATIONS_SECONDS = (0.2, 1, 3, 7, 12)
# Each fault, with the prefix of its targets' names and the range of their number.
FAULT_KINDS = (
    (kill_nodes, "worker", 1, 2),
    (kill_nodes, "coordinator", 1, 2),
    (kill_nodes, "storage", 1, 2),
    (kill_nodes, "etcd", 1, 3),
    (cut_power, "storage", 1, 3),
    (pause_nodes, "worker", 1, 1),
    (pause_nodes, "", 1, 2),
    (partition_nodes, "", 1, 5),
    (block_one_direction, "", 2, 5),
    (fill_disks, "storage", 1, 3),
    (fill_disks, "worker-0", 1, 1),
    (fail_disks, "storage", 1, 1),
    (fail_disks, "worker-0", 1, 1),
    (wipe_disk, "storage", 1, 1),
    (restore_old_disk, "storage", 1, 1),
    (wipe_disk, "etcd", 1, 3),
    (restore_old_disk, "etcd", 1, 3),
    (kill_test_processes, "worker", 1, 2),
    (pause_test_processes, "worker", 1, 2),
)


def generate_faults(cluster, generator, is_heavy_load):
    """Yields (fault, target names, duration). Every kind occurs once in each round."""
    kinds = list(FAULT_KINDS)
    if is_heavy_load:
        worker_count = len(cluster.list_names("worker"))
        kinds.append((fill_disks, "worker", worker_count, worker_count))
    while True:
        for fault, prefix, min_count, max_count in generator.sample(kinds, len(kinds)):
            target_count = generator.randint(min_count, max_count)
            names = generator.sample(cluster.list_names(prefix), target_count)
            yield fault, names, generator.choice(FAULT_DURATIONS_SECONDS)


class FaultRunner:
    """A node has one fault at a time. Only one storage node at a time lacks data that it had."""

    def __init__(self, cluster):
        self._cluster = cluster
        self._active_faults = []  # (end time, target names, ExitStack), by end time.
        self._recovering_name = None

    def start_fault(self, fault, names, duration_seconds):
        while len(self._active_faults) == MAX_CONCURRENT_FAULTS or any(
            set(names) & set(active_names) for _, active_names, _ in self._active_faults
        ):
            self._end_next_fault()
        if fault in (wipe_disk, restore_old_disk) and names[0].startswith("storage"):
            self._wait_for_recovery()
            self._recovering_name = names[0]
        self._cluster.history.record_event(
            "fault",
            name=fault.__name__,
            nodes=names,
            duration_seconds=duration_seconds,
            hits_shared_cache=not self._cluster.list_sharing_workers().isdisjoint(names),
        )
        stack = ExitStack()
        stack.enter_context(fault(self._cluster, names))
        self._active_faults.append((time.monotonic() + duration_seconds, names, stack))
        self._active_faults.sort(key=lambda active: active[0])

    def wait_for_seconds(self, duration_seconds):
        end_time = time.monotonic() + duration_seconds
        while self._active_faults and self._active_faults[0][0] < end_time:
            self._end_next_fault()
        time.sleep(max(0, end_time - time.monotonic()))

    def end_faults(self):
        while self._active_faults:
            self._end_next_fault()

    def _end_next_fault(self):
        end_time, _, stack = self._active_faults.pop(0)
        time.sleep(max(0, end_time - time.monotonic()))
        stack.close()

    def _wait_for_recovery(self):
        def is_recovered():
            name = self._recovering_name
            return name is None or self._cluster.get_health()[name] == "healthy"

        while self._active_faults and not is_recovered():
            self._end_next_fault()
        wait_until(is_recovered)


def run_random_faults(harness, seed, duration_seconds, is_heavy_load):
    cluster = harness.cluster
    workloads = [
        Workload(harness.client, load, random.Random(f"{seed}/{index}"))
        for index, load in enumerate(prepare_loads(harness, is_heavy_load))
    ]
    generator = random.Random(seed)
    faults = generate_faults(cluster, generator, is_heavy_load)
    runner = FaultRunner(cluster)
    stop_event = threading.Event()
    executor = ThreadPoolExecutor(len(workloads))
    clients = [executor.submit(workload.send_requests, stop_event) for workload in workloads]

    end_time = time.monotonic() + duration_seconds
    disk_read_time = time.monotonic()
    while time.monotonic() < end_time and not any(client.done() for client in clients):
        runner.wait_for_seconds(generator.uniform(0, 5))
        runner.start_fault(*next(faults))
        # The disks are read before retention may remove a chunk.
        if time.monotonic() - disk_read_time > 0.8 * cluster.retention_seconds:
            runner.end_faults()
            cluster.wait_until_healthy()
            disk_read_time = time.monotonic()
            with cut_power(cluster, cluster.list_names("storage")):
                cluster.record_stored_chunks()
    stop_event.set()
    runner.end_faults()
    for client in clients:
        client.result()
    finish_unattended_runs(harness.client, harness.history)
    print_coverage(harness)


def print_coverage(harness):
    """Prints how often the run reached the cases that depend on timing."""
    cluster, list_events = harness.cluster, harness.history.list_events
    logs = "".join(map(cluster.read_log, cluster.list_names("coordinator")))
    commands = list_events("command")
    deleted_run_ids = {event["run_id"] for event in commands if event["subcommand"] == "delete"}
    coverage = {
        "schedules in final reports": sum(event["record_count"] for event in list_events("report")),
        "incomplete seals": sum(
            any(program["status"] == "incomplete" for program in event["reported"])
            for event in list_events("seal")
        ),
        "faults of workers that shared segments": sum(
            event["hits_shared_cache"] for event in list_events("fault")
        ),
        "deleted runs": len(deleted_run_ids),
        "expired runs": len(
            set(re.findall(r'deleting a run" run="(\S+)"', logs)) - deleted_run_ids
        ),
        "deleted unsubmitted uploads": logs.count("a run that was never submitted"),
        "slowest refusal of a submission in seconds": max(
            (
                round(event["time"] - event["start_time"], 1)
                for event in commands
                if (event["subcommand"], event["exit_code"]) == ("run", 4)
            ),
            default=None,
        ),
    }
    print("coverage:", coverage)
