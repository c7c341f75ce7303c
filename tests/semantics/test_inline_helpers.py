"""Optimized code that does the work of a helper gives the records of the helper."""

import pytest

from support.compiler import compile_program
from support.executors import compare_executors

# The argument of inline_helpers.cpp, and the findings of its schedules besides the exit code.
KINDS_BY_SCENARIO = {
    "inputs": set(),
    "temporaries": set(),
    "key_race": {"data_race"},
    "key_neighbor": set(),
    "node_race": {"data_race"},
    "null": {"crash"},
    "unmapped": {"crash"},
    "returned": {"use_after_free"},
    "scope": {"use_after_free"},
    "compare_limit": {"hang"},
    "node_limit": {"hang"},
}
MAX_STEP_ACCESSES = 10_000_000


@pytest.mark.usefixtures("unconditional_memoization")
@pytest.mark.parametrize("compiler", ["gcc", "clang"])
def test_inline_helpers_change_no_record(client, tmp_path, compiler):
    binary = compile_program(
        "fixtures/inline_helpers.cpp", compiler=compiler, flags=["-O2", "-std=c++20"]
    )
    entries = [
        {
            "name": name,
            "command": [binary, name],
            "bound": 0 if name == "inputs" else 1,
            "max_step_accesses": MAX_STEP_ACCESSES,
        }
        for name in KINDS_BY_SCENARIO
    ]
    comparison = compare_executors(client, tmp_path, entries)
    for name, kinds in KINDS_BY_SCENARIO.items():
        records = comparison.check_program(name)
        found_kinds = {finding["kind"] for record in records for finding in record["findings"]}
        assert found_kinds - {"exit_code"} == kinds, name
