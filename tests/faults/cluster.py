"""A cluster of real processes, each with a network namespace and a disk of its own."""

import glob
import hashlib
import os
import re
import subprocess
import time
from collections import defaultdict
from contextlib import suppress
from datetime import datetime
from pathlib import Path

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
CHUNK_ENTRY_PATTERN = re.compile(r"^d(\S+)/c\w{16}(\w{64}) : 0x(\w+)", re.MULTILINE)


def decode_varints(data):
    value = shift = 0
    for byte in data:
        value, shift = value | (byte & 0x7F) << shift, shift + 7
        if byte < 0x80:
            yield value
            value = shift = 0


def list_chunks(store_directory):
    """Returns the IDs of all chunk keys, and of those whose bytes are not on the disk.

    It reads the keys with RocksDB's own tool.
    """
    command = ["ldb", f"--db={store_directory}", "scan", "--from=d", "--to=e", "--value_hex"]
    entries = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout
    chunk_ids, damaged_ids = [], []
    for run_id, chunk_id, hex_value in CHUNK_ENTRY_PATTERN.findall(entries):
        value = bytes.fromhex(hex_value)
        if value[0] == 0xFF:
            offset, size = decode_varints(value[1:])
            file_name = hashlib.sha256(run_id.encode()).hexdigest()[:32] + ".chunks"
            with (store_directory / file_name).open("rb") as file:
                value = os.pread(file.fileno(), size, offset)
        chunk_ids.append(chunk_id)
        if hashlib.sha256(value[1:]).hexdigest() != chunk_id:
            damaged_ids.append(chunk_id)
    return chunk_ids, damaged_ids


