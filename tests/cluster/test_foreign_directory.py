"""A storage node refuses the directory of another cluster, and only that."""

import shutil

import pytest

from compatibility.test_stored_runs import load_fixture, restore_store
from support.client import run_heddle
from support.local_cluster import start_cluster

CLUSTER_OPTIONS = ("--workers=0", "--coordinators=1", "--storage=1")


def test_directory_of_another_cluster_is_refused(tmp_path):
    with start_cluster(tmp_path / "other", *CLUSTER_OPTIONS):
        pass
    with start_cluster(tmp_path / "own", *CLUSTER_OPTIONS) as cluster:
        cluster.stop_nodes()
        run_heddle("cluster", "rotate", cluster.directory, exit_codes=(0,))
        cluster.start_nodes()
        cluster.stop_nodes()
        data_directory = cluster.directory / "storage-0/data"
        shutil.rmtree(data_directory)
        shutil.copytree(tmp_path / "other/storage-0/data", data_directory)
        result = run_heddle("cluster", "up", cluster.directory, exit_codes=(4,))
        assert "belongs to another cluster" in result.stderr


@pytest.mark.parametrize(("foreign_count", "run_count"), [(1, 1), (2, 1), (1, 0), (2, 0)])
def test_unmarked_directory_of_another_cluster_is_refused(
    tmp_path, counter_program, foreign_count, run_count
):
    with start_cluster(tmp_path, f"--workers={run_count}", "--coordinators=1") as cluster:
        for _ in range(run_count):
            cluster.client.explore_program(counter_program, 2, 1)
        expected_listing = cluster.client.run_command("list", exit_codes=(0,)).stdout
        cluster.stop_nodes()
        directories = [tmp_path / f"storage-{index}/data" for index in range(foreign_count)]
        for directory, lines in zip(
            directories, load_fixture("c361bf4_cluster")["stores"], strict=False
        ):
            shutil.rmtree(directory)
            restore_store(lines, directory)
        result = run_heddle("cluster", "up", cluster.directory, exit_codes=(4,))
        assert "belongs to another cluster" in result.stderr

        cluster.stop_nodes()
        for directory in directories:
            assert not list(directory.glob("cluster-*"))
            shutil.rmtree(directory)
        cluster.start_nodes()
        assert cluster.client.run_command("list", exit_codes=(0,)).stdout == expected_listing


def test_only_unmarked_copy_is_accepted_beside_empty_peers(tmp_path, counter_program):
    with start_cluster(tmp_path, "--workers=1", "--coordinators=1") as cluster:
        cluster.signal_node("storage-1")
        run = cluster.client.explore_program(counter_program, 2, 1)
        cluster.stop_nodes()
        for path in tmp_path.glob("storage-*/data/cluster-*"):
            path.unlink()
        shutil.rmtree(tmp_path / "storage-2/data")
        cluster.start_nodes()
        assert cluster.client.read_report("report", run.run_id).report == run.report


def test_bundles_of_storage_nodes_have_the_cluster_id(tmp_path):
    run_heddle("cluster", "init", tmp_path, "db1", "db2", "db3", exit_codes=(0,))
    cluster_id = (tmp_path / "certificates/cluster_id").read_text()
    paths = tmp_path.glob("hosts/*/certificates/cluster_id")
    assert [path.read_text() for path in paths] == [cluster_id] * 3
