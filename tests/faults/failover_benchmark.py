"""Measures the rate of stored schedules around the death of a node."""

import bisect
import time
from contextlib import ExitStack

from faults.fault_kinds import kill_nodes, partition_nodes
from faults.harness import SLOW_EXECUTION

BASELINE_SECONDS = 10
FAULT_SECONDS = 16
WINDOW_SECONDS = 2


def sample_counts(client, run_id, duration_seconds):
    """Returns (time, stored schedule count) pairs that span at least `duration_seconds`."""
    samples = []
    while not samples or samples[-1][0] < samples[0][0] + duration_seconds:
        status = client.poll_status(run_id, bool)
        assert status["status"] == "running", "the run is too short for this number of workers"
        samples.append((status["time"], sum(status["counts"])))
    return samples


def compute_rate(samples, start_time, duration_seconds):
    def interpolate_count(sample_time):
        index = max(1, bisect.bisect_left(samples, (sample_time,)))
        (time_before, count_before), (time_after, count_after) = samples[index - 1 : index + 1]
        fraction = (sample_time - time_before) / (time_after - time_before)
        return count_before + fraction * (count_after - count_before)

    end_count = interpolate_count(start_time + duration_seconds)
    return (end_count - interpolate_count(start_time)) / duration_seconds


def measure_failover(harness, suite_path, node_name, is_silent):
    """With `is_silent`, the node's host dies too, so its peers receive no connection reset."""
    cluster, client = harness.cluster, harness.client
    run_id = client.submit_run(suite_path, *SLOW_EXECUTION)
    time.sleep(3)
    samples = sample_counts(client, run_id, BASELINE_SECONDS)
    baseline_rate = compute_rate(samples, samples[0][0], BASELINE_SECONDS)
    fault_time = time.time()
    with ExitStack() as faults:
        if is_silent:
            faults.enter_context(partition_nodes(cluster, [node_name]))
        faults.enter_context(kill_nodes(cluster, [node_name]))
        samples += sample_counts(client, run_id, FAULT_SECONDS)
    client.repeat_command("cancel", run_id)
    cluster.wait_until_healthy()
    shares = (
        compute_rate(samples, fault_time + offset, WINDOW_SECONDS) / baseline_rate
        for offset in range(0, FAULT_SECONDS, WINDOW_SECONDS)
    )
    label = f"{node_name} {'host' if is_silent else 'process'}"
    print(f"{label:22}{baseline_rate:8.0f}/s", *(f"{share:5.0%}" for share in shares), flush=True)


def run_failover_benchmark(harness):
    # Short programs make the workers depend on a coordinator several times a second.
    suite_path = harness.write_suite("short_programs", [(3, 2)] * 1500)
    print(f"Rate before the death, and its share in each {WINDOW_SECONDS} s after it:")
    for node_name in ("coordinator-0", "coordinator-1", "storage-0"):
        for is_silent in (False, True):
            measure_failover(harness, suite_path, node_name, is_silent)