class FaultCluster(LocalCluster):
    def __init__(self, directory, history, worker_count, retention_seconds, group_count):
        """Only the first storage group is started."""
        super().__init__(directory)
        self.history = history
        self.retention_seconds = retention_seconds
        counts = {"etcd": 3, "storage": 3 * group_count, "coordinator": 2, "worker": worker_count}
        self.node_names = [f"{role}-{index}" for role in counts for index in range(counts[role])]
        self.network = Network(self.node_names)
        options = [
            f"{option}={','.join(map(self.network.addresses.get, self.list_names(role)))}"
            for role, option in INIT_OPTIONS.items()
        ]
        options.append(f"--storage-groups={group_count}")
        run_heddle("cluster", "init", directory, *options, exit_codes=(0,))
        self.add_worker_setting('shared_cache_directory = "shared_cache"')
        self.cluster_file.write_text(
            f'retention_age = "{retention_seconds}s"\n'
            + re.sub(r"(?m)^retention_age.*\n", "", self.cluster_file.read_text())
        )
        history.record_event("configuration", retention_seconds=retention_seconds)
        self.disks = {name: self._create_disk(name) for name in self.node_names}
        self.pools = []
        further_names = self.list_names("storage")[3:]
        self._processes = {}
        self._log_offsets = {}  # Where the log of each node's current process begins.
        self.node_names = [name for name in self.node_names if name not in further_names]
        self.start_processes(*self.node_names)
        self.wait_until_healthy()

    def _create_disk(self, name):
        """Workers after the second share segments, so their work files need one file system."""
        data_directory = self.directory / name / "data"
        if name not in self.list_names("worker")[2:]:
            return Disk(data_directory)
        disk = Disk(data_directory.with_name("disk"))
        data_directory.mkdir(mode=0o700)
        for store_name in ("spool", "artifacts"):
            (disk.directory / store_name).mkdir()
            (data_directory / store_name).symlink_to(Path("../disk", store_name))
        return disk

    def list_names(self, role):
        return [name for name in self.node_names if name.startswith(role)]

    def start_group(self, number):
        """Returns the names of the group's nodes, which have not yet joined."""
        names = [f"storage-{3 * number + index}" for index in range(3)]
        self.node_names += names
        self.start_processes(*names)
        return names

    def remove_nodes(self, names):
        self.kill_processes(*names)
        self.node_names = [name for name in self.node_names if name not in names]

    def add_worker_setting(self, line):
        """Adds `line` to each worker's table. It applies from the worker's next start."""
        config = self.cluster_file.read_text()
        self.cluster_file.write_text(re.sub(r"role = .worker.\n", rf"\g<0>{line}\n", config))

    def start_processes(self, *names):
        self.history.record_event("start", nodes=names)
        for name in names:
            command = [*self.network.get_command_prefix(name), BINARY_DIRECTORY / "heddle", "node"]
            command += ["--cluster", self.cluster_file, "--name", name]
            with (self.directory / name / "log").open("a") as log:
                self._log_offsets[name] = len(self.read_log(name))
                self._processes[name] = subprocess.Popen(
                    command, stdout=log, stderr=log, process_group=0
                )

    def kill_processes(self, *names):
        self.check_processes()
        self.history.record_event("kill", nodes=names)
        for name in names:
            self._processes[name].kill()
        for name in names:
            self._processes.pop(name).wait()

    def get_process_id(self, node_name):
        return self._processes[node_name].pid

    def signal_node(self, node_name, signal_number):
        """An etcd node has two processes."""
        send_signal = os.killpg if node_name.startswith("etcd") else os.kill
        send_signal(self.get_process_id(node_name), signal_number)

    def signal_test_processes(self, worker_name, signal_number):
        """Sends the signal to all descendants of the worker, but not to the worker."""
        children_by_parent = defaultdict(list)
        for entry in filter(str.isdigit, os.listdir("/proc")):
            with suppress(FileNotFoundError, ProcessLookupError):
                fields = Path("/proc", entry, "stat").read_text().rpartition(")")[2].split()
                children_by_parent[int(fields[1])].append(int(entry))
        process_ids = children_by_parent[self.get_process_id(worker_name)]
        while process_ids:
            process_id = process_ids.pop()
            process_ids += children_by_parent[process_id]
            with suppress(ProcessLookupError):
                os.kill(process_id, signal_number)

    def list_sharing_workers(self):
        """Returns the workers that now have a cache of segments in common with another worker."""
        names = {str(process.pid): name for name, process in self._processes.items()}
        names_by_program = defaultdict(set)
        cache_directory = self.directory / "shared_cache"
        # Unlike Path.glob, this ignores a directory that a worker removes meanwhile.
        for link in map(cache_directory.joinpath, glob.glob("*/*.*", root_dir=cache_directory)):
            with suppress(FileNotFoundError, KeyError):
                names_by_program[link.with_suffix("")].add(names[link.readlink().parts[2]])
        return {name for group in names_by_program.values() if len(group) > 1 for name in group}

    def cut_power(self, *names):
        self.check_processes()
        self.history.record_event("power_loss", nodes=names)
        for name in names:
            self.disks[name].cut_power()
        self.kill_processes(*names)
        for name in names:
            self.disks[name].remount_image()

    def check_processes(self):
        for name, process in self._processes.items():
            assert process.poll() is None or self._has_failed_to_start(name), (
                f"{name} exited with code {process.returncode}"
            )

    def _has_failed_to_start(self, name):
        """A node exits with 4, for systemd to restart it, if its disk fails while it starts."""
        log = self.read_log(name)[self._log_offsets[name] :]
        return (
            self._processes[name].returncode == 4
            and not self.disks[name].has_power
            and 'message="node started"' not in log
            and "Input/output error" in log
        )

    def wait_until_healthy(self):
        def is_healthy():
            self.check_processes()
            health = self.get_health()
            return all(health.get(name) == "healthy" for name in self.node_names)

        wait_until(is_healthy)

    def read_log(self, name):
        return (self.directory / name / "log").read_text(errors="replace")

    def list_acknowledgements(self):
        """Returns what the nodes have logged as acknowledged by a majority."""
        logs = {name: self.read_log(name) for name in self._log_offsets}
        for pool in self.pools:
            logs |= {name: path.read_text() for name, path in pool.log_paths.items()}
        return [
            {
                "time": datetime.fromisoformat(timestamp).timestamp(),
                "node": name,
                "run_id": run_id,
                "chunk_id": chunk_id,
            }
            for name, log in logs.items()
            for timestamp, run_id, chunk_id in ACKNOWLEDGEMENT_PATTERN.findall(log)
        ]

    def read_run_record(self, node_name, run_id):
        """Returns the node's catalog record in hexadecimal, or "" if it cannot be read now."""
        store_option = f"--db={self.disks[node_name].directory / 'store'}"
        command = ["ldb", store_option, "get", "--value_hex", f"kruns/{run_id}"]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        return result.stdout if result.stdout.startswith("0x") else ""

    def record_stored_chunks(self):
        """Reads the disks of the storage nodes, which must be stopped."""
        start_time = time.time()
        chunk_ids_by_node, damaged_ids_by_node = {}, {}
        for name in self.list_names("storage"):
            store_directory = self.disks[name].directory / "store"
            chunk_ids_by_node[name], damaged_ids_by_node[name] = list_chunks(store_directory)
        group_numbers = {node["name"]: node.get("group", 0) for node in self.list_nodes()}
        self.history.record_event(
            "disks",
            time=start_time,
            chunk_ids_by_node=chunk_ids_by_node,
            damaged_ids_by_node=damaged_ids_by_node,
            group_numbers=group_numbers,
        )
