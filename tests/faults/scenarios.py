"""Scenarios with one kind of fault each. The history is checked after each of them."""

import hashlib
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial

from faults.breakpoints import pause_at_functions
from faults.fault_kinds import (
    block_links,
    cut_power,
    fill_disks,
    kill_nodes,
    partition_nodes,
    pause_nodes,
    restore_old_disk,
    wipe_disk,
)
from faults.faulty_worker_scenarios import replace_results_of_faulty_worker
from faults.harness import SLOW_EXECUTION
from faults.listings import parse_record
from faults.network import CLIENT_NAME
from faults.pool_scenarios import replace_pool_workers
from faults.scenario_steps import finish_run, write_small_suite
from faults.short_range_scenarios import isolate_worker_in_chains, isolate_worker_in_deepening_pass
from faults.storage_scenarios import (
    damage_storage_files,
    exceed_disk_limit_with_shared_files,
    restart_with_full_disks,
)
from faults.team_scenarios import keep_teams_apart_during_outages
from support.background_run import wait_until


def start_finite_run(harness):
    """Returns the suite and the ID of a run that has stored its first results."""
    suite_path = harness.write_suite("finite", [(3, 4)])
    harness.record_reference(suite_path)
    run_id = wait_until(lambda: harness.client.submit_run(suite_path, *SLOW_EXECUTION))
    wait_until(harness.cluster.list_acknowledgements)
    return suite_path, run_id


def start_run_with_long_ranges(harness):
    """Returns the ID of a run whose worker holds ranges that outlast a lease by far.

    A cut-off worker gets no further range, and the ranges of deepening passes and chains are short.
    With max_switches 1 there are none of those. Pass 1 has 132,000 schedules of 24,000 steps, and
    98% of them are in its partition of the late steps. Once pass 0 is complete and that
    partition has been granted, only a split among the worker's own slots shortens those ranges.
    They then last over 15 s if a replay costs at least 0.12 ms per core of the machine.
    """
    client = harness.client
    suite_path = harness.write_suite("endless", [(12, 2000)], bound=5)
    run_id = wait_until(lambda: client.submit_run(suite_path, "--max-switches=1", *SLOW_EXECUTION))
    client.poll_status(run_id, lambda status: status["programs"][1]["completed_bound"] == 0)

    def has_late_preemption():
        records = map(parse_record, (client.read_schedules(run_id) or "").splitlines())
        return any(
            record.preemption_count == 1 and int(record.prefix.partition(":")[0]) > 1000
            for record in records
        )

    client.poll_status(run_id, lambda _: has_late_preemption())
    return run_id


def check_submission_is_refused(harness, suite_path):
    start_time = time.monotonic()
    harness.cluster.client.run_command("run", "--detach", suite_path, exit_codes=(4,))
    print(f"the submission was refused after {time.monotonic() - start_time:.1f} s")


def isolate_worker(harness):
    """The only worker outlives its lease in a partition. Its results count afterwards."""
    cluster, client = harness.cluster, harness.client
    run_id = start_run_with_long_ranges(harness)

    def list_spooled_chunk_ids():
        paths = (cluster.disks["worker-0"].directory / "spool").glob("*.chunk")
        return {hashlib.sha256(path.read_bytes()).hexdigest() for path in paths}

    with partition_nodes(cluster, ["worker-0"]):
        wait_until(lambda: cluster.get_health().get("worker-0") == "unreachable")
        isolated_counts = client.poll_status(run_id, bool)["counts"]
        chunk_ids_at_expiry = list_spooled_chunk_ids()
        late_chunk_ids = wait_until(lambda: list_spooled_chunk_ids() - chunk_ids_at_expiry)
        assert client.poll_status(run_id, bool)["counts"] == isolated_counts
        client.read_schedules(run_id)
        assert client.poll_status(run_id, bool, reads_records=True)["counts"] == isolated_counts

    wait_until(
        lambda: late_chunk_ids <= {event["chunk_id"] for event in cluster.list_acknowledgements()}
    )
    assert client.poll_status(run_id, bool)["counts"][1] > isolated_counts[1]
    client.repeat_command("cancel", run_id)


def stop_storage_majority(harness):
    suite_path, run_id = start_finite_run(harness)
    with kill_nodes(harness.cluster, ["storage-0", "storage-2"]):
        check_submission_is_refused(harness, suite_path)
    assert harness.client.record_final_report(run_id)


