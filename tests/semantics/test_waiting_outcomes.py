"""On random programs that spin, poll, sleep and wait, Heddle reaches the state space's outcomes."""

import pytest

from semantics.batches import list_batch_indexes, list_batch_seeds, make_compile_options
from semantics.outcome_programs import (
    Outcome,
    OutcomeCheck,
    OutcomeProgram,
    format_batch_source,
    make_value_table,
    run_checks,
)
from semantics.stall_oracle import generate_wrong_stall_verdicts
from semantics.waiting_programs import C_DECLARATIONS, format_c_threads, make_waiting_program
from support.compiler import compile_text

BATCH_SIZE = 5
BOUNDS = range(2, 7)
# A tenth of the default, so that a loop with a counter is recognized as waiting sooner.
MAX_STEPS = 100_000
TIMING_ASSUMPTION = Outcome(None, ("timing_assumption",))


def list_checks(name, command, model, program):
    """Checks that a stall is not free, that a long one is named, and that none is missed."""
    short, unlimited = model.outcomes_with_short_stalls, model.all_outcomes
    # A deadlock or a hang is a bug after any stall.
    with_findings = {outcome for outcome in unlimited if outcome.finding_kinds}
    after_long_stall = {outcome._replace(names_long_stall=True) for outcome in unlimited}
    after_long_stall.add(TIMING_ASSUMPTION)
    variants = {
        "no_stall": ({"bound": 0, "max_stall": "unlimited"}, model.outcomes_without_stall, set()),
        # Only a failed check is a timing assumption, so the outcome with exit code 0 is allowed.
        "default": (
            {},
            short | with_findings | after_long_stall | set(map(Outcome, program.value_table[:1])),
            short | with_findings,
        ),
        "unlimited": ({"max_stall": "unlimited"}, unlimited, unlimited),
    }
    return [
        OutcomeCheck(
            {"name": f"{name}_{variant}", "command": command, "max_steps": MAX_STEPS} | settings,
            program,
            *outcomes,
        )
        for variant, (settings, *outcomes) in variants.items()
    ]


def compile_checks(seeds, batch_index):
    models = [make_waiting_program(seed) for seed in seeds]
    programs = [
        OutcomeProgram(*format_c_threads(model.threads), make_value_table(model.all_outcomes))
        for model in models
    ]
    source = format_batch_source(C_DECLARATIONS, programs)
    binary = compile_text(source, **make_compile_options(batch_index))
    return [
        check
        for index, seed in enumerate(seeds)
        for check in list_checks(f"seed_{seed}", [binary, index], models[index], programs[index])
    ]


@pytest.mark.parametrize("batch_index", list_batch_indexes(1))
def test_random_programs(client, tmp_path, batch_index):
    checks = compile_checks(list_batch_seeds(batch_index, BATCH_SIZE), batch_index)
    run_checks(client, tmp_path, checks, BOUNDS)
    assert [error for check in checks for error in generate_wrong_stall_verdicts(check)] == []


def test_oracle_rejects_bugs_that_are_relabeled_as_timing_assumptions(client, tmp_path):
    """Both threads of this seed sleep."""
    _, check, _ = compile_checks([1], batch_index=0)
    run_checks(client, tmp_path, [check], BOUNDS)
    for record in check.records_by_prefix.values():
        if check.program.decode_record(record).names_long_stall:
            record["outcome"] = "timing_assumption"
    assert any(generate_wrong_stall_verdicts(check))


@pytest.mark.parametrize("seed", [53, 55])
def test_short_clock_poll_does_not_expire_while_another_thread_works(client, tmp_path, seed):
    check_without_stall, *_ = compile_checks([seed], seed // BATCH_SIZE)
    run_checks(client, tmp_path, [check_without_stall], BOUNDS)
