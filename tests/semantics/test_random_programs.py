"""Heddle's schedules equal the independent enumerator's on seeded random programs."""

import functools
from collections import Counter

import pytest

from semantics.batches import list_batch_indexes, list_batch_seeds, make_compile_options
from support.compiler import compile_text
from support.executors import compare_executors
from support.random_programs import format_c_source, make_random_case

BATCH_SIZE = 26
BATCH_INDEXES = list_batch_indexes(8)


@functools.cache
def make_batch(batch_index):
    seeds = list_batch_seeds(batch_index, BATCH_SIZE)
    return {f"seed_{seed}": make_random_case(seed) for seed in seeds}


def test_programs_cover_every_core_outcome():
    program_counts = Counter(
        outcome
        for batch_index in BATCH_INDEXES
        for case in make_batch(batch_index).values()
        for outcome in {outcome for _, _, outcome in case.schedules}
    )
    for outcome in ("pass", "assertion", "crash", "exit_code", "deadlock"):
        assert program_counts[outcome] >= 10


@pytest.mark.parametrize("batch_index", BATCH_INDEXES)
def test_schedules_equal_enumerator(client, tmp_path, batch_index):
    cases = make_batch(batch_index)
    binary = compile_text(
        format_c_source([case.program for case in cases.values()]),
        **make_compile_options(batch_index),
    )
    programs = [
        {"name": name, "command": [binary, index], "bound": case.bound}
        | ({} if case.max_switches is None else {"max_switches": case.max_switches})
        for index, (name, case) in enumerate(cases.items())
    ]
    comparison = compare_executors(client, tmp_path, programs)

    assert comparison.run.report["status"] == "complete"
    assert any(entry["statistics"]["reused_count"] for entry in comparison.run.report["programs"])
    for name, case in cases.items():
        assert comparison.run.list_schedules(name) == case.schedules, f"{name}: {case.program}"
        comparison.check_program(name)
