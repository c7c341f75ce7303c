"""`cluster status` shows a hung disk, even while nothing is written."""

import subprocess
from contextlib import ExitStack

from faults.disk import Disk
from support.background_run import wait_until
from support.client import run_heddle
from support.local_cluster import start_cluster
from support.store_faults import require_root


def test_idle_nodes_with_frozen_disks_are_faulty(tmp_path):
    require_root("a loop device")
    names = ("storage-0", "storage-1", "worker-0")
    directories = [tmp_path / name / "data" for name in names]
    with ExitStack() as stack:
        for directory in directories:
            Disk(directory)
            stack.callback(subprocess.run, ["umount", "--lazy", directory], check=True)
        cluster = stack.enter_context(start_cluster(tmp_path, "--workers=1", "--coordinators=1"))
        with ExitStack() as freezes:
            for directory in directories:
                subprocess.run(["fsfreeze", "--freeze", directory], check=True)
                freezes.callback(subprocess.run, ["fsfreeze", "--unfreeze", directory], check=True)
            wait_until(lambda: {cluster.get_health()[name] for name in names} == {"faulty"})
            result = run_heddle("cluster", "status", tmp_path, exit_codes=(4,))
            assert result.stdout.count("the disk hangs") >= len(names)
        wait_until(lambda: set(cluster.get_health().values()) == {"healthy"})
