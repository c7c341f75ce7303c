"""Recovery runs, and faults before the first thread creation, need no fresh process."""

import os

import pytest

from semantics.expectations import ProgramCase
from support.client import write_suite
from support.compiler import compile_program
from support.executors import compare_executors, read_profile_column
from support.paths import PROGRAMS_DIRECTORY

pytestmark = pytest.mark.usefixtures("unconditional_memoization")

ALL_FILE_FAULTS = ["write", "sync", "read", "metadata", "crash", "power_loss"]
EARLY_PREFIX_CAUSE = "a prefix that ends before the first thread creation"
SAMPLED_PROGRAMS = {"race_with_store_of_same_value", "cpu_clocks", "mapping_after_fork"}
# A soak run takes all programs.
SOURCES = sorted(
    source
    for directory_name in ("buggy", "correct")
    for source in (PROGRAMS_DIRECTORY / directory_name).rglob("*.c*")
    if source.stem in SAMPLED_PROGRAMS or "HEDDLE_ALL_RECOVERY_PROGRAMS" in os.environ
)


def make_entry(scenario, recovery, faults, bound):
    return {
        "name": "program",
        "command": [compile_program("fixtures/recovery_scenarios.c"), scenario],
        "recovery_arguments": [recovery],
        "faults": faults,
        "bound": bound,
    }


def compare_entry(client, directory, entry):
    """Asserts that the executors agree, and returns the records and the causes of replays."""
    comparison = compare_executors(client, directory, [entry])
    return comparison.check_program("program"), set(comparison.list_fallback_causes("program"))


def test_each_recovery_run_sees_its_own_state(client, tmp_path):
    entry = make_entry("append_around_creation", "report_state", ["crash"], bound=2)
    records, causes = compare_entry(client, tmp_path, entry)
    messages = {finding["message"] for record in records for finding in record["findings"]}
    contents = {message.split(":")[1].strip() for message in messages}
    assert contents == {"", "a", "ab", "ac", "abc", "acb"}
    assert causes == set()


@pytest.mark.parametrize("scenario", ["append_alone", "append_around_creation"])
def test_faults_of_every_kind_are_memoized(client, tmp_path, scenario):
    entry = make_entry(scenario, "append_alone", ALL_FILE_FAULTS, bound=2)
    records, causes = compare_entry(client, tmp_path, entry)
    assert any(record["prefix"].count("power_loss") == 2 for record in records)
    assert causes == set()


def test_snapshot_moves_before_the_first_schedule_with_a_fault(client, tmp_path):
    """The late clock readings precede the first thread creation, and run before the faults."""
    entry = make_entry("read_clock_after_append", "exit", ["write"], bound=1)
    records, causes = compare_entry(client, tmp_path, entry)
    assert any("late" in record["prefix"] for record in records)
    assert causes == set()


@pytest.mark.parametrize(
    ("scenario", "recovery", "expected_causes"),
    [
        ("protect_before_append", "exit", set()),
        ("protect_after_append", "exit", {EARLY_PREFIX_CAUSE}),
        ("exit", "protect_after_append", {"a recovery run: a change of memory mappings"}),
    ],
)
def test_only_what_follows_a_change_of_mappings_is_replayed(
    client, tmp_path, scenario, recovery, expected_causes
):
    entry = make_entry(scenario, recovery, ["write", "crash"], bound=1)
    assert compare_entry(client, tmp_path, entry)[1] == expected_causes


def test_arguments_of_a_recovery_run_are_roots_of_the_leak_check(client, tmp_path):
    entry = make_entry("exit", "keep_block_in_arguments", ["crash"], bound=1)
    records, causes = compare_entry(client, tmp_path, entry)
    assert ([record["outcome"] for record in records], causes) == (["pass", "pass"], set())


def test_schedules_with_a_crash_are_predicted(tmp_path):
    """Measured costs cannot turn prediction off, since fewer than 32 schedules are executed."""
    entry = make_entry("count_in_two_threads", "exit", ["crash"], bound=3)
    write_suite(tmp_path / "suite.toml", [entry | {"max_switches": 4}])
    assert read_profile_column(tmp_path, "predicted")[0] > 75


@pytest.mark.parametrize("source", SOURCES, ids=lambda source: source.stem)
def test_program_as_its_own_recovery_run(client, tmp_path, source):
    entry = ProgramCase(source, "gcc", 1).make_suite_entry()
    entry |= {"name": "program", "faults": ["crash"], "recovery_arguments": ["recover"]}
    records, _ = compare_entry(client, tmp_path, entry | {"bound": 2, "max_switches": 2})
    assert records
