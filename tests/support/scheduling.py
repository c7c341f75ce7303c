"""A pytest plugin that runs the longest tests first, and omits them with --quick.

A group of tests runs in one process, in the order of its file: the tests of a file that use a
module-scoped fixture, or those with the same xdist_group mark. Any other test is its own group.
durations.txt lists the long tests, and --record-durations rewrites it. An outdated entry costs
only time.
"""

import json
import os
import tempfile
from collections import Counter, defaultdict
from pathlib import Path

import pytest
from xdist.scheduler import LoadScheduling

from support.paths import SOURCE_DIRECTORY

DURATIONS_PATH = SOURCE_DIRECTORY / "tests" / "durations.txt"
MIN_RECORDED_SECONDS = 3
UNRECORDED_TEST_SECONDS = 0.5
MAX_QUICK_GROUP_SECONDS = 3
# `heddle` uses every CPU of its affinity mask, so without a limit N processes would start N * N
# executors, and the load would grow with the size of the machine.
CPUS_PER_PROCESS = 4


def pytest_addoption(parser):
    parser.addoption("--quick", action="store_true", help="omit the long tests")
    parser.addoption("--record-durations", action="store_true", help="rewrite tests/durations.txt")


def pytest_configure(config):
    if hasattr(config, "workerinput"):
        limit_cpu_affinity(int(config.workerinput["workerid"].removeprefix("gw")))
    elif config.option.record_durations:
        config.pluginmanager.register(DurationRecorder())


def limit_cpu_affinity(process_index):
    cpus = sorted(os.sched_getaffinity(0))
    indexes = range(process_index, process_index + CPUS_PER_PROCESS)
    os.sched_setaffinity(0, {cpus[index % len(cpus)] for index in indexes})


def read_durations():
    """Returns the recorded seconds by node ID."""
    rows = (line.split(" ", 1) for line in DURATIONS_PATH.read_text().splitlines())
    return {node_id: int(seconds) for seconds, node_id in rows}


class DurationRecorder:
    def __init__(self):
        self.durations = Counter()

    def pytest_runtest_logreport(self, report):
        self.durations[report.nodeid] += report.duration

    def pytest_sessionfinish(self):
        DURATIONS_PATH.write_text(
            "".join(
                f"{round(seconds)} {node_id}\n"
                for node_id, seconds in sorted(self.durations.items())
                if seconds >= MIN_RECORDED_SECONDS
            )
        )


def get_group_name(item):
    if mark := item.get_closest_marker("xdist_group"):
        return mark.args[0]
    definitions = item._fixtureinfo.name2fixturedefs.values()
    has_module_fixture = any(overrides[-1].scope == "module" for overrides in definitions)
    return str(item.path) if has_module_fixture else item.nodeid


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    groups = defaultdict(list)
    for item in items:
        groups[get_group_name(item)].append(item)
    durations = read_durations()

    def estimate_seconds(group):
        return sum(durations.get(item.nodeid, UNRECORDED_TEST_SECONDS) for item in group)

    items.clear()
    for group in sorted(groups.values(), key=estimate_seconds, reverse=True):
        if config.option.quick and estimate_seconds(group) > MAX_QUICK_GROUP_SECONDS:
            config.hook.pytest_deselected(items=group)
        else:
            items += group
    if os.environ.get("PYTEST_XDIST_WORKER") == "gw0" and hasattr(config, "workerinput"):
        group_names = [get_group_name(item) for item in items]
        Path(config.workerinput["group_names_path"]).write_text(json.dumps(group_names))


GROUP_NAMES_FILE = pytest.StashKey()


def pytest_xdist_setupnodes(config):
    """pytest-xdist's controller gets only node IDs, so a worker writes the groups to this file."""
    config.stash[GROUP_NAMES_FILE] = tempfile.NamedTemporaryFile()  # noqa: SIM115


def pytest_configure_node(node):
    node.workerinput["group_names_path"] = node.config.stash[GROUP_NAMES_FILE].name


def pytest_xdist_make_scheduler(config, log):
    return GroupScheduling(config, log) if config.option.dist == "load" else None


class GroupScheduling(LoadScheduling):
    """Gives the next group to the first process that becomes idle.

    A worker starts a test only once it has another one queued. A short test from the end of the
    collection therefore follows each group, so that no long test waits in a busy worker's queue.
    """

    def schedule(self):
        if self.collection is None:
            if not self._check_nodes_have_same_collection():
                return
            self.collection = next(iter(self.node2collection.values()))
            self.pending[:] = range(len(self.collection))
            self.group_names = json.load(self.config.stash[GROUP_NAMES_FILE])
        for node in self.nodes:
            self.check_schedule(node)

    def check_schedule(self, node, duration=0):
        if node.shutting_down or len(self.node2pending[node]) >= 2:
            return
        if self.pending:
            self.send_group(node, self.pending[0])
        if self.pending:
            self.send_group(node, self.pending[-1])
        else:
            node.shutdown()

    def send_group(self, node, test_index):
        name = self.group_names[test_index]
        indexes = [index for index in self.pending if self.group_names[index] == name]
        self.pending[:] = [index for index in self.pending if self.group_names[index] != name]
        self.node2pending[node] += indexes
        node.send_runtest_some(indexes)
