"""Context managers that start a fault on entry and end it on exit."""

import signal
from contextlib import contextmanager


@contextmanager
def kill_nodes(cluster, names):
    cluster.kill_processes(*names)
    yield
    cluster.start_processes(*names)


@contextmanager
def cut_power(cluster, names):
    cluster.cut_power(*names)
    yield
    cluster.start_processes(*names)


@contextmanager
def pause_nodes(cluster, names):
    for name in names:
        cluster.signal_node(name, signal.SIGSTOP)
    yield
    for name in names:
        cluster.signal_node(name, signal.SIGCONT)


@contextmanager
def kill_test_processes(cluster, names):
    for name in names:
        cluster.signal_test_processes(name, signal.SIGKILL)
    yield


@contextmanager
def pause_test_processes(cluster, names):
    for name in names:
        cluster.signal_test_processes(name, signal.SIGSTOP)
    yield
    for name in names:
        cluster.signal_test_processes(name, signal.SIGCONT)


@contextmanager
def block_links(cluster, links):
    cluster.network.block_links(links)
    yield
    cluster.network.unblock_links(links)


def partition_nodes(cluster, names):
    return block_links(cluster, cluster.network.list_crossing_links(names))


def block_one_direction(cluster, names):
    return block_links(cluster, [(names[0], destination) for destination in names[1:]])


@contextmanager
def fill_disks(cluster, names):
    for name in names:
        cluster.disks[name].fill_space()
    yield
    for name in names:
        cluster.disks[name].release_space()


@contextmanager
def fail_disks(cluster, names):
    """All I/O fails while the processes keep running."""
    cluster.check_processes()
    for name in names:
        cluster.disks[name].cut_power()
    yield
    with kill_nodes(cluster, names):
        for name in names:
            cluster.disks[name].remount_image()


@contextmanager
def wipe_disk(cluster, names):
    with kill_nodes(cluster, names):
        for name in names:
            cluster.disks[name].wipe_contents()
        yield


@contextmanager
def restore_old_disk(cluster, names):
    with kill_nodes(cluster, names):
        for name in names:
            cluster.disks[name].swap_with_backup()
        yield
