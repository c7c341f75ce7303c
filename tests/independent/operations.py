"""Faults, and changes of the storage groups, the pool and the users, in a seeded order."""

import functools
import itertools
import re
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from faults.fault_kinds import cut_power, kill_nodes, pause_nodes, restore_old_disk, wipe_disk
from faults.random_faults import FAULT_DURATIONS_SECONDS, FaultRunner, generate_faults
from support.background_run import wait_until
from support.client import Client, run_heddle

POOL_WORKER_COUNT = 2
FULL_GROUP_SECONDS = 10
GROUP_CHANGE_INTERVAL_SECONDS = 20
MAX_STAGE_WAIT_SECONDS = 60
# What the leader logs when each stage of a drain begins, and how much later a fault may start.
DRAIN_STAGES = {
    "close": ("", 0.5),
    "copy": (r'copying the objects of a storage group" group="{}" state="1"', 0.1),
    "retire": (r'copying the objects of a storage group" group="{}" state="2"', 0),
    "change the map": (r'advancing the drain of a storage group" group="{}" state="2"', 0),
    "erase": (r'advancing the drain of a storage group" group="{}" state="2"', 1),
}


@contextmanager
def slow_links(cluster, names):
    """Each node sends at most 500 kbit/s, and its packets queue for up to 2 s."""

    def change_queues(action, *parameters):
        for name in names:
            command = ["tc", "qdisc", action, "dev", "eth0", "root", *parameters]
            subprocess.run([*cluster.network.get_command_prefix(name), *command], check=True)

    change_queues("add", "tbf", "rate", "500kbit", "burst", "16kb", "latency", "2s")
    yield
    change_queues("delete")


@contextmanager
def fill_disks_to_reserve(cluster, names):
    for name in names:
        cluster.disks[name].fill_space_to_reserve()
    yield
    for name in names:
        cluster.disks[name].release_space()


def list_group_names(number):
    return [f"storage-{3 * number + index}" for index in range(3)]


class GroupFaultRunner(FaultRunner):
    """Also records the end of each fault, and knows that a drained node is never healthy."""

    def start_fault(self, fault, names, duration_seconds):
        @functools.wraps(fault)
        @contextmanager
        def record_interval(cluster, names):
            start_time = time.time()
            with fault(cluster, names):
                yield
            cluster.history.record_event("fault_end", start_time=start_time, nodes=names)

        if fault in (wipe_disk, restore_old_disk) and names[0].startswith("storage"):
            while self._active_faults and not self._are_replaced_disks_caught_up():
                self._end_next_fault()
            wait_until(self._are_replaced_disks_caught_up)
            self._recovering_name = names[0]
        super().start_fault(record_interval, names, duration_seconds)

    def _are_replaced_disks_caught_up(self):
        return self._recovering_name not in self._cluster.node_names or any(
            node["name"] == self._recovering_name
            and (node["is_caught_up"] or node["health"] == "drained")
            for node in self._cluster.get_status()["storage_nodes"]
        )


