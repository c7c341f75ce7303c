"""On generated programs of two and three processes, the schedules are those of process_oracle."""

import functools
from collections import Counter

import pytest

from semantics.batches import list_batch_indexes, list_batch_seeds, make_compile_options
from semantics.process_oracle import format_process_source, make_process_case
from support.compiler import compile_text
from support.executors import compare_executors

BATCH_SIZE = 16
BATCH_INDEXES = list_batch_indexes(4)


@functools.cache
def make_batch(batch_index):
    seeds = list_batch_seeds(batch_index, BATCH_SIZE)
    return {f"seed_{seed}": make_process_case(seed) for seed in seeds}


def test_programs_cover_every_outcome():
    cases = [case for batch_index in BATCH_INDEXES for case in make_batch(batch_index).values()]
    counts = Counter(outcome for case in cases for _, _, outcome in case.schedules)
    assert set(counts) == {"pass", "assertion", "crash", "exit_code", "deadlock"}


@pytest.mark.parametrize("batch_index", BATCH_INDEXES)
def test_schedules_equal_enumerator(client, tmp_path, batch_index):
    cases = make_batch(batch_index)
    source = format_process_source([case.program for case in cases.values()])
    binary = compile_text(source, **make_compile_options(batch_index))
    programs = [
        {"name": name, "command": [binary, index], "bound": case.bound}
        for index, (name, case) in enumerate(cases.items())
    ]
    comparison = compare_executors(client, tmp_path, programs)

    assert comparison.run.report["status"] == "complete"
    for name, case in cases.items():
        assert comparison.run.list_schedules(name) == case.schedules, f"{name}: {case.program}"
        comparison.check_program(name)
