import os
import subprocess
import tomllib

import pytest

from support.paths import BUILD_DIRECTORY, SOURCE_DIRECTORY


def run_simulator(temporary_directory, *seeds):
    """Returns the output lines. To debug a failure, run `build/tests/simulate SEED`."""
    result = subprocess.run(
        [BUILD_DIRECTORY / "tests" / "simulate", *map(str, seeds)],
        env=os.environ | {"TMPDIR": temporary_directory},
        stdout=subprocess.PIPE,
        text=True,
    )
    lines = result.stdout.splitlines()
    assert result.returncode == 0, lines[-1]
    return lines


@pytest.mark.parametrize("first_seed", range(1, 201, 25))
def test_fixed_seeds_keep_the_promises(tmp_path, first_seed):
    assert len(run_simulator(tmp_path, first_seed, first_seed + 24)) == 25


def test_seeds_with_reads_before_catch_up_keep_the_promises(tmp_path):
    assert len(run_simulator(tmp_path, 100_001, 100_025)) == 25


def test_seeds_with_many_drains_keep_the_promises(tmp_path):
    assert len(run_simulator(tmp_path, 200_001, 200_025)) == 25


def test_seeds_with_batches_keep_the_promises(tmp_path):
    assert len(run_simulator(tmp_path, 1_000_001, 1_000_040)) == 40


@pytest.mark.parametrize("first_seed", [500_001, 1_500_001])
def test_seeds_with_a_pool_keep_the_promises(tmp_path, first_seed):
    assert len(run_simulator(tmp_path, first_seed, first_seed + 11)) == 12


@pytest.mark.parametrize("first_seed", [10_000_001, 10_000_026, 10_000_051, 10_500_001])
def test_seeds_with_storage_groups_keep_the_promises(tmp_path, first_seed):
    assert len(run_simulator(tmp_path, first_seed, first_seed + 24)) == 25


def test_formerly_failing_seeds_keep_the_promises(tmp_path):
    for seed in (1111, 3017, 6259, 7375, 7528, 8329, 8762, 1_000_058, 1_000_196):
        assert "passed" in run_simulator(tmp_path, seed, seed)[-1]


def test_seed_determines_the_whole_log(tmp_path):
    for seed, summary in enumerate(run_simulator(tmp_path, 1, 8), start=1):
        log = run_simulator(tmp_path, seed)
        assert log == run_simulator(tmp_path, seed)
        assert summary == log[-1]


def test_injected_defects_match_the_sources():
    defects = tomllib.loads((SOURCE_DIRECTORY / "tests/simulation/defects.toml").read_text())
    for name, defect in defects.items():
        assert (SOURCE_DIRECTORY / defect["file"]).read_text().count(defect["original"]) == 1, name