class Operator:
    def __init__(self, cluster, pool, generator, make_recorder, group_count):
        """`make_recorder` takes a user's name and a Client."""
        self._cluster = cluster
        self._pool = pool
        self._generator = generator
        self._make_recorder = make_recorder
        self._runner = GroupFaultRunner(cluster)
        self._faults = generate_faults(cluster, generator, is_heavy_load=True)
        self._unused_groups = list(range(1, group_count))
        self._further_groups = []
        self._stages = itertools.cycle(generator.sample(list(DRAIN_STAGES), len(DRAIN_STAGES)))
        self._executor = ThreadPoolExecutor(1)
        self._drain = None  # The future of a running drain of the oldest further group.
        self._user_numbers = itertools.count()
        self._pool_processes = [self._start_pool_worker() for _ in range(POOL_WORKER_COUNT)]

    def operate_cluster(self, is_finished, fault_interval_seconds):
        """Returns when is_finished() holds, and no fault or drain is left."""
        weights = {
            self._start_node_fault: 12,
            self._slow_down_links: 2,
            self._fill_group: 2,
            self._cut_off_group: 1,
            self._replace_pool_worker: 3,
            self._remove_user: 0.3,
        }
        group_change_time = fault_time = time.monotonic()
        while not is_finished():
            self._runner.wait_for_seconds(0.2)
            if self._drain and self._drain.done():
                self._remove_drained_group()
            if not self._drain and time.monotonic() > group_change_time:
                self._change_groups()
                group_change_time = time.monotonic() + max(
                    GROUP_CHANGE_INTERVAL_SECONDS, 2 * fault_interval_seconds
                )
            if time.monotonic() > fault_time:
                self._generator.choices(list(weights), weights.values())[0]()
                fault_time = time.monotonic() + self._generator.uniform(
                    0, 2 * fault_interval_seconds
                )
        self._runner.end_faults()
        if self._drain:
            self._remove_drained_group()

    def _start_fault(self, fault, names):
        self._runner.start_fault(fault, names, self._generator.choice(FAULT_DURATIONS_SECONDS))

    def _start_node_fault(self):
        self._runner.start_fault(*next(self._faults))

    def _slow_down_links(self):
        count = self._generator.randint(1, 4)
        self._start_fault(slow_links, self._generator.sample(self._cluster.node_names, count))

    def _fill_group(self):
        """With group 0, the results of small runs go to a further group too."""
        number = self._generator.choice([0, 0, 0, *self._further_groups])
        self._runner.start_fault(
            fill_disks_to_reserve, list_group_names(number), FULL_GROUP_SECONDS
        )

    def _cut_off_group(self):
        names = list_group_names(self._generator.choice([0, *self._further_groups]))
        self._start_fault(self._generator.choice((cut_power, pause_nodes, slow_links)), names)

    def _start_pool_worker(self):
        return self._pool.processes[self._pool.start_worker()]

    def _replace_pool_worker(self):
        signal_number = self._generator.choice((signal.SIGTERM, signal.SIGKILL))
        self._pool_processes.pop(0).send_signal(signal_number)
        self._cluster.history.record_event("pool_change", signal=signal_number.name)
        self._pool_processes.append(self._start_pool_worker())

    def _remove_user(self):
        """The user keeps a copy of the bundle, and tries it after the removal."""
        name, directory = f"guest-{next(self._user_numbers)}", self._cluster.directory
        run_heddle("cluster", "add-user", directory, name, "--admin", exit_codes=(0,))
        bundle = shutil.copytree(directory / "users" / name, directory.with_name(name))
        run_heddle("cluster", "remove-user", directory, name, exit_codes=(0,))
        self._cluster.history.record_event("user", name=name, team=None, is_administrator=False)
        recorder = self._make_recorder(name, Client("--cluster", bundle / "cluster.toml"))
        recorder.run_command("list", None, "--format=json", timeout=3)

    def _change_groups(self):
        if self._unused_groups and len(self._further_groups) < self._generator.choice((1, 2, 2)):
            self._further_groups.append(self._unused_groups.pop(0))
            self._cluster.start_group(self._further_groups[-1])
            self._cluster.history.record_event("group_addition", group=self._further_groups[-1])
            self._runner.start_fault(fill_disks_to_reserve, list_group_names(0), FULL_GROUP_SECONDS)
        elif self._unused_groups:
            self._start_drain(self._further_groups[0])

    def _start_drain(self, number):
        """Starts two faults in the next of the drain's stages."""
        choose, stage = self._generator.choice, next(self._stages)
        pattern, max_delay_seconds = DRAIN_STAGES[stage]
        self._runner.end_faults()
        recorder = self._make_recorder("client", self._cluster.client)

        def try_drain(timeout=None):
            option = f"--storage-group={number}"
            return recorder.run_command("drain", None, option, timeout=timeout).returncode == 0

        self._drain = self._executor.submit(lambda: try_drain(1) or wait_until(try_drain))
        leader_name = self._wait_for_log_line(pattern.format(number))
        time.sleep(self._generator.uniform(0, max_delay_seconds))
        source_names = list_group_names(number)
        self._start_fault(choose((kill_nodes, kill_nodes, pause_nodes)), [leader_name])
        self._start_fault(
            *choose(
                [
                    (cut_power, source_names),
                    (cut_power, list_group_names(0)),
                    (wipe_disk, [choose(source_names)]),
                    (restore_old_disk, [choose(source_names)]),
                    (wipe_disk, [choose(list_group_names(0))]),
                ]
            )
        )
        self._cluster.history.record_event("drain_fault", group=number, stage=stage)

    def _wait_for_log_line(self, pattern):
        """Returns the name of a coordinator whose log matches `pattern` after this call."""
        names = self._cluster.list_names("coordinator")
        paths = {name: self._cluster.directory / name / "log" for name in names}
        offsets = {name: path.stat().st_size for name, path in paths.items()}
        deadline = time.monotonic() + MAX_STAGE_WAIT_SECONDS
        while True:
            for name in names:
                with paths[name].open("rb") as log:
                    log.seek(offsets[name])
                    if re.search(pattern.encode(), log.read()):
                        return name
            assert time.monotonic() < deadline, f"without a fault, no coordinator logged {pattern}"
            time.sleep(0.002)

    def _remove_drained_group(self):
        """Its disks are emptied, so any answer that still needs them fails."""
        self._runner.end_faults()
        self._drain.result()
        self._drain = None
        names = list_group_names(self._further_groups.pop(0))
        self._cluster.remove_nodes(names)
        for name in names:
            self._cluster.disks[name].wipe_contents()
