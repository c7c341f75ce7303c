"""Reusing the results of search loops with random control flow changes no record."""

import pytest

from semantics.long_comparison import list_search_programs
from support.executors import explore_with_both_executors


@pytest.mark.usefixtures("unconditional_memoization")
def test_generated_searches_change_no_record(client, tmp_path):
    (entry,) = list_search_programs(batch_index=0)
    program = explore_with_both_executors(client, tmp_path, entry).get_program()
    assert (program["status"], program["bugs"]) == ("complete", [])
    assert program["statistics"]["fallback_reasons"] == []
