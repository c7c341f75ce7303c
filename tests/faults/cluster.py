"""A cluster of real processes, each with a network namespace and a disk of its own."""

import re
import subprocess
import time
from datetime import datetime

from faults.disk import Disk
from faults.network import Network
from support.background_run import wait_until
from support.client import run_heddle
from support.local_cluster import LocalCluster
from support.paths import BINARY_DIRECTORY

INIT_OPTIONS = {
    "etcd": "--etcd",
    "storage": "--storage",
    "coordinator": "--coordinators",
    "worker": "--workers",
}
ACKNOWLEDGEMENT_PATTERN = re.compile(
    r'^time=(\S+) .*message="chunk acknowledged" run="(\S+)" chunk="(\w{64})"', re.MULTILINE
)
CHUNK_KEY_PATTERN = re.compile(r"^d\S+/c\w{16}(\w{64})", re.MULTILINE)


class FaultCluster(LocalCluster):
    def __init__(self, directory, history, worker_count):
        super().__init__(directory)
        self.history = history
        counts = {"etcd": 3, "storage": 3, "coordinator": 2, "worker": worker_count}
        self.node_names = [f"{role}-{index}" for role in counts for index in range(counts[role])]
        self.network = Network(self.node_names)
        options = [
            f"{option}={','.join(map(self.network.addresses.get, self.list_names(role)))}"
            for role, option in INIT_OPTIONS.items()
        ]
        run_heddle("cluster", "init", directory, *options, exit_codes=(0,))
        self.disks = {name: Disk(directory / name / "data") for name in self.node_names}
        self._processes = {}
        self.start_processes(*self.node_names)
        self.wait_until_healthy()

    def list_names(self, role):
        return [name for name in self.node_names if name.startswith(role)]

    def start_processes(self, *names):
        self.history.record_event("start", nodes=names)
        for name in names:
            command = [*self.network.get_command_prefix(name), BINARY_DIRECTORY / "heddle", "node"]
            command += ["--cluster", self.cluster_file, "--name", name]
            with (self.directory / name / "log").open("a") as log:
                self._processes[name] = subprocess.Popen(command, stdout=log, stderr=log)

    def kill_processes(self, *names):
        self.check_processes()
        self.history.record_event("kill", nodes=names)
        for name in names:
            self._processes[name].kill()
        for name in names:
            self._processes.pop(name).wait()

    def get_process_id(self, node_name):
        return self._processes[node_name].pid

    def cut_power(self, *names):
        self.history.record_event("power_loss", nodes=names)
        for name in names:
            self.disks[name].cut_power()
        self.kill_processes(*names)
        for name in names:
            self.disks[name].remount_image()

    def check_processes(self):
        for name, process in self._processes.items():
            assert process.poll() is None, f"{name} exited with code {process.returncode}"

    def wait_until_healthy(self):
        def is_healthy():
            self.check_processes()
            health = self.get_health()
            names = set(self.node_names) - set(self.list_names("etcd"))
            return all(health.get(name) == "healthy" for name in names)

        wait_until(is_healthy)

    def list_acknowledgements(self):
        """Returns what the nodes have logged as acknowledged by a majority."""
        return [
            {
                "time": datetime.fromisoformat(timestamp).timestamp(),
                "node": name,
                "run_id": run_id,
                "chunk_id": chunk_id,
            }
            for name in self.node_names
            for timestamp, run_id, chunk_id in ACKNOWLEDGEMENT_PATTERN.findall(
                (self.directory / name / "log").read_text(errors="replace")
            )
        ]

    def record_stored_chunks(self):
        """Reads the disks of the storage nodes, which must be stopped, with RocksDB's own tool."""
        start_time = time.time()
        chunk_ids_by_node = {}
        for name in self.list_names("storage"):
            command = ["ldb", f"--db={self.disks[name].directory / 'store'}", "scan", "--no_value"]
            keys = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout
            chunk_ids_by_node[name] = CHUNK_KEY_PATTERN.findall(keys)
        self.history.record_event("disks", time=start_time, chunk_ids_by_node=chunk_ids_by_node)
