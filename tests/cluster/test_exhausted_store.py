"""A storage node that has opened its store only for reading becomes writable without a restart."""

import os
import select
import subprocess

from support.local_cluster import start_cluster
from support.store_faults import mount_file_system


def set_free_inode_count(directory, free_count):
    status = os.statvfs(directory)
    options = f"remount,nr_inodes={status.f_files - status.f_ffree + free_count}"
    subprocess.run(["mount", "-o", options, directory], check=True)


def kill_node_and_wait(cluster, node_name):
    with open(os.pidfd_open(cluster.get_process_id(node_name))) as process:
        cluster.signal_node(node_name)
        select.select([process], [], [])


def test_node_takes_writes_once_inodes_are_free(tmp_path, counter_program):
    with (
        mount_file_system(tmp_path / "storage-0/data", 256) as data_directory,
        start_cluster(tmp_path, "--workers=1", "--coordinators=1", "--storage=1") as cluster,
    ):
        run = cluster.client.explore_program(counter_program, 2, 1)
        kill_node_and_wait(cluster, "storage-0")
        set_free_inode_count(data_directory, 0)
        cluster.start_nodes()
        assert cluster.client.read_report("report", run.run_id).report == run.report

        set_free_inode_count(data_directory, 1000)
        cluster.client.run_command("delete", run.run_id, exit_codes=(0,))
