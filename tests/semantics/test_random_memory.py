"""The executors agree on seeded random memory accesses, and report each injected defect."""

import pytest

from semantics.batches import list_batch_indexes, list_batch_seeds, make_compile_options
from support.compiler import compile_program
from support.executors import compare_executors

BATCH_SIZE = 3
BATCH_INDEXES = list_batch_indexes(4)


def compare_batch(client, directory, batch_index, defect, bound):
    """Returns the ExecutorComparison of the seeds of batch `batch_index`."""
    flags = ("-mavx2", "-mcx16", f"-DSCALE={8 if batch_index % 4 in (0, 3) else 1}")
    binary = compile_program(
        "fixtures/random_memory.c", **make_compile_options(batch_index, *flags)
    )
    programs = [
        {"name": f"seed_{seed}", "command": [binary, seed, defect], "bound": bound}
        for seed in list_batch_seeds(batch_index, BATCH_SIZE)
    ]
    comparison = compare_executors(client, directory, programs)
    assert len(comparison.run.report["programs"]) == BATCH_SIZE
    return comparison


@pytest.mark.parametrize("batch_index", BATCH_INDEXES)
@pytest.mark.usefixtures("unconditional_memoization")
def test_race_free_seeds_pass_with_reuse(client, tmp_path, batch_index):
    comparison = compare_batch(client, tmp_path, batch_index, "pass", bound=2)
    for program in comparison.run.report["programs"]:
        comparison.check_program(program["name"])
        assert (program["status"], program["bugs"]) == ("complete", [])
        assert program["statistics"]["reused_count"] > program["schedule_count"] / 2, program


@pytest.mark.parametrize("defect", ["data_race", "use_after_free"])
@pytest.mark.parametrize("batch_index", BATCH_INDEXES)
def test_injected_defect_is_reported(client, tmp_path, batch_index, defect):
    comparison = compare_batch(client, tmp_path, batch_index, defect, bound=1)
    for program in comparison.run.report["programs"]:
        outcomes = {record["outcome"] for record in comparison.check_program(program["name"])}
        assert outcomes - {"pass"} == {defect}, program["name"]
