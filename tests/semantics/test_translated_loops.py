"""Optimized translations of random loops give the records of native code."""

import pytest

from semantics.batches import list_batch_indexes, make_compile_options
from semantics.loop_programs import generate_sources
from support.compiler import compile_text
from support.executors import compare_executors

SEED_COUNTS_BY_MODE = {"bytes": 1, "races": 2, "fault": 3, "count": 2, "lifetime": 5}
REQUIRED_KINDS_BY_MODE = {
    "bytes": "exit_code",
    "races": "data_race",
    "fault": "crash",
    "count": "hang",
    "lifetime": "use_after_free",
}


@pytest.mark.usefixtures("unconditional_memoization")
@pytest.mark.parametrize("mode", SEED_COUNTS_BY_MODE)
@pytest.mark.parametrize("batch_index", list_batch_indexes(2))
def test_translated_loops_change_no_record(client, tmp_path, batch_index, mode):
    source, hidden_source = generate_sources(batch_index)
    hidden_object = compile_text(
        hidden_source, flags=["-O3", "-mavx2", "-fPIC", "-c"], instrument=False
    )
    binary = compile_text(source, **make_compile_options(batch_index, "-mavx2", hidden_object))
    entries = [
        {
            "name": f"seed_{seed}",
            "command": [binary, mode, seed],
            "bound": 1,
            "max_switches": 1,
            "max_step_accesses": 40_000_000,
            "allow_uninstrumented": ["hidden_*"],
        }
        for seed in range(SEED_COUNTS_BY_MODE[mode])
    ]
    comparison = compare_executors(client, tmp_path, entries)
    kinds = set()
    for name in (entry["name"] for entry in entries):
        records = comparison.check_program(name)
        kinds |= {finding["kind"] for record in records for finding in record["findings"]}
        assert mode in ("lifetime", "count") or comparison.list_fallback_causes(name) == []
    assert REQUIRED_KINDS_BY_MODE[mode] in kinds
