"""The cache of segments keeps its memory limit, and library calls do not fill it."""

import ctypes
import multiprocessing
import os
import resource
from concurrent.futures import ProcessPoolExecutor

import pytest

from support.compiler import compile_program
from support.executors import explore_with_both_executors

PR_SET_CHILD_SUBREAPER = 36
PROGRAM_MEMORY_MIB = 8
JOB_MEMORY_MIB = 1024
# The budget also covers 128 MiB of tables, and a quarter of it is for one schedule's overflow.
CACHE_LIMIT_MIB = JOB_MEMORY_MIB * 3 // 4 - 128 - 2 * PROGRAM_MEMORY_MIB


def explore_program(client, executor, setup_count):
    # Arguments of equal length give equal addresses.
    command = (compile_program("fixtures/cache_overflow.c"), f"{setup_count:010}")
    options = ["--jobs", 1, "--bound", 3, "--executor", executor]
    return client.explore_program(*command, options=options)


def measure_exploration(client, executor, setup_count):
    """Returns the Run and the peak resident memory of any descendant process in MiB."""
    # The server is an orphan, whose usage counts only if this process adopts and reaps it.
    assert ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) == 0
    run = explore_program(client, executor, setup_count)
    os.wait()
    return run, resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss / 1024


@pytest.mark.usefixtures("unconditional_memoization")
def test_eviction_keeps_records_and_memory_limit(client, monkeypatch):
    monkeypatch.setenv("HEDDLE_JOB_MEMORY_MIB", str(JOB_MEMORY_MIB))
    # A new process excludes the descendants of earlier tests from ru_maxrss. The long setup keeps
    # the default executor from switching to replay.
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as pool:
        run, peak_mib = pool.submit(measure_exploration, client, "auto", 150_000_000).result()
    reference_run = explore_program(client, "replay", 0)

    program = run.get_program()
    assert (program["status"], program["bugs"]) == ("complete", [])
    assert run.list_records() == reference_run.list_records()
    assert program["statistics"]["reused_count"] > 0.9 * program["schedule_count"]
    assert CACHE_LIMIT_MIB < peak_mib <= JOB_MEMORY_MIB + 2 * PROGRAM_MEMORY_MIB


def test_schedule_larger_than_cache_ends_no_process(client, tmp_path, monkeypatch):
    monkeypatch.setenv("HEDDLE_JOB_MEMORY_MIB", "8")
    entry = {"command": [compile_program("fixtures/cache_overflow.c"), 0], "bound": 1}
    statistics = explore_with_both_executors(client, tmp_path, entry).get_program()["statistics"]
    # The end of a process would be a further cause.
    causes = {reason["cause"] for reason in statistics["fallback_reasons"]}
    assert causes - {"replay is faster"} == {"a schedule that does not fit into the cache"}


@pytest.mark.usefixtures("unconditional_memoization")
def test_finished_initializations_do_not_overflow_the_cache(client):
    binary = compile_program("fixtures/frequent_library_calls.cpp")
    program = client.explore_program(binary, options=["--jobs", 1]).get_program()
    assert (program["status"], program["bugs"]) == ("complete", [])
    assert program["statistics"]["reused_count"] > 0