def fill_storage_majority(harness):
    _, run_id = start_finite_run(harness)
    with fill_disks(harness.cluster, ["storage-0", "storage-1"]):
        check_submission_is_refused(harness, harness.write_suite("refused", [(2, 2)]))
    assert harness.client.record_final_report(run_id)


def fill_worker_disks(harness):
    """No worker has disk space for 3 s after the first failure. The run completes by itself."""
    cluster, client = harness.cluster, harness.client
    suite_path = write_small_suite(harness)
    # With cached libraries to evict, a worker would make space, and no schedule would fail.
    for name in cluster.list_names("worker"):
        for path in (cluster.disks[name].directory / "artifacts").iterdir():
            path.unlink()
    with fill_disks(cluster, cluster.list_names("worker")):
        run_id = wait_until(lambda: client.submit_run(suite_path))
        wait_until(lambda: "cannot run a schedule" in cluster.read_log("worker-0"))
        time.sleep(3)
    wait_until(lambda: client.record_final_report(run_id))


def fill_worker_disks_with_cached_files(harness):
    """The workers evict the libraries that the run does not need, and complete it on full disks."""
    cluster = harness.cluster
    suite_path = write_small_suite(harness)
    names = cluster.list_names("worker")
    cached_paths = [
        path for name in names for path in (cluster.disks[name].directory / "artifacts").iterdir()
    ]
    with fill_disks(cluster, names):
        finish_run(harness, suite_path)
    assert not all(path.exists() for path in cached_paths)


def cut_isolated_worker_power(harness):
    cluster, client = harness.cluster, harness.client
    run_id = start_run_with_long_ranges(harness)
    spool = cluster.disks["worker-0"].directory / "spool"
    with partition_nodes(cluster, ["worker-0"]):
        chunks = wait_until(lambda: {path: path.read_bytes() for path in spool.glob("*.chunk")})
        wait_until(lambda: set(spool.glob("*.chunk")) - chunks.keys())
        # An acknowledgement from before the partition may have removed a chunk since.
        chunks = {path: content for path, content in chunks.items() if path.exists()}
        with cut_power(cluster, ["worker-0"]):
            assert {path: path.read_bytes() for path in chunks} == chunks
    client.repeat_command("cancel", run_id)


def cut_storage_power(harness):
    """All storage nodes lose power at once. Their disks are read before they can repair them."""
    cluster = harness.cluster
    _, run_id = start_finite_run(harness)
    harness.client.poll_status(run_id, lambda status: status["counts"][1] > 0)
    unsynced_path = cluster.disks["storage-0"].directory / "unsynced"
    unsynced_path.write_text("data")
    with cut_power(cluster, cluster.list_names("storage")):
        assert not unsynced_path.exists() or unsynced_path.read_text() != "data"
        cluster.record_stored_chunks()
    harness.client.poll_status(run_id, bool)
    assert harness.client.record_final_report(run_id)


def replace_storage_disks(harness):
    """Each storage node in turn returns with an empty or an old disk."""
    cluster = harness.cluster
    _, run_id = start_finite_run(harness)
    for fault, name in (
        (restore_old_disk, "storage-0"),
        (wipe_disk, "storage-1"),
        (wipe_disk, "storage-2"),
        (restore_old_disk, "storage-0"),
    ):
        with fault(cluster, [name]):
            harness.client.get_status(run_id)
        cluster.wait_until_healthy()
    assert harness.client.record_final_report(run_id)


def stop_etcd_majority(harness):
    """Without a quorum of etcd, the last known leader accepts and seals runs."""
    suite_path = write_small_suite(harness)
    with kill_nodes(harness.cluster, ["etcd-0", "etcd-1"]):
        finish_run(harness, suite_path)


def wipe_etcd_member_while_peer_lags(harness):
    """The only etcd member that has seen a finished run returns after the two others."""
    cluster = harness.cluster
    suite_path = write_small_suite(harness)
    cluster.kill_processes("etcd-2")
    run_id = finish_run(harness, suite_path)
    with kill_nodes(cluster, ["etcd-1"]):
        with wipe_disk(cluster, ["etcd-0"]):
            pass
        cluster.start_processes("etcd-2")
        wait_until(lambda: cluster.get_health()["etcd-2"] == "healthy")
    wait_until(lambda: harness.client.record_final_report(run_id))
    # The remaining coordinator must learn of the leader's death from etcd-1.
    cluster.wait_until_healthy()
    with kill_nodes(cluster, ["etcd-0", "coordinator-0"]):
        finish_run(harness, suite_path)


