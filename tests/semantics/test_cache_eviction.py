"""The cache of segments keeps its memory limit, and library calls do not fill it."""

import multiprocessing
import resource
from concurrent.futures import ProcessPoolExecutor

from support.compiler import compile_program

PROGRAM_MEMORY_MIB = 8
CACHE_LIMIT_MIB = 640 - 2 * PROGRAM_MEMORY_MIB


def measure_exploration(client, executor, setup_count):
    """Returns the Run and the peak resident memory of any descendant process in MiB."""
    # Arguments of equal length give equal addresses.
    command = (compile_program("fixtures/cache_overflow.c"), f"{setup_count:010}")
    options = ["--jobs", 1, "--bound", 3, "--executor", executor]
    run = client.explore_program(*command, options=options)
    return run, resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss / 1024


def test_eviction_keeps_records_and_memory_limit(client):
    # A new process excludes the descendants of earlier tests from ru_maxrss. The long setup keeps
    # the default executor from switching to replay.
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as pool:
        run, peak_mib = pool.submit(measure_exploration, client, "auto", 150_000_000).result()
    reference_run, _ = measure_exploration(client, "replay", 0)

    program = run.get_program()
    assert (program["status"], program["bugs"]) == ("complete", [])
    assert run.list_records() == reference_run.list_records()
    assert program["statistics"]["reused_count"] > 0.9 * program["schedule_count"]
    assert CACHE_LIMIT_MIB < peak_mib <= 1024 + 2 * PROGRAM_MEMORY_MIB


def test_finished_initializations_do_not_overflow_the_cache(client):
    binary = compile_program("fixtures/frequent_library_calls.cpp")
    program = client.explore_program(binary, options=["--jobs", 1]).get_program()
    assert (program["status"], program["bugs"]) == ("complete", [])
    assert program["statistics"]["reused_count"] > 0
