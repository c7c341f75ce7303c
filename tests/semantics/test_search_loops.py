"""Reusing the results of search loops changes no record."""

import pytest

from semantics.batches import list_batch_indexes, make_compile_options
from support.compiler import compile_program
from support.executors import compare_executors

# The argument of search_loops.c, and an outcome that one of its schedules must have.
OUTCOMES_BY_SCENARIO = {
    "store": "exit_code",
    "second_store": "exit_code",
    "copy": "exit_code",
    "fill": "exit_code",
    "free": "use_after_free",
    "next_step": "data_race",
    "scope": "use_after_free",
    "access_limit": "hang",
}
MAX_STEP_ACCESSES = 10_000_000


@pytest.mark.usefixtures("unconditional_memoization")
@pytest.mark.parametrize(("compiler", "job_memory_mib"), [("gcc", 1024), ("clang", 8)])
def test_reused_searches_change_no_record(client, tmp_path, monkeypatch, compiler, job_memory_mib):
    monkeypatch.setenv("HEDDLE_JOB_MEMORY_MIB", str(job_memory_mib))
    binary = compile_program("fixtures/search_loops.c", compiler=compiler, flags=["-O2"])
    settings = {"bound": 1, "max_step_accesses": MAX_STEP_ACCESSES}
    entries = [
        {"name": name, "command": [binary, name]} | settings for name in OUTCOMES_BY_SCENARIO
    ]
    comparison = compare_executors(client, tmp_path, entries)
    for name, outcome in OUTCOMES_BY_SCENARIO.items():
        records = comparison.check_program(name)
        assert outcome in {finding["kind"] for record in records for finding in record["findings"]}


@pytest.mark.usefixtures("unconditional_memoization")
@pytest.mark.parametrize("batch_index", list_batch_indexes(2))
def test_searches_of_standard_containers_change_no_record(client, tmp_path, batch_index):
    options = make_compile_options(batch_index, "-std=c++20")
    binary = compile_program("fixtures/container_searches.cpp", **options)
    names = [f"seed_{4 * batch_index + index}" for index in range(4)]
    entries = [{"name": name, "command": [binary, name[5:]], "bound": 0} for name in names]
    comparison = compare_executors(client, tmp_path, entries)
    for name in names:
        assert {record["outcome"] for record in comparison.check_program(name)} == {"pass"}
