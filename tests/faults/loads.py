"""The suites that the clients of the random fault run submit."""

from pathlib import Path
from typing import NamedTuple

from faults.harness import SLOW_EXECUTION
from faults.recording_client import VARIANT_COMMANDS
from support.background_run import wait_until
from support.client import write_suite
from support.compiler import compile_program

# Five such runs fill one page of the coordinators' run list.
PADDED_NAME = "program_0_".ljust(900_000, "x")
PADDED_RUN_COUNT = 7


class Load(NamedTuple):
    """The work of one client."""

    suite_path: Path
    options: tuple = ()
    deletion_probability: float = 0.2


def prepare_loads(harness, is_heavy_load):
    """Returns the loads, after recording their fault-free results."""
    mixed_commands = [
        [compile_program("fixtures/chained_batches.c")],
        [compile_program("fixtures/racy_counter.c"), 8 if is_heavy_load else 2],
        [compile_program("buggy/public_reports/receiver_frees_channel.c")],
    ]
    loads = [
        Load(harness.write_suite("small", [(2, 4), (3, 4)]), SLOW_EXECUTION),
        Load(harness.write_commands("mixed", mixed_commands)),
    ]
    if is_heavy_load:
        loads += _list_heavy_loads(harness)
        _fill_run_list(harness)
    for suite_path in {load.suite_path for load in loads}:
        for variant in VARIANT_COMMANDS:
            harness.record_reference(suite_path, variant)
    return loads


def _list_heavy_loads(harness):
    # The workers exchange its segments. It has no bug, so its runs exit with 0 or 3.
    shared_program = compile_program("fixtures/chained_batches.c", flags=("-O1", "-DBATCH_COUNT=6"))
    # Only runs that are soon deleted have these files, so uploads race with their removal.
    transient_sources = ("buggy/memory/aba.c", "buggy/deadlocks/lock_order.c")
    transient_commands = [[compile_program(source)] for source in transient_sources]
    return [
        Load(harness.write_suite("medium", [(3, 8), (4, 3)]), SLOW_EXECUTION),
        Load(harness.write_suite("large", [(4, 6)])),
        *[Load(harness.write_commands("shared", [[shared_program]]))] * 2,
        *[Load(harness.write_commands("transient", transient_commands), (), 1)] * 2,
    ]


def _fill_run_list(harness):
    program = {"name": PADDED_NAME, "command": [compile_program("fixtures/counter.c"), 0, 0]}
    suite_path = write_suite(harness.directory / "padded.toml", [program])
    harness.record_reference(suite_path)
    for _ in range(PADDED_RUN_COUNT):
        run_id = wait_until(lambda: harness.client.submit_run(suite_path))
        assert harness.client.record_final_report(run_id)
