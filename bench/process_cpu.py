"""Measures the CPU time of process trees on Linux."""

import contextlib
import ctypes
import os
import resource
import statistics
import subprocess
from collections import defaultdict
from pathlib import Path

PR_SET_CHILD_SUBREAPER = 36


def become_subreaper() -> None:
    """Makes orphaned descendants children of this process, so that they stay in its tree."""
    if ctypes.CDLL(None, use_errno=True).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) != 0:
        raise OSError(ctypes.get_errno(), "prctl(PR_SET_CHILD_SUBREAPER) failed")


class ProcessSnapshot:
    """The parent and the CPU time of every process, read from /proc."""

    def __init__(self) -> None:
        self._children: defaultdict[int, list[int]] = defaultdict(list)
        self._cpu_seconds: dict[int, float] = {}
        for directory in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                fields = (directory / "stat").read_bytes().rpartition(b")")[2].split()
                process_id = int(directory.name)
                self._children[int(fields[1])].append(process_id)
                tick_count = sum(map(int, fields[11:15]))  # utime, stime, cutime, cstime
                self._cpu_seconds[process_id] = tick_count / os.sysconf("SC_CLK_TCK")

    def get_tree_cpu_seconds(self, process_id: int) -> float:
        """Returns the user and system time of a process and its descendants, running or ended."""
        children = self._children[process_id]
        return self._cpu_seconds[process_id] + sum(map(self.get_tree_cpu_seconds, children))


def get_children_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def measure_median_cpu_seconds(command: list[str], directory: Path, run_count: int) -> float:
    """Runs `command` in `directory` `run_count` times. Raises CalledProcessError if a run fails.

    The runs use one core, because contention between cores would inflate their CPU time.
    """
    durations = []
    cores = os.sched_getaffinity(0)
    # The child inherits the affinity. A preexec_fn would charge it 5 ms for forking Python.
    os.sched_setaffinity(0, {max(cores)})
    try:
        for _ in range(run_count):
            start_seconds = get_children_cpu_seconds()
            subprocess.run(command, cwd=directory, stdout=subprocess.DEVNULL, check=True)
            durations.append(get_children_cpu_seconds() - start_seconds)
    finally:
        os.sched_setaffinity(0, cores)
    return statistics.median(durations)
