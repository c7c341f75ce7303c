"""Third-party libraries that need options. The others are in tests/programs/correct/libraries."""

import pytest

from support.compiler import compile_program
from support.executors import explore_with_both_executors


def test_boost_stack_race_is_reported_and_suppressed(client, tmp_path):
    entry = {"command": [compile_program("fixtures/boost_stack.cpp")]}
    bugs = explore_with_both_executors(client, tmp_path, entry).get_program()["bugs"]
    assert {bug["kind"] for bug in bugs} == {"data_race"}
    assert all("tagged_ptr" in bug["location"] for bug in bugs), bugs

    (tmp_path / "suppressions.txt").write_text("race:boost::lockfree::\n")
    entry["suppressions"] = "suppressions.txt"
    assert explore_with_both_executors(client, tmp_path, entry).exit_code == 0


def test_libcds_needs_permission_for_its_shared_library(client, tmp_path):
    binary = compile_program("fixtures/libcds_hazard_pointers.cpp", flags=["-O1", "-lcds"])
    assert "libcds.so" in client.run_command("run", "--", binary, exit_codes=(2,)).stderr

    entry = {"command": [binary], "allow_uninstrumented": ["libcds.so*"]}
    run = explore_with_both_executors(client, tmp_path, entry)
    assert run.exit_code == 0, run.get_program()["bugs"]
    report = client.run_command("report", run.run_id).stdout
    assert "not switch points: all functions in libcds.so" in report


@pytest.mark.parametrize(
    ("case_name", "expected_bugs"), [("FetchAdd", []), ("LoadAndStore", [("exit_code", 1)])]
)
def test_google_test_binary(client, tmp_path, google_test_program, case_name, expected_bugs):
    entry = {"command": [google_test_program, f"--gtest_filter=Counter.{case_name}"]}
    program = explore_with_both_executors(client, tmp_path, entry).get_program()
    assert (program["status"], program["completed_bound"]) == ("complete", 2)
    assert [(bug["kind"], bug["preemption_count"]) for bug in program["bugs"]] == expected_bugs