def lose_all_etcd_data(harness):
    """First while the other nodes run, then in a cold restart of every node."""
    cluster, client = harness.cluster, harness.client
    suite_path = write_small_suite(harness)
    run_ids = [finish_run(harness, suite_path)]
    client.repeat_command("delete", finish_run(harness, suite_path))
    for stopped_names in (cluster.list_names("etcd"), cluster.node_names):
        cluster.signal_node("worker-0", signal.SIGSTOP)
        run_ids.append(wait_until(lambda: client.submit_run(suite_path)))
        with cut_power(cluster, stopped_names):
            for name in cluster.list_names("etcd"):
                cluster.disks[name].wipe_contents()
        cluster.signal_node("worker-0", signal.SIGCONT)
        assert sorted(wait_until(client.list_runs)["run_ids"]) == sorted(run_ids)
        for run_id in run_ids:
            wait_until(partial(client.record_final_report, run_id))


def replace_etcd_disks(harness):
    """A member with an empty disk, then one with an old disk, rejoins the live quorum."""
    cluster = harness.cluster
    suite_path = write_small_suite(harness)
    for _ in range(2):
        with restore_old_disk(cluster, ["etcd-0"]):
            finish_run(harness, suite_path)
        cluster.wait_until_healthy()
    # The change of the leader needs the vote of the replaced member.
    with kill_nodes(cluster, ["etcd-1", "coordinator-0"]):
        finish_run(harness, suite_path)


def wipe_storage_node_while_peer_lags(harness):
    """The run finishes on a majority that lacks acknowledged chunks, and must not be sealed."""
    cluster = harness.cluster
    suite_path = write_small_suite(harness)
    finish_run(harness, suite_path)  # This gives storage-0 the programs.
    cluster.kill_processes("storage-0")
    harness.record_reference(suite_path, "bound 1")
    run_id = wait_until(lambda: harness.client.submit_run(suite_path, variant="bound 1"))
    harness.client.poll_status(run_id, lambda status: status["status"] == "complete")
    with pause_nodes(cluster, ["worker-0"]):
        harness.client.repeat_command("resume", run_id, "--bound=2", "--detach")
        cluster.kill_processes("storage-2")
        with wipe_disk(cluster, ["storage-1"]):
            cluster.start_processes("storage-0")
        acknowledgement_count = len(cluster.list_acknowledgements())
    wait_until(lambda: len(cluster.list_acknowledgements()) > acknowledgement_count)
    wait_until(
        lambda: all(node["partition_count"] == 0 for node in cluster.get_status()["coordinators"])
    )
    assert harness.client.get_status(run_id) is None
    cluster.start_processes("storage-2")
    wait_until(lambda: harness.client.record_final_report(run_id))


def pause_leader_of_stopping_run(harness):
    """The leader returns after its successor has sealed the run."""
    cluster, client = harness.cluster, harness.client
    suite_path = harness.write_suite("endless", [(12, 5)], bound=5)
    run_id = wait_until(lambda: client.submit_run(suite_path, *SLOW_EXECUTION))
    client.poll_status(run_id, lambda status: status["counts"][1] > 0)
    cluster.signal_node("worker-0", signal.SIGSTOP)  # The seal waits for its results.
    with ThreadPoolExecutor() as executor:
        cancellation = executor.submit(client.repeat_command, "cancel", run_id)
        client.poll_status(run_id, lambda status: status["stop_reason"])
        with pause_nodes(cluster, ["coordinator-0"]):
            cancellation.result()
            digest = client.poll_status(run_id, bool)["digest"]
            cluster.signal_node("worker-0", signal.SIGCONT)
    cluster.wait_until_healthy()
    assert client.poll_status(run_id, bool)["digest"] == digest


