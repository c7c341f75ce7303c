"""The executors agree on seeded random memory accesses, and report each injected defect."""

import os

import pytest

from support.compiler import COMPILERS, compile_program
from support.executors import compare_executors

BATCH_SIZE = 3
BATCH_COUNT = int(os.environ.get("HEDDLE_RANDOM_BATCH_COUNT", "4"))


def compare_batch(client, directory, batch_index, defect, bound):
    """Returns the ExecutorComparison of the seeds of batch `batch_index`."""
    binary = compile_program(
        "fixtures/random_memory.c",
        compiler=COMPILERS[batch_index % 2],
        flags=[f"-O{(2 + batch_index // 2) % 4}", "-mavx2", "-mcx16"],
    )
    programs = [
        {"name": f"seed_{seed}", "command": [binary, seed, defect], "bound": bound}
        for seed in range(batch_index * BATCH_SIZE, (batch_index + 1) * BATCH_SIZE)
    ]
    comparison = compare_executors(client, directory, programs)
    assert len(comparison.run.report["programs"]) == BATCH_SIZE
    return comparison


@pytest.mark.parametrize("batch_index", range(BATCH_COUNT))
def test_race_free_seeds_pass_with_reuse(client, tmp_path, batch_index):
    comparison = compare_batch(client, tmp_path, batch_index, "pass", bound=2)
    for program in comparison.run.report["programs"]:
        comparison.check_program(program["name"])
        assert (program["status"], program["bugs"]) == ("complete", [])
        assert program["statistics"]["reused_count"] > program["schedule_count"] / 2, program


@pytest.mark.parametrize("defect", ["data_race", "use_after_free"])
@pytest.mark.parametrize("batch_index", range(BATCH_COUNT))
def test_injected_defect_is_reported(client, tmp_path, batch_index, defect):
    comparison = compare_batch(client, tmp_path, batch_index, defect, bound=1)
    for program in comparison.run.report["programs"]:
        outcomes = {record["outcome"] for record in comparison.check_program(program["name"])}
        assert outcomes - {"pass"} == {defect}, program["name"]
