"""Commands that a fault of the cluster ends exit with 4."""

import signal
import subprocess

import pytest

from support.background_run import make_endless_run_arguments, start_foreground_run
from support.client import COMMAND_TIMEOUT_SECONDS, run_heddle
from support.local_cluster import start_cluster
from support.store_faults import mount_file_system


@pytest.fixture
def cluster(tmp_path):
    with start_cluster(tmp_path, "--workers=1", "--coordinators=1", "--storage=1") as cluster:
        yield cluster


def test_new_worker_on_a_full_disk(cluster, tmp_path):
    cluster.stop_nodes()
    with mount_file_system(tmp_path / "disk", 1) as disk:
        # A directory of a tmpfs needs an inode, but no space.
        subprocess.run(["mount", "-o", "remount,nr_inodes=1", disk], check=True)
        options = (
            "--cluster",
            cluster.cluster_file,
            "--name=worker-0",
            "--directory",
            disk / "node",
        )
        assert "No space left" in run_heddle("node", *options, exit_codes=(4,)).stderr


def test_interrupt_during_an_outage_names_the_running_run(cluster, counter_program):
    arguments = make_endless_run_arguments(counter_program)
    with start_foreground_run(cluster.client, arguments) as (process, run_id):
        cluster.stop_nodes()
        process.send_signal(signal.SIGINT)
        message = process.communicate(timeout=COMMAND_TIMEOUT_SECONDS)[1]
    assert process.returncode == 4
    assert f"may still be running: stop it with `heddle cancel {run_id}`" in message
