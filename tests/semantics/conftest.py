"""Explores the selected programs of each directory as one suite, for speed."""

import fcntl
import functools
import os
import pickle

import pytest

from support.client import Client
from support.executors import compare_executors


@pytest.fixture
def comparison(request, tmp_path_factory, case):
    """The ExecutorComparison of a suite that contains `case`. pytest-xdist's workers share it."""
    base_directory = tmp_path_factory.getbasetemp()
    if "PYTEST_XDIST_WORKER" in os.environ:
        base_directory = base_directory.parent
    directory = base_directory / case.suite_name
    directory.mkdir(exist_ok=True)
    result_path = directory / "comparison.pickle"
    with open(directory / "lock", "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not result_path.exists():
            result_path.touch()
            entries = [
                other.make_suite_entry()
                for other in list_selected_cases(request)
                if other.suite_name == case.suite_name
            ]
            result = compare_executors(Client("--data-dir", directory / "data"), directory, entries)
            result_path.write_bytes(pickle.dumps(result))
        assert result_path.stat().st_size > 0, f"suite {case.suite_name} failed in another test"
        return load_comparison(result_path)


@functools.lru_cache(maxsize=2)
def load_comparison(path):
    return pickle.loads(path.read_bytes())


def list_selected_cases(request):
    items = (item for item in request.session.items if item.function is request.function)
    return [item.callspec.params["case"] for item in items]
