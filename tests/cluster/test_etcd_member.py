import os
import re
import shutil
import signal
import socket

import pytest

from support.background_run import wait_until
from support.client import run_heddle
from support.etcd_data import open_etcd_data
from support.local_cluster import start_cluster


def test_crashed_etcd_is_restarted_and_an_alarm_is_shown(tmp_path):
    with start_cluster(tmp_path, "--storage=1", "--coordinators=1", "--workers=0") as cluster:
        process_id = cluster.get_process_id("etcd-0")
        os.kill(process_id, signal.SIGQUIT)  # As after a panic, Go exits with 2.
        wait_until(lambda: 'cause="exit code 2"' in (tmp_path / "etcd-0/log").read_text())
        wait_until(lambda: set(cluster.get_health().values()) == {"healthy"})
        assert cluster.get_process_id("etcd-0") != process_id

        cluster.stop_nodes()
        with open_etcd_data(cluster) as call_etcd:
            call_etcd("maintenance/alarm", action="ACTIVATE", memberID=1, alarm="NOSPACE")
        run_heddle("cluster", "up", tmp_path, "--timeout=1ms", exit_codes=(4,))
        wait_until(lambda: cluster.get_health()["etcd-0"] == "faulty")
        assert cluster.get_status()["etcd_members"][0]["alarms"] == ["NOSPACE"]
        assert "alarm NOSPACE" in run_heddle("cluster", "status", tmp_path).stdout


def read_etcd_ids(cluster, node_name):
    """Returns the member ID and the cluster ID with which the node's etcd last became ready."""
    log = (cluster.directory / node_name / "log").read_text()
    pattern = r'published local member.*"local-member-id":"(\w+)".*"cluster-id":"(\w+)"'
    return re.findall(pattern, log)[-1]


@pytest.mark.parametrize("member_count", [1, 3])
def test_members_without_data_never_reuse_an_id(tmp_path, member_count):
    names = [f"etcd-{index}" for index in range(member_count)]
    options = (f"--etcd={member_count}", "--storage=1", "--coordinators=1", "--workers=0")
    with start_cluster(tmp_path, *options) as cluster:
        first_cluster_id = read_etcd_ids(cluster, "etcd-0")[1]
        first_ids = {value for name in names for value in read_etcd_ids(cluster, name)}

        shutil.rmtree((tmp_path / "etcd-0/data").rename(tmp_path / "removed"))
        wait_until(lambda: read_etcd_ids(cluster, "etcd-0")[0] not in first_ids)
        wait_until(lambda: set(cluster.get_health().values()) == {"healthy"})
        second_ids = read_etcd_ids(cluster, "etcd-0")
        assert (second_ids[1] == first_cluster_id) == (member_count > 1)

        cluster.stop_nodes()
        for name in names:
            shutil.rmtree(tmp_path / name / "data/member/wal")
        cluster.start_nodes()
        last_ids = {value for name in names for value in read_etcd_ids(cluster, name)}
        assert len(last_ids) == member_count + 1
        assert last_ids.isdisjoint({*first_ids, *second_ids})


@pytest.mark.parametrize("keeps_data", [False, True])
def test_a_moved_member_replaces_its_former_address(tmp_path, keeps_data):
    options = ("--etcd=3", "--storage=1", "--coordinators=1", "--workers=0")
    with start_cluster(tmp_path, *options) as cluster:
        node = cluster.list_nodes()[0]
        assert node["name"] == "etcd-0"
        with socket.create_server(("127.0.0.1", 0)) as listener:
            new_address = f"127.0.0.1:{listener.getsockname()[1]}"
        cluster.signal_node("etcd-0")
        if not keeps_data:
            shutil.rmtree((tmp_path / "etcd-0/data").rename(tmp_path / "removed"))
        text = cluster.cluster_file.read_text()
        cluster.cluster_file.write_text(text.replace(node["peer_address"], new_address))

        cluster.start_nodes()  # The other members keep running with the former cluster file.
        wait_until(lambda: new_address in (tmp_path / "etcd-1/log").read_text())
        # With a fourth member, the remaining two would have no quorum.
        cluster.signal_node("etcd-2")
        wait_until(lambda: list(cluster.get_health().values()).count("healthy") == 4)
