import os
import signal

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
