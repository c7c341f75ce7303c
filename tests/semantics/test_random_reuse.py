"""Reuse of segments and states changes no record of programs that mix all kinds of state."""

import pytest

from semantics.batches import list_batch_indexes, list_batch_seeds, make_compile_options
from support.compiler import compile_program
from support.executors import compare_executors

BATCH_SIZE = 12
BATCH_INDEXES = list_batch_indexes(2)


@pytest.mark.parametrize("batch_index", list_batch_indexes(1))
def test_executors_agree_on_hidden_state(client, tmp_path, batch_index):
    binary = compile_program("fixtures/random_hidden_state.c", flags=["-O2"])
    seeds = list_batch_seeds(batch_index, 12)
    entries = [{"name": f"seed_{seed}", "command": [binary, seed]} for seed in seeds]
    comparison = compare_executors(client, tmp_path, entries)
    assert comparison.run.report["status"] == "complete"
    for entry in entries:
        comparison.check_program(entry["name"])


@pytest.mark.parametrize("batch_index", BATCH_INDEXES)
def test_executors_agree(client, tmp_path, batch_index):
    binary = compile_program("fixtures/random_operations.c", **make_compile_options(batch_index))
    seeds = list_batch_seeds(batch_index, BATCH_SIZE)
    entries = [{"name": f"seed_{seed}", "command": [binary, seed]} for seed in seeds]
    comparison = compare_executors(client, tmp_path, entries)
    assert comparison.run.report["status"] == "complete"
    assert any(entry["statistics"]["reused_count"] for entry in comparison.run.report["programs"])
    for entry in entries:
        comparison.check_program(entry["name"])
