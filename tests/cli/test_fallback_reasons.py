"""The report says why the default executor replayed schedules."""

import pytest

from support.compiler import compile_program


def test_each_replayed_schedule_has_a_reason(client):
    run = client.explore_program(compile_program("correct/hidden_state/writable_constant.c"))
    program = run.get_program()
    reasons = program["statistics"]["fallback_reasons"]
    assert all(reason["cause"] for reason in reasons)
    assert sum(reason["schedule_count"] for reason in reasons) >= program["schedule_count"] - 1 > 0


@pytest.mark.usefixtures("unconditional_memoization")
def test_memoized_program_has_no_reason(client, counter_program):
    run = client.explore_program(counter_program, 2, 2)
    assert run.get_program()["statistics"]["fallback_reasons"] == []