def pause_leader_with_half_written_seal(harness):
    """The leader's seal reaches storage-0 only. It returns after another seal has been reported."""
    cluster, client = harness.cluster, harness.client
    suite_path = write_small_suite(harness)
    cluster.kill_processes("coordinator-1", "worker-0")
    run_id = wait_until(lambda: client.submit_run(suite_path))
    read_record = partial(cluster.read_run_record, run_id=run_id)
    submitted_record = wait_until(lambda: read_record("storage-0"))

    with ExitStack() as faults:
        functions = ("Catalog::update_run", "CatalogClient::write_values")
        with pause_at_functions(cluster, "coordinator-0", *functions) as wait_for_pause:
            cluster.start_processes("worker-0")
            wait_for_pause()
            links = [("coordinator-0", name) for name in ("storage-1", "storage-2")]
            faults.enter_context(block_links(cluster, links))
            # Repair would copy the seal to the other storage nodes.
            links = [(name, "storage-0") for name in ("storage-1", "storage-2", "coordinator-1")]
            faults.enter_context(block_links(cluster, links))
        wait_until(lambda: read_record("storage-0") not in ("", submitted_record))
        faults.enter_context(pause_nodes(cluster, ["coordinator-0"]))
        assert "sealing a run" in cluster.read_log("coordinator-0")
        assert wait_until(lambda: read_record("storage-1")) == submitted_record

        cluster.start_processes("coordinator-1")
        digest = client.poll_status(run_id, lambda status: status["status"] == "complete")["digest"]
        assert "sealing a run" in cluster.read_log("coordinator-1")
    cluster.wait_until_healthy()
    with kill_nodes(cluster, ["coordinator-1", "storage-2"]):
        assert client.poll_status(run_id, bool)["digest"] == digest
        cluster.kill_processes("coordinator-0")
        cluster.start_processes("coordinator-0")
        assert client.poll_status(run_id, bool)["digest"] == digest
    wait_until(lambda: client.record_final_report(run_id))


@contextmanager
def delay_first_attempt(harness, handler_name, *command):
    """Yields the result of `command`, whose first attempt coordinator-0 handles after the block."""
    cluster = harness.cluster
    with pause_at_functions(cluster, "coordinator-0", handler_name) as wait_for_pause:
        result = ThreadPoolExecutor().submit(cluster.client.run_command, *command)
        wait_for_pause()
        with block_links(cluster, [(CLIENT_NAME, "coordinator-0")]):
            yield result.result()
    # A coordinator changes the catalog in request order, so this submission follows the attempt.
    with kill_nodes(cluster, ["coordinator-1"]):
        suite_path = harness.write_suite("barrier", [])
        wait_until(lambda: harness.client.submit_run(suite_path))


def delay_refused_deletion(harness):
    """An attempt of a refused `delete` continues after the run has been sealed."""
    cluster, client = harness.cluster, harness.client
    suite_path = harness.write_suite("endless", [(12, 5)], bound=5)
    run_id = wait_until(lambda: client.submit_run(suite_path, *SLOW_EXECUTION))
    with delay_first_attempt(harness, "RunService::remove_run", "delete", run_id) as result:
        assert result.returncode == 2 and "is running" in result.stderr, result
        client.repeat_command("cancel", run_id)
    cluster.client.run_command("report", run_id, exit_codes=(0,))


def delay_undone_drain(harness):
    """An attempt of a successful `drain` continues after `drain --undo`."""
    with delay_first_attempt(
        harness, "Coordinator::Service::drain_worker", "drain", "worker-0"
    ) as result:
        assert result.returncode == 0, result
        harness.client.repeat_command("drain", None, "worker-0", "--undo")
    assert harness.cluster.get_health()["worker-0"] not in ("draining", "drained")
    finish_run(harness, write_small_suite(harness))


SCENARIOS = {
    scenario.__name__: scenario
    for scenario in (
        isolate_worker,
        stop_storage_majority,
        fill_storage_majority,
        fill_worker_disks,
        fill_worker_disks_with_cached_files,
        cut_isolated_worker_power,
        isolate_worker_in_deepening_pass,
        isolate_worker_in_chains,
        replace_pool_workers,
        replace_results_of_faulty_worker,
        keep_teams_apart_during_outages,
        cut_storage_power,
        replace_storage_disks,
        restart_with_full_disks,
        exceed_disk_limit_with_shared_files,
        damage_storage_files,
        stop_etcd_majority,
        wipe_etcd_member_while_peer_lags,
        lose_all_etcd_data,
        replace_etcd_disks,
        wipe_storage_node_while_peer_lags,
        pause_leader_of_stopping_run,
        pause_leader_with_half_written_seal,
        delay_refused_deletion,
        delay_undone_drain,
    )
}
