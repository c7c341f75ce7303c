"""Fixtures of the end-to-end tests."""

import os
import shutil

import pytest

from support.client import Client
from support.compiler import compile_program
from support.local_cluster import enter_network_namespace

pytest_plugins = ["support.scheduling"]
HAS_FAILED = pytest.StashKey()


@pytest.fixture(scope="session", autouse=True)
def private_network():
    """Lets the clusters of several test processes run at once."""
    enter_network_namespace()


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_makereport(item):
    """Fails a skipped test in CI, whose machine must meet every requirement."""
    report = (yield).get_result()
    if "CI" in os.environ and report.skipped and not hasattr(report, "wasxfail"):
        report.outcome = "failed"
        report.longrepr = f"CI is set, so no test may be skipped: {report.longrepr}"
    if report.failed:
        item.stash[HAS_FAILED] = True


@pytest.fixture
def tmp_path(tmp_path, request):
    """Keeps the directory only after a failure. Those of all tests would take over 20 GB."""
    yield tmp_path
    if HAS_FAILED not in request.node.stash:
        shutil.rmtree(tmp_path, ignore_errors=True)
        tmp_path.mkdir(exist_ok=True)  # Otherwise pytest gives its name to a later test.


@pytest.fixture
def client(tmp_path):
    """A client of one machine with an empty data directory."""
    return Client("--data-dir", tmp_path / "data")


@pytest.fixture
def unconditional_memoization(monkeypatch):
    """Keeps measured CPU times from selecting the replay executor."""
    monkeypatch.setenv("HEDDLE_IGNORE_MEMOIZATION_COST", "1")


@pytest.fixture(scope="session")
def counter_program():
    """`counter T K` creates T threads that each do K fetch_add operations, and joins them."""
    return compile_program("fixtures/counter.c")


@pytest.fixture(scope="session")
def lost_update_program():
    """A program with an assertion that fails after one preemption."""
    return compile_program("buggy/atomics/lost_update.c")


@pytest.fixture(scope="session")
def google_test_program():
    """A GoogleTest binary: Counter.FetchAdd is correct, and Counter.LoadAndStore has a bug."""
    flags = ["-O0", "-lgtest_main", "-lgtest"]
    return compile_program("fixtures/google_test_counter.cpp", flags=flags)
