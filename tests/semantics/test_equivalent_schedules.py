"""Predictions, followed tapes and divided segments occur, and change no record."""

import re
import tomllib

import pytest

from semantics.batches import list_batch_indexes, list_batch_seeds, make_compile_options
from support.compiler import compile_program
from support.executors import compare_executors, read_profile_column
from support.paths import SOURCE_DIRECTORY

TINY_JOB_MEMORY_MIB = 8  # The cache has 1 MiB, and one schedule may add 2 MiB.
SCENARIO_COUNT = 23  # Of random_conflicts.c.
OBSERVATION_SCENARIO_COUNT = 11  # Of delayed_observations.c.
SCENARIOS_WITH_VARIANTS = {1, 3, 5, 6}
DEVIATIONS = {"stall", "yields", "stale", "delay", "spurious", "reuse", "short", "late", "equal"}
OUTCOMES = {"pass", "data_race", "use_after_free", "crash", "assertion"}
# Another cause, such as the end of the memoizing process, could hide a defect behind a replay.
COMMON_FALLBACK_CAUSES = {"a schedule that does not fit into the cache", "replay is faster"}
# The checks of divided_segment.c that have a defect are named after its outcome. Their fallback
# causes show that the defect was in a divided segment.
FALLBACK_CAUSES_BY_OUTCOME = {
    "crash": [],
    "hang": ["a hang in a divided segment"],
    # The parts make one granule suspect, and the rerun of the whole segment its page.
    "use_after_free": ["a possible data race or use after free"],
}


@pytest.fixture(params=[1024, TINY_JOB_MEMORY_MIB], ids=["large_cache", "tiny_cache"])
def job_memory_mib(request, monkeypatch):
    monkeypatch.setenv("HEDDLE_JOB_MEMORY_MIB", str(request.param))
    return request.param


def compare_records(client, directory, entries):
    """Asserts that the executors agree on the programs `entries`.

    Returns all records, and the fallback causes other than COMMON_FALLBACK_CAUSES.
    """
    comparison = compare_executors(client, directory, entries)
    records, causes = [], set()
    for name in (entry["name"] for entry in entries):
        records += comparison.check_program(name)
        assert comparison.run.get_program(name)["status"] == "complete", name
        causes.update(comparison.list_fallback_causes(name))
    return records, causes - COMMON_FALLBACK_CAUSES


@pytest.mark.parametrize("batch_index", list_batch_indexes(2))
def test_reuse_changes_no_record_of_random_conflicts(client, tmp_path, job_memory_mib, batch_index):
    binary = compile_program("fixtures/random_conflicts.c", **make_compile_options(batch_index))
    thread_count = 2 + batch_index.bit_count() % 2
    filled_page_count = 300 if job_memory_mib == TINY_JOB_MEMORY_MIB else 0
    entries = [
        {
            "name": f"seed_{seed}",
            "command": [binary, seed, thread_count, filled_page_count],
            "bound": 3,
            "max_switches": 5 - thread_count,
            "allow_uninstrumented": ["copy_hidden"],
        }
        for seed in list_batch_seeds(batch_index, SCENARIO_COUNT)
    ]
    records, causes = compare_records(client, tmp_path, entries)
    assert causes <= {"an access to unmapped or protected memory"}
    prefixes = " ".join(record["prefix"] for record in records)
    assert set(re.findall(":([a-z]+)", prefixes)) == DEVIATIONS
    assert {record["outcome"] for record in records} >= OUTCOMES
    # Measured costs cannot turn prediction off during a process's first 32 executed schedules.
    predicted_percentages = read_profile_column(tmp_path, "predicted")
    assert sum(percentage > 0 for percentage in predicted_percentages) > SCENARIO_COUNT / 2
    if filled_page_count == 0:
        followed_percentages = read_profile_column(tmp_path, "followed")
        assert sum(percentage > 0 for percentage in followed_percentages) > SCENARIO_COUNT / 2
    assert any(read_profile_column(tmp_path, "evictions")) == (filled_page_count != 0)


@pytest.mark.usefixtures("unconditional_memoization")
def test_eviction_changes_no_predicted_probe(client, tmp_path, monkeypatch):
    monkeypatch.setenv("HEDDLE_JOB_MEMORY_MIB", str(TINY_JOB_MEMORY_MIB))
    command = [compile_program("fixtures/overwritten_semaphore.c")]
    entry = {"name": "program", "command": command, "race_check": False, "bound": 3}
    _, causes = compare_records(client, tmp_path, [entry])
    assert causes == set()
    # Fewer than 32 schedules are executed, so measured costs cannot turn prediction off.
    assert read_profile_column(tmp_path, "predicted")[0] > 50
    assert read_profile_column(tmp_path, "evictions")[0] > 0


@pytest.mark.usefixtures("unconditional_memoization")
def test_tapes_change_no_record_of_delayed_observations(client, tmp_path, job_memory_mib):
    binary = compile_program("fixtures/delayed_observations.c")
    filled_page_count = 100 if job_memory_mib == TINY_JOB_MEMORY_MIB else 0
    entries = [
        {
            "name": f"scenario_{scenario}_{variant}",
            "command": [binary, scenario, variant, filled_page_count],
            "bound": 3,
        }
        for scenario in range(OBSERVATION_SCENARIO_COUNT)
        for variant in range(2 if scenario in SCENARIOS_WITH_VARIANTS else 1)
    ]
    records, causes = compare_records(client, tmp_path, entries)
    assert causes == set()
    assert {record["outcome"] for record in records} >= {"pass", "use_after_free", "deadlock"}
    assert min(read_profile_column(tmp_path, "followed")) > 0
    assert any(read_profile_column(tmp_path, "evictions")) == (filled_page_count != 0)


@pytest.mark.usefixtures("job_memory_mib", "unconditional_memoization")
@pytest.mark.parametrize(
    "check",
    ["structures", "heap", "allocations", "x87_stack", "x87_flags", *FALLBACK_CAUSES_BY_OUTCOME],
)
def test_division_changes_no_record(client, tmp_path, check):
    command = [compile_program("fixtures/divided_segment.c"), check]
    # Only the proof of a cycle ends a hang before this limit.
    entry = {"name": check, "command": command, "bound": 3, "max_step_accesses": 10**15}
    entry["leak_check"] = False
    # Equal programs of concurrent tests would share their segments, and so have fewer misses.
    entry["env"] = {"TEST_DIRECTORY": str(tmp_path)}
    records, causes = compare_records(client, tmp_path, [entry])
    assert causes == set(FALLBACK_CAUSES_BY_OUTCOME.get(check, []))
    outcome = check if check in FALLBACK_CAUSES_BY_OUTCOME else "pass"
    assert {record["outcome"] for record in records} == {"pass", outcome}
    assert read_profile_column(tmp_path, "parts")[0] > 0


def test_injected_defects_match_the_sources():
    defects = tomllib.loads((SOURCE_DIRECTORY / "tests/semantics/defects.toml").read_text())
    for name, defect in defects.items():
        assert (SOURCE_DIRECTORY / defect["file"]).read_text().count(defect["original"]) == 1, name
