"""A program that overflows the cache of segments keeps its records and the memory limit."""

import multiprocessing
import resource
from concurrent.futures import ProcessPoolExecutor

from support.compiler import compile_program
from support.executors import explore_with_both_executors

PROGRAM_MEMORY_MIB = 8
CACHE_LIMIT_MIB = 640 - 2 * PROGRAM_MEMORY_MIB


def measure_exploration(*arguments):
    """Returns the Run and the peak resident memory of any descendant process in MiB."""
    run = explore_with_both_executors(*arguments)
    return run, resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss / 1024


def test_eviction_keeps_records_and_memory_limit(client, tmp_path):
    entry = {"command": [compile_program("fixtures/cache_overflow.c")], "bound": 3}
    # A new process excludes the descendants of earlier tests from ru_maxrss.
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as pool:
        run, peak_mib = pool.submit(measure_exploration, client, tmp_path, entry).result()

    program = run.get_program()
    assert (program["status"], program["bugs"]) == ("complete", [])
    assert program["statistics"]["reused_count"] > 0.9 * program["schedule_count"]
    assert CACHE_LIMIT_MIB < peak_mib <= 1024 + 2 * PROGRAM_MEMORY_MIB
