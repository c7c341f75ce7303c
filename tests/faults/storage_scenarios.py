"""Scenarios in which storage nodes run out of space or have damaged files."""

import random
import shutil
import time
from functools import partial

from faults.fault_kinds import kill_nodes, wipe_disk
from faults.harness import SLOW_EXECUTION
from faults.scenario_steps import finish_run, write_small_suite
from support.background_run import wait_until
from support.client import run_heddle, write_suite
from support.compiler import compile_program
from support.store_faults import damage_manifest_length, fill_file_system


def list_storage_values(cluster, key):
    return [node[key] for node in cluster.get_status()["storage_nodes"]]


def restart_nodes(cluster, names):
    cluster.kill_processes(*names)
    cluster.start_processes(*names)


def write_suite_with_files(harness, name, file_names):
    """Each file has 4 MiB of random bytes, which depend on its name only."""
    for file_name in file_names:
        (harness.directory / file_name).write_bytes(random.Random(file_name).randbytes(4 << 20))
    command = [compile_program("fixtures/counter.c"), 2, 1]
    program = {"name": "counter", "command": command, "files": file_names}
    return write_suite(harness.directory / f"{name}.toml", [program])


def store_run_with_files(harness, name, file_names):
    suite_path = write_suite_with_files(harness, name, file_names)
    return wait_until(lambda: harness.client.submit_run(suite_path, waits=True))


def restart_with_full_disks(harness):
    """The disks fill in turn, so storage-2 alone has the last chunks."""
    cluster, client = harness.cluster, harness.client
    sealed_id = store_run_with_files(harness, "sealed", ["first", "second"])
    suite_path = harness.write_suite("endless", [(12, 5)], bound=5)
    running_id = wait_until(lambda: client.submit_run(suite_path, *SLOW_EXECUTION))
    # Opening a store compresses its write-ahead log, which must not free space later.
    restart_nodes(cluster, cluster.list_names("storage"))
    cluster.wait_until_healthy()

    def lacks_objects(index):
        counts = list_storage_values(cluster, "object_count")
        return counts[index] < counts[index + 1]

    for index, name in enumerate(cluster.list_names("storage")):
        fill_file_system(cluster.disks[name].directory, -(1 << 20))
        if index < 2:
            wait_until(partial(lacks_objects, index))
    restart_nodes(cluster, cluster.node_names)

    assert wait_until(client.list_runs)["run_ids"] == [running_id, sealed_id]
    assert client.get_status(sealed_id, "report")["status"] == "complete"
    assert client.run_command("cancel", running_id) is not None
    assert client.get_status(running_id, "report")["status"] == "incomplete"
    status = run_heddle("cluster", "status", cluster.directory, exit_codes=(4,))
    assert status.stdout.count("the disk is full") >= 3
    assert list_storage_values(cluster, "health") == ["faulty"] * 3
    assert client.run_command("delete", sealed_id) is not None
    cluster.wait_until_healthy()
    finish_run(harness, write_small_suite(harness))


def exceed_disk_limit_with_shared_files(harness):
    """The oldest run's own file is larger than the excess, so retention deletes only that run."""
    cluster, client = harness.cluster, harness.client
    run_ids = [store_run_with_files(harness, name, ["shared", name]) for name in "abcd"]
    restart_nodes(cluster, cluster.list_names("storage"))  # This compresses the write-ahead logs.
    cluster.wait_until_healthy()
    limit_mib = (max(list_storage_values(cluster, "used_bytes")) >> 20) - 1
    config = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(f"retention_disk_mib = {limit_mib}\n{config}")
    harness.history.record_event("disk_limit_expiry", run_id=run_ids[0])
    with kill_nodes(cluster, ["storage-2"]):
        restart_nodes(cluster, cluster.list_names("coordinator"))
        wait_until(lambda: run_ids[0] not in wait_until(client.list_runs)["run_ids"])
    cluster.wait_until_healthy()
    wait_until(lambda: max(list_storage_values(cluster, "used_bytes")) < limit_mib << 20)
    time.sleep(1)  # The leader checks the limit twice in this time.
    assert wait_until(client.list_runs)["run_ids"] == run_ids[:0:-1]


def damage_storage_files(harness):
    """Two nodes in turn drop a table file but keep later writes. Then the third loses its disk."""
    cluster, client = harness.cluster, harness.client
    names = cluster.list_names("storage")
    stores = [cluster.disks[name].directory / "store" for name in names]
    with kill_nodes(cluster, ["storage-1"]):
        backup = shutil.copytree(stores[1], harness.directory / "backup")
    suite_path = write_small_suite(harness)
    harness.record_reference(suite_path, "bound 1")
    run_id = wait_until(lambda: client.submit_run(suite_path, variant="bound 1", waits=True))
    restart_nodes(cluster, names)  # This moves each write-ahead log into a table file.
    cluster.wait_until_healthy()
    client.repeat_command("resume", run_id, "--bound=2", "--detach")
    wait_until(lambda: client.record_final_report(run_id))

    with kill_nodes(cluster, ["storage-0"]):
        damage_manifest_length(stores[0])
    cluster.wait_until_healthy()
    with kill_nodes(cluster, ["storage-1"]):
        shutil.copytree(backup, stores[1], dirs_exist_ok=True)
    cluster.wait_until_healthy()
    with wipe_disk(cluster, ["storage-2"]):
        pass
    wait_until(lambda: client.record_final_report(run_id))
    for name in names[:2]:
        assert "store is damaged" in cluster.read_log(name)
