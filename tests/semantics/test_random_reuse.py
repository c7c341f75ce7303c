"""Reuse of segments and states changes no record of programs that mix all kinds of state."""

import os

import pytest

from support.compiler import COMPILERS, compile_program
from support.executors import compare_executors

BATCH_SIZE = 12
BATCH_COUNT = int(os.environ.get("HEDDLE_RANDOM_BATCH_COUNT", "2"))


@pytest.mark.parametrize("batch_index", range(BATCH_COUNT))
def test_executors_agree(client, tmp_path, batch_index):
    binary = compile_program(
        "fixtures/random_operations.c",
        compiler=COMPILERS[batch_index % 2],
        flags=[f"-O{(batch_index // 2 + 2) % 4}"],
    )
    seeds = range(batch_index * BATCH_SIZE, (batch_index + 1) * BATCH_SIZE)
    entries = [{"name": f"seed_{seed}", "command": [binary, seed]} for seed in seeds]
    comparison = compare_executors(client, tmp_path, entries)
    assert comparison.run.report["status"] == "complete"
    for entry in entries:
        comparison.check_program(entry["name"])
