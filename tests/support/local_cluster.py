"""A cluster of processes on loopback, started by `heddle cluster up`."""

import ctypes
import fcntl
import json
import os
import signal
import subprocess
import tomllib
from contextlib import contextmanager

from support.client import Client, run_heddle
from support.paths import BUILD_DIRECTORY

CLONE_NEWNET = 0x40000000


class LocalCluster:
    def __init__(self, directory):
        self.directory = directory
        self.cluster_file = directory / "cluster.toml"
        self.client = Client("--cluster", self.cluster_file)

    def start_nodes(self, *options):
        """Starts the nodes that are down and waits until all are ready."""
        run_heddle("cluster", "up", self.directory, *options, exit_codes=(0,))

    def stop_nodes(self):
        run_heddle("cluster", "down", self.directory, exit_codes=(0,))

    def list_nodes(self):
        """Returns the [[node]] tables of the cluster file."""
        return tomllib.loads(self.cluster_file.read_text())["node"]

    def get_process_id(self, node_name):
        return int((self.directory / node_name / "pid").read_text())

    def signal_node(self, node_name, signal_number=signal.SIGKILL):
        os.kill(self.get_process_id(node_name), signal_number)

    def get_status(self):
        """Returns the JSON output of `heddle cluster status`."""
        arguments = ("cluster", "status", self.directory, "--format", "json")
        return json.loads(run_heddle(*arguments, exit_codes=(0, 4)).stdout)

    def get_health(self):
        """Returns the health of each node, by name."""
        status = self.get_status()
        roles = ("etcd_members", "storage_nodes", "coordinators", "workers")
        return {node["name"]: node["health"] for role in roles for node in status[role]}


def enter_network_namespace():
    """Gives the calling thread and its later children a loopback device of their own.

    Without CAP_SYS_ADMIN it has no effect, and reserve_loopback_ports serializes the clusters.
    """
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


@contextmanager
def reserve_loopback_ports():
    """Excludes the network namespace's other clusters, which could take a stopped node's port."""
    namespace_id = os.stat("/proc/thread-self/ns/net").st_ino
    with open(BUILD_DIRECTORY / "loopback_ports.lock", "w") as lock_file:
        fcntl.lockf(lock_file, fcntl.LOCK_EX, 1, namespace_id)  # One byte per namespace.
        yield


@contextmanager
def start_cluster(directory, *options):
    """Yields a running LocalCluster. `options` are those of `heddle cluster up`."""
    cluster = LocalCluster(directory)
    with reserve_loopback_ports():
        try:
            cluster.start_nodes(*options)
            yield cluster
        finally:
            cluster.stop_nodes()
