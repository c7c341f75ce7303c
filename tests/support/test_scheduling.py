"""The order and the selection of support/scheduling.py, on a small pytest project."""

import os
import shutil
import subprocess
import sys

import pytest

from support.paths import SOURCE_DIRECTORY

SAMPLE_TESTS = """
import os, pytest

@pytest.fixture(autouse=True)
def record_process(request):
    with open("log", "a") as log:
        print(request.node.name, os.getpid(), file=log)

@pytest.fixture(scope="module")
def shared(): pass

@pytest.mark.parametrize("index", range(6))
def test_short(index): pass

@pytest.mark.parametrize("index", range(3))
def test_shared(shared, index): pass

def test_long(): pass
def test_longest(): pass
"""
SAMPLE_DURATIONS = "100 test_sample.py::test_long\n200 test_sample.py::test_longest\n"


@pytest.fixture
def run_sample(tmp_path):
    """A function that runs the sample, and returns the names of the tests of each process."""
    (tmp_path / "tests/support").mkdir(parents=True)
    for name in ("paths.py", "scheduling.py"):
        shutil.copy(SOURCE_DIRECTORY / "tests/support" / name, tmp_path / "tests/support")
    (tmp_path / "tests/durations.txt").write_text(SAMPLE_DURATIONS)
    (tmp_path / "test_sample.py").write_text(SAMPLE_TESTS)

    def run_pytest(*options):
        command = [sys.executable, "-m", "pytest", "-p", "support.scheduling", *options]
        environment = {"PATH": os.environ["PATH"], "PYTHONPATH": tmp_path / "tests"}
        subprocess.run([*command, "--basetemp=tmp"], cwd=tmp_path, env=environment, check=True)
        names_by_process = {}
        for name, process_id in map(str.split, (tmp_path / "log").read_text().splitlines()):
            names_by_process.setdefault(process_id, []).append(name)
        return sorted(names_by_process.values())

    return run_pytest


def test_longest_groups_start_first_in_separate_processes(run_sample):
    first, second, third = run_sample("--numprocesses=3")
    assert (first[0], second[0]) == ("test_long", "test_longest")
    assert third[:3] == [f"test_shared[{index}]" for index in range(3)]
    assert len(first + second + third) == len({*first, *second, *third}) == 11


def test_quick_omits_only_the_long_tests(run_sample):
    (names,) = run_sample("--quick")
    assert len(names) == 9
    assert {"test_long", "test_longest"}.isdisjoint(names)
