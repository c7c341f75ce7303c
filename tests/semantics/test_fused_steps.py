"""Fused steps and omitted stack hashes occur, and change no record."""

import random

import pytest

from semantics.batches import list_batch_indexes, make_compile_options
from support.compiler import compile_program
from support.executors import compare_executors, read_profile_column

pytestmark = pytest.mark.usefixtures("unconditional_memoization")

POLLING_LOOPS = [
    "poll_flag",
    "poll_two_flags",
    "poll_through_calls",
    "fail_exchanges",
    "count_polls",
    "start_scan",
    "saturate_backoff",
    "repeat_bounded_spin",
    "reverse_counter",
    "crash_once",
    "time_polls",
]
WRITING_LOOPS = [
    "add_under_lock",
    "add_with_overflow",
    "add_by_exchanges",
    "store_relaxed",
    "add_under_ticket_lock",
    "race_once",
    "write_after_release",
    "free_once",
]
PARTNERS = ["set_stop_flag", "stop_after_sleep", "yield_and_stop", "read_results"]
MAX_SWITCH_STEP = 8


def make_entry(binary, loop, count, event_index, partner, **settings):
    return {
        "name": "_".join(map(str, [loop, count, event_index, partner, *settings.values()])),
        "command": [binary, loop, count, event_index, partner],
        "bound": 1,
        "max_switches": 1,
        **settings,
    }


def compare_records(client, directory, entries):
    """Asserts that the executors agree without a replay. Returns the outcomes."""
    comparison = compare_executors(client, directory, entries)
    outcomes = set()
    for name in (entry["name"] for entry in entries):
        outcomes.update(record["outcome"] for record in comparison.check_program(name))
        assert comparison.list_fallback_causes(name) == [], name
    return outcomes


@pytest.mark.parametrize("batch_index", list_batch_indexes(2))
def test_fusion_changes_no_record_of_random_loops(client, tmp_path, batch_index):
    # The second batch has -O0, which keeps the counters on the stack.
    options = make_compile_options(batch_index ^ batch_index % 2 * 4)
    binary = compile_program("fixtures/tight_loops.c", **options)
    generator = random.Random(batch_index)
    entries = []
    for loop in POLLING_LOOPS + WRITING_LOOPS:
        count = int(2 ** generator.uniform(6.5, 12.5))
        partner = generator.choice(PARTNERS + [loop] * (loop in WRITING_LOOPS))
        settings = {"max_steps": generator.choice([20_000, 100_000])}
        if loop in WRITING_LOOPS or count > 400:
            settings["max_switch_step"] = MAX_SWITCH_STEP
        event_index = generator.randrange(count // 2, count)
        entries.append(make_entry(binary, loop, count, event_index, partner, **settings))
    assert "pass" in compare_records(client, tmp_path, entries)
    assert sum(count > 0 for count in read_profile_column(tmp_path, "fused")) > len(entries) * 0.7


@pytest.mark.parametrize("level", ["-O0", "-O2"])
def test_fusion_changes_no_switch_point_of_polling_loops(client, tmp_path, level):
    binary = compile_program("fixtures/tight_loops.c", flags=[level])
    entries = [
        make_entry(binary, "poll_flag", 600, 0, "stop_after_sleep"),
        make_entry(binary, "poll_two_flags", 1200, 0, "stop_after_sleep"),
        make_entry(binary, "poll_through_calls", 900, 0, "set_stop_flag"),
        make_entry(binary, "poll_flag", 2500, 0, "set_stop_flag", max_steps=20_000),
        make_entry(binary, "start_scan", 600, 300, "set_stop_flag"),
        make_entry(binary, "saturate_backoff", 0, 300, "set_stop_flag"),
        make_entry(binary, "saturate_backoff", 0, 40, "set_stop_flag"),
        make_entry(binary, "repeat_bounded_spin", 100, 0, "set_stop_flag"),
        make_entry(binary, "reverse_counter", 0, 400, "set_stop_flag"),
        make_entry(binary, "count_polls", 150, 1, "stop_after_sleep"),
        # Its slice ends at the limit of idle steps.
        make_entry(binary, "poll_two_flags", 4000, 0, "stop_after_sleep", max_steps=200_000),
        make_entry(binary, "time_polls", 900, 0, "set_stop_flag"),
        make_entry(binary, "time_polls", 1100, 0, "set_stop_flag"),
    ]
    assert compare_records(client, tmp_path, entries) == {"pass"}
    assert min(read_profile_column(tmp_path, "fused")[:6]) > 0


def test_fusion_hides_no_race(client, tmp_path):
    binary = compile_program("fixtures/tight_loops.c", flags=["-O2"])
    # One of these loops ends right after the longest series of fused steps that max_steps allows.
    loops = [("write_after_release", count) for count in range(268, 276)] + [("race_once", 200)]
    entries = [
        make_entry(binary, loop, count, 100, "read_results", max_switch_step=3, max_steps=300)
        for loop, count in loops
    ]
    assert "data_race" in compare_records(client, tmp_path, entries)
    assert max(read_profile_column(tmp_path, "failed_speculations")[:-1]) > 0


def test_fusion_hides_no_store_or_allocation(client, tmp_path):
    binary = compile_program("fixtures/tight_loops.c", flags=["-O2"])
    entries = [
        make_entry(binary, "store_relaxed", 80, 1000, "read_results"),
        make_entry(
            binary,
            "free_once",
            300,
            200,
            "allocate_block",
            memory_model="sequential_consistency",
        ),
    ]
    assert compare_records(client, tmp_path, entries) == {"pass"}


def test_fusion_hides_no_plain_write_to_an_object(client, tmp_path):
    binary = compile_program("fixtures/tight_loops.c", flags=["-O2"])
    entry = make_entry(binary, "overwrite_once", 400, 300, "read_after_sleep", race_check=False)
    assert compare_records(client, tmp_path, [entry | {"bound": 0}]) == {"pass"}
    assert read_profile_column(tmp_path, "fused")[0] > 0


def test_fusion_hides_no_end_of_a_frame(client, tmp_path):
    binary = compile_program("fixtures/tight_loops.c", flags=["-O2"])
    entries = [make_entry(binary, "end_frame_once", 600, 300, "write_local", max_switch_step=20)]
    assert compare_records(client, tmp_path, entries) != {"pass"}


def test_long_test_is_memoized_if_its_steps_are_fused(client, tmp_path):
    binary = compile_program("fixtures/tight_loops.c", flags=["-O2"])
    loop = "add_under_lock"
    entry = make_entry(binary, loop, 70_000, 0, loop, max_switch_step=2, max_steps=100_000)
    assert compare_records(client, tmp_path, [entry]) == {"pass"}


def test_fusion_delays_no_starvation_check(client, tmp_path):
    binary = compile_program("fixtures/stress_after_polls.c", flags=["-O2"])
    entry = {"name": "stress", "command": [binary], "max_switch_step": 3, "max_steps": 1_000_000}
    assert compare_records(client, tmp_path, [entry]) == {"pass"}
    assert read_profile_column(tmp_path, "fused")[0] > 30_000


def test_spin_that_the_root_lacks_is_detected(client, tmp_path):
    binary = compile_program("fixtures/tight_loops.c", flags=["-O2"])
    entry = make_entry(binary, "set_stop_flag", 1, 0, "repeat_bounded_spin")
    assert compare_records(client, tmp_path, [entry]) == {"pass"}
    assert read_profile_column(tmp_path, "failed_speculations")[0] > 0
