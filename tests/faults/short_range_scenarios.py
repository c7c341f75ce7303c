"""A worker is cut off while it holds the short ranges of deepening passes or of chains.

Such a range would end before its lease, so a breakpoint pauses the worker until the lease expires.
"""

import hashlib
import re
import subprocess
from contextlib import ExitStack, contextmanager, suppress

from faults.breakpoints import pause_at_functions
from faults.fault_kinds import cut_power, partition_nodes
from faults.harness import SLOW_EXECUTION
from support.background_run import wait_until

WORKER_NAME = "worker-0"
RUN_OPTIONS = ("--jobs=2", *SLOW_EXECUTION)


def list_spooled_chunk_ids(cluster):
    chunk_ids = set()
    for path in (cluster.disks[WORKER_NAME].directory / "spool").glob("*.chunk"):
        with suppress(FileNotFoundError):  # An acknowledgement has removed it.
            chunk_ids.add(hashlib.sha256(path.read_bytes()).hexdigest())
    return chunk_ids


@contextmanager
def isolate_worker_with_late_chunks(harness, run_id):
    """Yields the chunks that the worker has spooled after its lease. They count after the block."""
    cluster, client = harness.cluster, harness.client
    with ExitStack() as partition:
        with pause_at_functions(cluster, WORKER_NAME, "Spool::add_chunk") as wait_for_pause:
            wait_for_pause()
            partition.enter_context(partition_nodes(cluster, [WORKER_NAME]))
            wait_until(lambda: cluster.get_health().get(WORKER_NAME) == "unreachable")
            isolated_counts = client.poll_status(run_id, bool)["counts"]
            chunk_ids_at_expiry = list_spooled_chunk_ids(cluster)
        late_chunk_ids = wait_until(lambda: list_spooled_chunk_ids(cluster) - chunk_ids_at_expiry)
        assert client.poll_status(run_id, bool, reads_records=True)["counts"] == isolated_counts
        yield late_chunk_ids
    wait_until(
        lambda: late_chunk_ids <= {event["chunk_id"] for event in cluster.list_acknowledgements()}
    )
    client.poll_status(run_id, lambda status: status["counts"][1] > isolated_counts[1])


def isolate_worker_twice(harness, run_id):
    """In the second partition, the worker also loses power."""
    cluster, client = harness.cluster, harness.client
    with isolate_worker_with_late_chunks(harness, run_id):
        client.read_schedules(run_id)
    with isolate_worker_with_late_chunks(harness, run_id) as late_chunk_ids:
        # The worker's own sync may be unfinished. cut_isolated_worker_power checks that one.
        subprocess.run(["sync", "--file-system", cluster.disks[WORKER_NAME].directory], check=True)
        with cut_power(cluster, [WORKER_NAME]):
            assert late_chunk_ids <= list_spooled_chunk_ids(cluster)
    client.repeat_command("cancel", run_id)
    client.poll_status(run_id, lambda status: status["status"] == "incomplete")
    wait_until(lambda: client.read_schedules(run_id))


def isolate_worker_in_deepening_pass(harness):
    """The tree is too large for a sweep, so its deepening passes never end."""
    suite_path = harness.write_suite("endless", [(12, 5)], bound=5)
    run_id = wait_until(lambda: harness.client.submit_run(suite_path, *RUN_OPTIONS))
    pattern = re.compile(r'"range finished".* program_index="1".* max_length="2"')
    wait_until(lambda: pattern.search(harness.cluster.read_log(WORKER_NAME)))
    isolate_worker_twice(harness, run_id)


def isolate_worker_in_chains(harness):
    """The last pass has 4,000 subtrees. They take over 0.5 s if a replay costs 0.25 ms."""
    cluster, client = harness.cluster, harness.client
    suite_path = harness.write_suite("endless", [(2, 2000)])
    run_id = wait_until(lambda: client.submit_run(suite_path, "--max-switches=2", *RUN_OPTIONS))
    names = cluster.list_names("coordinator")
    wait_until(lambda: any("pass uses chains" in cluster.read_log(name) for name in names))
    client.poll_status(run_id, lambda status: status["programs"][1]["completed_bound"] == 1)
    isolate_worker_twice(harness, run_id)
