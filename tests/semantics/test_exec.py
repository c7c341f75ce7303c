"""exec and posix_spawn: agreement with the real kernel, death tests and declared executables."""

import subprocess

import pytest

from support.compiler import compile_program, compile_text
from support.executors import explore_with_both_executors
from support.paths import PROGRAMS_DIRECTORY

DEATH_TEST_SOURCE = """
#include <gtest/gtest.h>
#include <atomic>
#include <thread>

static void abort_if_thread_is_late() {
  std::atomic<bool> has_run{false};
  std::thread thread([&] { has_run = true; });
  if (!has_run) abort();
  thread.join();
}

TEST(DeathTest, Passing) {
  std::thread thread([] {});
  thread.join();
  EXPECT_DEATH(std::thread([] { throw std::runtime_error("text"); }).join(), "text");
  EXPECT_EXIT(exit(3), testing::ExitedWithCode(3), "");
}
TEST(DeathTest, Racy) { EXPECT_DEATH(abort_if_thread_is_late(), ""); }
"""


def list_bug_kinds(run):
    assert run.get_program()["status"] == "complete", run.get_program()["blocked"]
    return [bug["kind"] for bug in run.get_program()["bugs"]]


@pytest.mark.parametrize(
    "source",
    sorted((PROGRAMS_DIRECTORY / "correct/exec").iterdir()),
    ids=lambda source: source.stem,
)
def test_correct_program_passes_on_the_real_kernel(tmp_path, source):
    subprocess.run([compile_program(source, instrument=False)], cwd=tmp_path, check=True)


@pytest.mark.parametrize(("case", "expected_kinds"), [("Passing", []), ("Racy", ["exit_code"])])
def test_threadsafe_death_test_is_judged_by_its_parent(client, tmp_path, case, expected_kinds):
    flags = ["-O1", "-lgtest", "-lgtest_main"]
    binary = compile_text(DEATH_TEST_SOURCE, "program.cpp", flags=flags)
    arguments = [f"--gtest_filter=*.{case}", "--gtest_death_test_style=threadsafe"]
    entry = {"command": [binary, *arguments], "bound": 1}
    assert list_bug_kinds(explore_with_both_executors(client, tmp_path, entry)) == expected_kinds
