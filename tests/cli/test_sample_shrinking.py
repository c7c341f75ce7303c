"""`sample` reports each bug with a short prefix."""

import pytest

from support.client import run_heddle
from support.compiler import compile_program


@pytest.mark.parametrize(("seed", "executor"), [(1, "auto"), (2, "auto"), (3, "replay")])
def test_bug_of_three_preemptions_is_reported_with_at_most_five(client, seed, executor):
    program = compile_program("fixtures/long_handoff.c")
    options = ("--fail-fast", "--jobs=1", f"--seed={seed}", f"--executor={executor}")
    (bug,) = client.read_report("sample", *options, "--", program).get_program()["bugs"]
    assert 3 <= bug["preemption_count"] <= 5
    assert bug["prefix"].count(":") <= 10
    result = run_heddle("replay", "--prefix", bug["prefix"], "--", program, exit_codes=(1,))
    assert bug["location"] in result.stdout
