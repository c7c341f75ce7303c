"""Measures the workers' throughput around the death of a node."""

import re
import ssl
import time
from contextlib import ExitStack
from http.client import HTTPConnection
from itertools import pairwise
from typing import NamedTuple

from faults.fault_kinds import kill_nodes, partition_nodes
from faults.harness import SLOW_EXECUTION

WARMUP_SECONDS = 3
BASELINE_SECONDS = 6
WINDOW_COUNT = 7
WINDOW_SECONDS = 2
PROGRAMS_PER_WORKER = 100


class Throughput(NamedTuple):
    schedules_per_second: float
    busy_core_count: float


def read_counters(cluster, worker):
    certificates = cluster.directory / "certificates"
    context = ssl.create_default_context(cafile=certificates / "ca.crt")
    context.load_cert_chain(certificates / "client.crt", certificates / "client.key")
    connection = HTTPConnection(worker["host"], int(worker["metrics_listen"].split(":")[-1]))
    connection.connect()
    with context.wrap_socket(connection.sock, server_hostname="metrics.heddle") as connection.sock:
        connection.request("GET", "/metrics")
        metrics = connection.getresponse().read().decode()
    return [
        float(re.search(rf"^heddle_worker_{name}_total (\S+)", metrics, re.MULTILINE)[1])
        for name in ("schedules", "busy_seconds")
    ]


def measure_throughput(cluster, duration_seconds):
    workers = [node for node in cluster.list_nodes() if node["role"] == "worker"]
    start_samples = [(read_counters(cluster, worker), time.monotonic()) for worker in workers]
    time.sleep(duration_seconds)
    totals = [0, 0]
    for worker, (start_counters, start_time) in zip(workers, start_samples, strict=True):
        for index, counter in enumerate(read_counters(cluster, worker)):
            totals[index] += (counter - start_counters[index]) / (time.monotonic() - start_time)
    return Throughput(*totals)


def measure_failover(harness, suite_path, node_name, is_silent):
    """With `is_silent`, the node's host dies too, so its peers receive no connection reset.

    If `node_name` is None, nothing dies, which shows the variation of the measurement.
    """
    cluster, client = harness.cluster, harness.client
    run_id = client.submit_run(suite_path, *SLOW_EXECUTION)
    time.sleep(WARMUP_SECONDS)
    baseline = measure_throughput(cluster, BASELINE_SECONDS)
    start_time = time.time()
    with ExitStack() as faults:
        if is_silent:
            faults.enter_context(partition_nodes(cluster, [node_name]))
        if node_name:
            faults.enter_context(kill_nodes(cluster, [node_name]))
        windows = [measure_throughput(cluster, WINDOW_SECONDS) for _ in range(WINDOW_COUNT)]
        end_time = time.time()
    assert client.poll_status(run_id, bool)["status"] == "running", "raise PROGRAMS_PER_WORKER"
    client.repeat_command("cancel", run_id)
    cluster.wait_until_healthy()

    times = (event["time"] for event in cluster.list_acknowledgements())
    times = sorted(min(max(event_time, start_time), end_time) for event_time in [*times, end_time])
    label = node_name + (" host" if is_silent else " process") if node_name else "no fault"
    rate, busy_core_count = baseline
    print(
        f"{label:22}{rate:6.0f}/s",
        *(f"{window.schedules_per_second / rate:5.0%}" for window in windows),
        f"{max(later - earlier for earlier, later in pairwise(times)):5.1f} s",
    )
    print(
        f"{'  busy cores':22}{busy_core_count:8.2f}",
        *(f"{window.busy_core_count / busy_core_count:5.0%}" for window in windows),
    )


def limit_workers_to_one_core(cluster):
    """Otherwise the workers share all cores, and one worker's stall only speeds up the others."""
    cluster.add_worker_setting("jobs = 1")
    cluster.kill_processes(*cluster.list_names("worker"))
    cluster.start_processes(*cluster.list_names("worker"))
    cluster.wait_until_healthy()


def run_failover_benchmark(harness):
    limit_workers_to_one_core(harness.cluster)
    # Short programs make the workers depend on a coordinator several times a second.
    program_count = PROGRAMS_PER_WORKER * len(harness.cluster.list_names("worker"))
    suite_path = harness.write_suite("short_programs", [(3, 2)] * program_count)
    print(f"The rate before the death, its share in each {WINDOW_SECONDS} s after it,")
    print("and the longest time without an acknowledged chunk:")
    for node_name in ("coordinator-0", "coordinator-1", "storage-0", "storage-1"):
        measure_failover(harness, suite_path, None, False)
        for is_silent in (False, True):
            measure_failover(harness, suite_path, node_name, is_silent)
