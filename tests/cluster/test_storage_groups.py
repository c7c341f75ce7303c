import shutil

import pytest

from support.background_run import start_run, wait_until
from support.client import run_heddle
from support.compiler import compile_program
from support.local_cluster import start_cluster


def list_group_values(cluster, group_number, key):
    nodes = cluster.get_status()["storage_nodes"]
    return [node[key] for node in nodes if node["group"] == group_number]


def test_group_is_added_and_drained_while_a_run_goes_on(tmp_path):
    with start_cluster(tmp_path, "--workers=2") as cluster:
        client = cluster.client
        old_file = shutil.copy(cluster.cluster_file, tmp_path / "old_cluster.toml")
        run_id = start_run(client, "--bound=9", "--", compile_program("fixtures/counter.c"), 4, 3)
        cluster.start_nodes("--storage-groups=3")
        names = [node["name"] for node in cluster.list_nodes() if node.get("group") == 1]
        assert names == ["storage-3", "storage-4", "storage-5"]
        wait_until(lambda: min(list_group_values(cluster, 1, "object_count")) > 0)
        earlier_count = client.read_report("status", run_id).get_program()["schedule_count"]

        # A client needs no new cluster file.
        result = run_heddle("drain", "--cluster", old_file, "--storage-group=1", exit_codes=(0,))
        assert "storage group 1 is drained" in result.stderr
        for name in names:
            cluster.signal_node(name)
        assert list_group_values(cluster, 1, "health") == ["drained"] * 3
        assert "group 2" in run_heddle("cluster", "status", tmp_path, exit_codes=(0,)).stdout
        client.run_command("cancel", run_id, exit_codes=(0,))
        count = client.read_report("report", run_id).get_program()["schedule_count"]
        listing = run_heddle("schedules", run_id, "--cluster", old_file, exit_codes=(0,)).stdout
        assert listing.count("\n") == count >= earlier_count

        # The deletions in a drained directory would spread to the peers.
        cluster.stop_nodes()
        arguments = ("--name=storage-6", "--directory", tmp_path / "storage-3")
        result = run_heddle("node", "--cluster", cluster.cluster_file, *arguments, exit_codes=(2,))
        assert "has the data of storage group 1, but this node is in group 2" in result.stderr
        result = run_heddle("cluster", "up", tmp_path, "--storage-groups=2", exit_codes=(2,))
        assert "--storage-groups 2 is too low" in result.stderr


def test_init_divides_the_storage_hosts(tmp_path):
    arguments = ("cluster", "init", tmp_path, "a", "b", "c", "--storage=a,b,c,c,d,e")
    assert "twice" in run_heddle(*arguments, exit_codes=(2,)).stderr
    assert "one size" in run_heddle(*arguments, "--storage-groups=4", exit_codes=(2,)).stderr
    run_heddle(*arguments, "--storage-groups=2", exit_codes=(0,))
    text = (tmp_path / "cluster.toml").read_text()
    assert text.count("group = 1") == 3
    assert 'name = "storage-3"\nrole = "storage"\ngroup = 1\nhost = "c"' in text


@pytest.mark.parametrize("arguments", [(), ("worker-0", "--storage-group=1")])
def test_drain_needs_one_subject(arguments, tmp_path):
    result = run_heddle("drain", "--cluster", tmp_path / "none", *arguments, exit_codes=(2,))
    assert "--storage-group" in result.stderr
