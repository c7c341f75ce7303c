"""On classic and random litmus tests, Heddle's outcomes agree with the axiomatic memory models."""

from itertools import count

import pytest

from semantics.axiomatic_model import compute_outcomes
from semantics.batches import list_batch_indexes, list_batch_seeds, make_compile_options
from semantics.litmus_programs import (
    C_DECLARATIONS,
    SHAPES,
    STRENGTHS,
    format_c_threads,
    generate_message_passing_programs,
    make_classic_program,
    make_random_program,
    make_unsynchronized_program,
    parse_mixed_program,
    parse_shape,
)
from semantics.outcome_programs import (
    Outcome,
    OutcomeCheck,
    OutcomeProgram,
    format_batch_source,
    make_value_table,
    run_checks,
)
from support.compiler import compile_text

BATCH_SIZE = 20
BOUNDS = (3, 5, 7, 12)


def mixes_seq_cst_with_weaker_orders(program):
    orders = {
        order for thread in program for op in thread for order in (op.order, op.failure_order)
    }
    return "seq_cst" in orders and len(orders - {None}) > 1


def depends_on_total_order(program):
    weakened = [
        [op._replace(order="acq_rel") if op.order == "seq_cst" else op for op in thread]
        for thread in program
    ]
    return compute_outcomes(weakened)["c++20"] != compute_outcomes(program)["c++20"]


def select_random_program(seed):
    """For an odd `seed`, the total order of seq_cst operations excludes some outcome."""
    if seed % 2 == 0:
        return make_random_program(seed)
    candidates = (make_random_program(f"{seed}/{attempt}") for attempt in count())
    return next(
        filter(depends_on_total_order, filter(mixes_seq_cst_with_weaker_orders, candidates))
    )


def check_programs(client, directory, programs, batch_index, bounds=BOUNDS, requires_all=False):
    checks = []
    for name, program in programs.items():
        outcomes = compute_outcomes(program)
        allowed = outcomes["c++20 with forwarding"]
        required = outcomes["x86" if mixes_seq_cst_with_weaker_orders(program) else "rc11"]
        if requires_all:
            required = outcomes["c++20"] & outcomes["rc11"]
        c_program = OutcomeProgram(*format_c_threads(program), make_value_table(allowed))
        checks.append(OutcomeCheck({"name": name}, c_program, allowed, required))
    source = format_batch_source(C_DECLARATIONS, [check.program for check in checks])
    binary = compile_text(source, **make_compile_options(batch_index))
    for index, check in enumerate(checks):
        check.entry["command"] = [binary, index]
    run_checks(client, directory, checks, bounds)


@pytest.mark.parametrize("shape_name", SHAPES)
def test_models_give_known_verdicts(shape_name):
    shape = SHAPES[shape_name]
    for strength in STRENGTHS:
        outcomes = compute_outcomes(make_classic_program(shape, strength))
        assert outcomes["x86"] <= outcomes["rc11"] == outcomes["c++20"]
        assert (Outcome(shape.weak_values) in outcomes["rc11"]) == (strength in shape.strengths)


def test_x86_model_reorders_only_stores_with_later_loads():
    weak_shape_names = [
        name
        for name, shape in SHAPES.items()
        if Outcome(shape.weak_values)
        in compute_outcomes(make_classic_program(shape, "relaxed"))["x86"]
    ]
    assert weak_shape_names == [
        "store_buffering",
        "store_forwarding",
        "r",
        "rwc",
        "w_plus_rwc",
        "z6",
    ]


@pytest.mark.parametrize("strength", STRENGTHS)
def test_classic_programs(client, tmp_path, strength):
    programs = {name: make_classic_program(shape, strength) for name, shape in SHAPES.items()}
    check_programs(client, tmp_path, programs, STRENGTHS.index(strength), bounds=(2, *BOUNDS))


def test_seq_cst_loads_after_relaxed_stores(client, tmp_path):
    programs = {
        name: [
            [op._replace(order="seq_cst" if op.kind == "load" else "relaxed") for op in thread]
            for thread in parse_shape(SHAPES[name])
        ]
        for name in ("store_buffering", "store_forwarding", "message_passing", "r")
    }
    check_programs(client, tmp_path, programs, batch_index=0)


@pytest.mark.parametrize("batch_index", list_batch_indexes(1))
def test_random_programs(client, tmp_path, batch_index):
    seeds = list_batch_seeds(batch_index, BATCH_SIZE)
    programs = {f"seed_{seed}": select_random_program(seed) for seed in seeds}
    check_programs(client, tmp_path, programs, batch_index)


def test_message_passing_has_every_outcome(client, tmp_path):
    variants = enumerate(generate_message_passing_programs())
    programs = {f"variant_{index}": program for index, program in variants}
    check_programs(client, tmp_path, programs, batch_index=0, bounds=(2,), requires_all=True)


@pytest.mark.parametrize("batch_index", list_batch_indexes(1))
def test_operations_around_an_unsynchronized_flag(client, tmp_path, batch_index):
    seeds = list_batch_seeds(batch_index, BATCH_SIZE)
    programs = {f"seed_{seed}": make_unsynchronized_program(seed) for seed in seeds}
    check_programs(client, tmp_path, programs, batch_index)


NOT_EXPLORED = pytest.mark.xfail(reason="docs/users/memory-model.md lists these as not explored")


@pytest.mark.parametrize(
    "text",
    [
        "x=1 FENCE y=1 / y Z=1 X",
        "x=1 FENCE z y=1 / y Z=1 X",
        "x=1 FENCE y=1 z=2 / y Z=1 X",
        "X=1 y=1 / y X / y X",
        "x=1 FENCE y=1 / z=1 Z FENCE y x",
        "x=1 FENCE y=1 z / z=1 Z FENCE y x",
        pytest.param("x=1 FENCE y=1 / y z Z=1 X", marks=NOT_EXPLORED),
        pytest.param("X=1 y=1 / y Z=1 X / y Z=2 X", marks=NOT_EXPLORED),
    ],
)
def test_other_total_orders_are_explored(client, tmp_path, text):
    programs = {"program": parse_mixed_program(text)}
    check_programs(client, tmp_path, programs, batch_index=0, bounds=(4,), requires_all=True)
