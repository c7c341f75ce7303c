"""Overlapping random faults while clients submit runs and query them."""

import random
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
    partition_nodes,
    pause_nodes,
    restore_old_disk,
    wipe_disk,
)
from faults.harness import SLOW_EXECUTION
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
)


def generate_faults(cluster, generator):
    """Yields (fault, target names, duration). Every kind occurs once in each round."""
    while True:
        for fault, prefix, min_count, max_count in generator.sample(FAULT_KINDS, len(FAULT_KINDS)):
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
        if fault in (wipe_disk, restore_old_disk):
            self._wait_for_recovery()
            self._recovering_name = names[0]
        self._cluster.history.record_event(
            "fault", name=fault.__name__, nodes=names, duration_seconds=duration_seconds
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


def submit_runs(client, suite_path, options, stop_event):
    """Runs the suite repeatedly and polls its status. Cancels and resumes every third run."""
    run_count = 0
    while not stop_event.is_set():
        run_id = wait_until(lambda: client.submit_run(suite_path, *options))
        run_count += 1
        if run_count % 3 == 0:
            client.poll_status(run_id, lambda status: any(status["counts"]), reads_records=True)
            client.repeat_command("cancel", run_id)
            client.poll_status(
                run_id, lambda status: status["status"] != "running", reads_records=True
            )
            client.repeat_command("resume", "--detach", run_id)
        client.poll_status(run_id, lambda status: status["status"] != "running", reads_records=True)
        wait_until(lambda run_id=run_id: client.record_final_report(run_id))


def run_random_faults(harness, seed, duration_seconds, is_heavy_load):
    loads = [(harness.write_suite("small", [(2, 4), (3, 4)]), SLOW_EXECUTION)]
    if is_heavy_load:
        loads += [(harness.write_suite("medium", [(3, 8), (4, 3)]), SLOW_EXECUTION)]
        loads += [(harness.write_suite("large", [(4, 6)]), ())]
    for suite_path, _ in loads:
        harness.record_reference(suite_path)

    generator = random.Random(seed)
    runner = FaultRunner(harness.cluster)
    stop_event = threading.Event()
    executor = ThreadPoolExecutor()
    clients = [executor.submit(submit_runs, harness.client, *load, stop_event) for load in loads]
    end_time = time.monotonic() + duration_seconds
    faults = generate_faults(harness.cluster, generator)
    while time.monotonic() < end_time and not any(client.done() for client in clients):
        runner.wait_for_seconds(generator.uniform(0, 5))
        runner.start_fault(*next(faults))
    stop_event.set()
    runner.end_faults()
    for client in clients:
        client.result()
