"""A binary of GoogleTest, Catch2 or doctest becomes one program per test case."""

from xml.etree import ElementTree

import pytest

from support.compiler import compile_program


def list_locations_by_case(run):
    assert run.report["status"] == "complete"
    return {
        program["name"].partition("/")[2]: sorted(bug["location"] for bug in program["bugs"])
        for program in run.report["programs"]
    }


@pytest.fixture
def google_test_binary():
    return compile_program("fixtures/google_test_names.cpp", flags=["-O0", "-lgtest"])


def test_google_test_cases_with_filter_operators_in_their_names(client, google_test_binary):
    run = client.explore_program(google_test_binary, options=["--gtest"])
    assert list_locations_by_case(run) == {
        "Deque of int.lock_free": [],
        "Deque of int.lock-free": ["google_test_names.cpp:13"],
        "Deque of int.lock:free": [],
        "Deque of int.std::mutex *": ["google_test_names.cpp:13"],
        "Deque of int.slow": [],
    }
    junit = client.run_command("report", "--format", "junit", run.run_id).stdout
    skipped_cases = ElementTree.fromstring(junit).findall(".//testcase[skipped]")
    assert [case.get("name") for case in skipped_cases] == ["google_test_names/Deque of int.slow"]


def test_google_test_binary_that_ignores_the_filter_is_refused(client, google_test_binary):
    arguments = ("--gtest", "--env", "IGNORE_FILTER=1", "--", google_test_binary)
    result = client.run_command("run", *arguments, exit_codes=(2,))
    assert "does not select exactly the case" in result.stderr


@pytest.mark.parametrize(
    ("option", "header", "flag"),
    [
        ("--catch2", "catch2/catch.hpp", "-lCatch2WithMain"),
        ("--doctest", "doctest/doctest.h", "-DDOCTEST_CONFIG_IMPLEMENT_WITH_MAIN"),
    ],
    ids=["catch2", "doctest"],
)
def test_failed_check_is_the_location(client, option, header, flag):
    flags = ["-O0", f"-DFRAMEWORK_HEADER=<{header}>", flag]
    binary = compile_program("fixtures/framework_cases.cpp", compiler="clang", flags=flags)
    run = client.explore_program(binary, options=[option, "--bound", 1])
    assert list_locations_by_case(run) == {
        '-counters [2], "racy"': ["framework_cases.cpp:22", "framework_cases.cpp:23"],
        "one thread": [],
        "one *": [],
    }
    assert all(program["uninstrumented_functions"] == [] for program in run.report["programs"])


def test_catch2_filter_with_a_comma_runs_each_case_alone(client):
    flags = ["-O0", "-DFRAMEWORK_HEADER=<catch2/catch.hpp>", "-lCatch2WithMain"]
    binary = compile_program("fixtures/framework_cases.cpp", compiler="clang", flags=flags)
    run = client.explore_program(binary, "one thread,one*", options=["--catch2", "--bound", 0])
    assert list_locations_by_case(run) == {"one thread": [], "one *": []}
