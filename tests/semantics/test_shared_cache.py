"""Segments that one slot has run and another applies give the records of replay."""

import pytest

from support.client import write_suite
from support.compiler import compile_program
from support.executors import read_profile_column


@pytest.mark.usefixtures("unconditional_memoization")
def test_slots_with_shared_cache_equal_replay(client, tmp_path):
    binary = compile_program("fixtures/chained_batches.c")
    run, reference_run = (
        client.explore_program(binary, options=["--jobs", 4, "--executor", executor])
        for executor in ("auto", "replay")
    )
    assert (run.exit_code, reference_run.exit_code) == (0, 0)
    assert run.get_program()["statistics"]["reused_count"] > 0
    assert run.list_records() == reference_run.list_records()
    write_suite(tmp_path / "suite.toml", [{"command": [binary]}])
    assert read_profile_column(tmp_path, "imports", job_count=4)[0] > 0
