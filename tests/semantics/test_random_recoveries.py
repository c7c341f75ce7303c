"""The executors agree on random programs that crash and recover."""

import pytest

from semantics.batches import list_batch_indexes
from semantics.long_comparison import list_recovery_programs
from support.executors import compare_executors


@pytest.mark.usefixtures("unconditional_memoization")
@pytest.mark.parametrize("batch_index", list_batch_indexes(1))
def test_executors_agree_on_recovery_runs(client, tmp_path, batch_index):
    entries = [
        entry | {"name": f"program_{index}", "bound": 1}
        for index, entry in enumerate(list_recovery_programs(batch_index))
    ]
    comparison = compare_executors(client, tmp_path, entries)
    assert comparison.run.report["status"] == "complete"
    for entry in entries:
        records = comparison.check_program(entry["name"])
        assert any(f":{entry['faults'][-1]}" in record["prefix"] for record in records)
