"""The workers of a pool, as child processes."""

import re
import subprocess
from contextlib import contextmanager

from support.background_run import wait_until
from support.client import run_heddle
from support.paths import BINARY_DIRECTORY


class WorkerPool:
    def __init__(self, cluster, name):
        run_heddle("cluster", "init", cluster.directory, "--pool", name, exit_codes=(0,))
        self.cluster = cluster
        self.name = name
        self.bundle = cluster.directory / "pools" / name
        self.processes = {}  # By worker ID.
        self.log_paths = {}

    def start_worker(self, *options, environment=None):
        """Returns the ID of the new worker."""
        command = [BINARY_DIRECTORY / "heddle", "node", "--cluster", self.bundle / "cluster.toml"]
        command += ["--pool", self.name, "--jobs", "1", *options]
        log_path = self.cluster.directory / f"{self.name}-{len(self.processes)}.log"
        with log_path.open("w") as log:
            process = subprocess.Popen(command, stdout=log, stderr=log, env=environment)

        def read_worker_id():
            assert process.poll() is None, log_path.read_text()
            return re.search(r'message="node started" node="([^"]+)"', log_path.read_text())

        worker_id = wait_until(read_worker_id)[1]
        self.processes[worker_id] = process
        self.log_paths[worker_id] = log_path
        return worker_id


@contextmanager
def create_pool(cluster, name="spot"):
    """Yields a WorkerPool, and kills its workers afterwards."""
    pool = WorkerPool(cluster, name)
    try:
        yield pool
    finally:
        for process in pool.processes.values():
            process.kill()
            process.wait()
