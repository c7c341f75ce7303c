"""The suites that the users submit. Their programs are named as faults.listings requires."""

from pathlib import Path
from typing import NamedTuple

from support.client import write_suite
from support.compiler import compile_program
from support.paths import EXAMPLES_DIRECTORY

BOUND_LIMITS = ("--bound=1", "--bound=2")
# The only suite whose records a faulty worker changes.
ENVIRONMENT_SUITE_NAME = "environment"
# Its results go to all storage groups, and only samples find its bug.
LARGE_SUITE_NAME = "large"


class Suite(NamedTuple):
    path: Path
    limit_options: tuple = BOUND_LIMITS  # Ascending. A run has one of them, and may raise it.
    executors: tuple = ("auto",)
    # The text format is a tenth of the size, but it takes one program without a bug.
    listing_format: str = "json"

    @property
    def name(self):
        return self.path.stem


def write_suites(directory, case_count):
    """Returns the suites by name."""

    def write_programs(name, programs):
        named = [{"name": f"program_{index}", **table} for index, table in enumerate(programs)]
        return write_suite(directory / f"{name}.toml", named)

    counter = compile_program("fixtures/counter.c")
    lost_update = compile_program("buggy/atomics/lost_update.c")
    cases = [
        {
            "command": [counter, 2, 1 + index % 2] if index % 50 else [lost_update],
            "env": {"CASE": str(index)},
        }
        for index in range(case_count)
    ]
    environment_counters = [
        {
            "command": [compile_program("fixtures/counter_from_environment.c")],
            "env": {"OPERATION_COUNT": count},
        }
        for count in ("2", "4", "2", "2", "2")
    ]
    wide_programs = [{"command": [counter, *size]} for size in ((7, 2), (8, 1), (3, 4))]
    suites = [
        Suite(write_programs("features", _list_feature_programs()), executors=("auto", "replay")),
        Suite(write_programs("cases", cases), BOUND_LIMITS[case_count > 1000 :]),
        Suite(
            write_programs("wide", wide_programs),
            ("--max-switches=1", "--max-switches=2"),
            executors=("auto", "replay"),
        ),
        Suite(
            write_programs(
                LARGE_SUITE_NAME, [{"command": [compile_program("fixtures/deep_bug.c")]}]
            ),
            listing_format="text",
        ),
        Suite(write_programs(ENVIRONMENT_SUITE_NAME, environment_counters), ("--bound=2",)),
    ]
    return {suite.name: suite for suite in suites}


def _list_feature_programs():
    """Programs with faults, processes, shell commands, weak memory, races and deadlocks."""
    log, term_file, datagrams, failover = (
        EXAMPLES_DIRECTORY / name
        for name in ("group_commit_log", "term_file", "datagram_replication", "process_failover")
    )
    recovery = {"recovery_arguments": ["--recover"]}
    sources = (
        "buggy/weak_memory/delayed_compare_exchange.c",
        "correct/weak_memory/store_buffering.c",
        "buggy/processes/kill_between_writes.c",
        "buggy/processes/race_in_shared_memory.c",
        "buggy/commands/copy_of_incomplete_file.c",
        "buggy/public_reports/receiver_frees_channel.c",
        "buggy/deadlocks/lock_order.c",
        "buggy/time/lease_expires_after_check.c",
    )
    return [
        {"command": [log, "--retry-sync"], "faults": ["sync", "power_loss"], **recovery},
        {"command": [term_file], "faults": ["write", "sync", "metadata", "crash"], **recovery},
        {"command": [datagrams, "--apply-duplicates"], "faults": ["reordering"]},
        {"command": [failover, "--acknowledge-early"], "max_switches": 2},
        *({"command": [compile_program(source)]} for source in sources),
    ]
