import hashlib
from pathlib import Path

import pytest

from support.background_run import (
    FINITE_BOUND,
    list_counter_schedules,
    make_counter_run_arguments,
    make_endless_run_arguments,
    start_run,
    wait_for_schedules,
    wait_until,
)
from support.client import remove_run_details, run_heddle
from support.local_cluster import start_cluster

WORKER_NAMES = [f"worker-{index}" for index in range(4)]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("local cluster")
    with start_cluster(directory, "--workers", len(WORKER_NAMES), "--etcd", 3) as started_cluster:
        yield started_cluster


def test_new_worker_has_its_own_libc_in_the_artifact_cache(cluster):
    mappings = Path(f"/proc/{cluster.get_process_id('worker-3')}/maps").read_text().split()
    libc_path = Path(next(field for field in mappings if field.endswith("/libc.so.6")))
    libc_hash = hashlib.sha256(libc_path.read_bytes()).hexdigest()
    assert (cluster.directory / "worker-3/data/artifacts" / libc_hash).is_file()


def test_report_survives_the_loss_of_nodes_of_each_role(cluster, client, counter_program):
    endless_run_id = start_run(cluster.client, *make_endless_run_arguments(counter_program))
    wait_for_schedules(cluster.client, endless_run_id)
    arguments = make_counter_run_arguments(counter_program, FINITE_BOUND)
    run_id = start_run(cluster.client, *arguments)
    wait_for_schedules(cluster.client, run_id)
    for name in ("etcd-0", "storage-0", "coordinator-0", *WORKER_NAMES[:-1]):
        cluster.signal_node(name)

    # The other run may have finished before the nodes were killed.
    status = cluster.client.read_report("status", endless_run_id).get_program()
    wait_for_schedules(cluster.client, endless_run_id, min_count=status["schedule_count"] + 1)
    cluster.client.run_command("cancel", endless_run_id, exit_codes=(0,))

    run = cluster.client.read_report("wait", run_id)
    assert run.exit_code == 0
    assert run.list_schedules() == list_counter_schedules(FINITE_BOUND)
    expected = client.read_report("run", *arguments)
    assert remove_run_details(run.report) == remove_run_details(expected.report)

    health = cluster.get_health()
    assert health["storage-0"] == health["etcd-0"] == "unreachable"
    wait_until(lambda: cluster.get_health()["etcd-1"] == "healthy")
    surviving_process_id = cluster.get_process_id("storage-1")
    cluster.start_nodes()
    assert cluster.get_process_id("storage-1") == surviving_process_id
    assert list(cluster.get_health().values()) == ["healthy"] * 12


def test_runs_survive_a_restart_of_the_cluster(cluster, lost_update_program):
    run = cluster.client.explore_program(lost_update_program)
    cluster.stop_nodes()
    run_heddle("cluster", "status", cluster.directory, exit_codes=(4,))
    assert cluster.get_health()["etcd-0"] == "unknown"
    cluster.start_nodes()
    assert cluster.client.read_report("report", run.run_id).report == run.report
    prefix = run.get_program()["bugs"][0]["prefix"]
    cluster.client.run_command("replay", "--prefix", prefix, run.run_id, exit_codes=(1,))


def test_drained_worker_returns_to_service(cluster):
    cluster.client.run_command("drain", "worker-1", exit_codes=(0,))
    assert cluster.get_health()["worker-1"] == "drained"
    cluster.client.run_command("drain", "worker-1", "--undo", exit_codes=(0,))
    wait_until(lambda: cluster.get_health()["worker-1"] == "healthy")


def test_second_instance_of_a_node_is_refused(cluster):
    process_id = cluster.get_process_id("storage-1")
    result = cluster.client.run_command("node", "--name", "storage-1", exit_codes=(2,))
    assert "already running" in result.stderr
    assert cluster.get_process_id("storage-1") == process_id


def test_storage_node_count_cannot_change(cluster):
    nodes = cluster.list_nodes()
    result = run_heddle("cluster", "up", cluster.directory, "--storage", 5, exit_codes=(2,))
    assert "has 3 storage nodes" in result.stderr
    assert cluster.list_nodes() == nodes
