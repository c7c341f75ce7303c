"""The executors agree on seeded C++ programs that use the standard libraries.

HEDDLE_RANDOM_BATCH_COUNT=250 checks 5,000 programs.
"""

import pytest

from semantics.batches import list_batch_indexes, list_batch_seeds, make_compile_options
from support.compiler import compile_program
from support.executors import compare_executors

BATCH_SIZE = 20


@pytest.mark.parametrize("batch_index", list_batch_indexes(1))
@pytest.mark.usefixtures("unconditional_memoization")
def test_memoized_records_equal_replayed_records(client, tmp_path, batch_index):
    binary = compile_program(
        "fixtures/random_library_calls.cpp", **make_compile_options(batch_index)
    )
    programs = [
        {"name": f"seed_{seed}", "command": [binary], "env": {"SEED": str(seed)}, "bound": 1}
        | {"leak_check": False}
        for seed in list_batch_seeds(batch_index, BATCH_SIZE)
    ]
    comparison = compare_executors(client, tmp_path, programs)
    assert len(comparison.run.report["programs"]) == BATCH_SIZE
    for program in comparison.run.report["programs"]:
        comparison.check_program(program["name"])
        assert (program["status"], program["bugs"]) == ("complete", [])
        assert comparison.list_fallback_causes(program["name"]) == []
