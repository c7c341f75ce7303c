"""Suites as teams have them: CTest, any framework's listing, libtool, and faulty programs."""

import json
import shutil
import subprocess

import pytest

from support.client import write_suite
from support.compiler import compile_program, compile_text

# `cases --list [COUNT]` prints the cases, and `cases --run=NAME` fails only for "bad one".
LISTING_SOURCE = r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
int main(int count, char** arguments) {
  if (count > 1 && strcmp(arguments[1], "--list") == 0) {
    if (count == 2) printf("Unit tests:\n  good\n\n  bad one \n  good\n");
    if (count == 3 && atoi(arguments[2]) == 0) printf("Unit tests:\n");
    for (int index = 0; count == 3 && index < atoi(arguments[2]); ++index) printf("%d\n", index);
    return 0;
  }
  if (count == 2 && strcmp(arguments[1], "--run=good") == 0) return 0;
  if (count == 2 && strcmp(arguments[1], "--check") == 0) {
    return strcmp(getenv("MODE"), "a:b") != 0 || fopen("input", "r") == NULL;
  }
  return count == 2 && strcmp(arguments[1], "--run=bad one") == 0 ? 7 : 9;
}
"""
LISTING_SETTINGS = {"list_arguments": ["--list"], "case_arguments": ["--run={case}"]}


@pytest.fixture
def listing_program():
    return compile_text(LISTING_SOURCE, "cases.c")


def summarize_programs(run):
    return {
        program["name"]: (program["status"], [bug["message"] for bug in program["bugs"]])
        for program in run.report["programs"]
    }


def test_listed_cases_become_programs(client, tmp_path, listing_program):
    whole = {"name": "whole", "command": [listing_program, "--run=good"], "list_arguments": []}
    programs = [{"command": [listing_program]}, whole]
    run = client.explore_suite(write_suite(tmp_path / "suite.toml", programs, **LISTING_SETTINGS))
    summary = summarize_programs(run)
    assert list(summary) == ["cases/good", "cases/bad one", "whole"]
    assert summary["cases/good"] == summary["whole"] == ("complete", [])
    (message,) = summary["cases/bad one"][1]
    assert "7" in message


def test_many_cases_share_a_manifest_and_keep_their_commands(client, tmp_path, listing_program):
    listing = ["--list-argument=--list", "--list-argument=20", "--case-argument=--run={case}"]
    options = [*listing, "--env=MODE=x"]
    run = client.explore_program(listing_program, options=options)
    assert len({program["program_id"] for program in run.report["programs"]}) == 20
    selection = ["--program", "cases/7"]
    arguments = (run.run_id, *selection, tmp_path / "export")
    command = client.run_command("export", *arguments, exit_codes=(0,)).stdout
    assert "MODE=x" in command and command.endswith("--run=7\n")

    alone = client.explore_program(listing_program, options=[*options, *selection])
    assert alone.get_program()["program_id"] == run.get_program("cases/7")["program_id"]
    assert alone.list_records() == run.list_records("cases/7")


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        (["--list-argument=--list"], "need each other"),
        (["--case-argument={case}"], "need each other"),
        (["--list-argument=--list", "--case-argument=x"], "must contain {case}"),
        (["--list-argument=--list", "--case-argument={case}", "--gtest"], "more than one"),
        (["--list-argument=--unknown", "--case-argument={case}"], "--unknown failed"),
        (["--list-argument=--run=good", "--case-argument={case}"], "lists no enabled test case"),
        (
            ["--list-argument=--list", "--list-argument=0", "--case-argument={case}"],
            "lists no enabled test case",
        ),
        (
            ["--list-argument=--list", "--list-argument=100001", "--case-argument={case}"],
            "has 100001 programs",
        ),
    ],
)
def test_unusable_listing_is_refused(client, listing_program, options, cause):
    result = client.run_command("run", *options, "--", listing_program, exit_codes=(2,))
    assert cause in result.stderr


@pytest.fixture
def faulty_suite(tmp_path, counter_program):
    programs = [
        {"command": ["missing"]},
        {"name": "good", "command": [counter_program, 2, 1]},
        {"command": ["/bin/true"]},
        {"name": "unlisted", "command": [counter_program, 1, 1], "gtest": True},
    ]
    return write_suite(tmp_path / "suite.toml", programs)


FAULTY_CAUSES = {
    "missing": "missing does not exist",
    "true": "has no Heddle runtime",
    "unlisted": "lists no enabled test case",
}


def test_every_faulty_program_is_named(client, faulty_suite):
    *lines, hint = client.run_command("run", faulty_suite, exit_codes=(2,)).stderr.splitlines()
    for line, (name, cause) in zip(lines, FAULTY_CAUSES.items(), strict=True):
        assert f'program "{name}"' in line and cause in line
    assert "--keep-going" in hint


def test_keep_going_blocks_faulty_programs(client, tmp_path, faulty_suite):
    run = client.explore_suite(faulty_suite, ["--keep-going"])
    assert run.exit_code == 3
    assert run.get_program("good")["status"] == "complete"
    for name, cause in FAULTY_CAUSES.items():
        assert run.list_unexplored(name) == [("root", "blocked")]
        assert cause in json.dumps(run.get_program(name)["blocked"])
    for command in (
        ["replay", "--prefix=root", run.run_id],
        ["export", run.run_id, tmp_path / "x"],
    ):
        result = client.run_command(*command, "--program=missing", exit_codes=(2,))
        assert FAULTY_CAUSES["missing"] in result.stderr


def configure_tests(directory, commands):
    """Returns the build directory of a CMake project that has `commands`."""
    (directory / "CMakeLists.txt").write_text(
        "cmake_minimum_required(VERSION 3.22)\nproject(example NONE)\nenable_testing()\n" + commands
    )
    subprocess.run(["cmake", "-S", directory, "-B", directory / "build"], check=True)
    return directory / "build"


def test_ctest_tests_become_programs(client, tmp_path, listing_program, google_test_program):
    (tmp_path / "data directory").mkdir()
    (tmp_path / "data directory/input").touch()
    build = configure_tests(
        tmp_path,
        f"""
        add_test(NAME split COMMAND {google_test_program} --gtest_color=no)
        add_test(NAME selected COMMAND {google_test_program} --gtest_filter=Counter.FetchAdd)
        add_test(NAME properties COMMAND {listing_program} --check)
        set_tests_properties(properties PROPERTIES
          ENVIRONMENT MODE=b
          ENVIRONMENT_MODIFICATION "MODE=set:c;MODE=reset:;MODE=path_list_prepend:a"
          WORKING_DIRECTORY "{tmp_path}/data directory" REQUIRED_FILES input)
        add_test(NAME launched
          COMMAND ${{CMAKE_COMMAND}} -E env MODE=b --modify MODE=path_list_prepend:a
                  {listing_program} --check
          WORKING_DIRECTORY "{tmp_path}/data directory")
        set_tests_properties(launched PROPERTIES ENVIRONMENT MODE=c REQUIRED_FILES input)
        add_test(NAME disabled COMMAND {listing_program})
        set_tests_properties(disabled PROPERTIES DISABLED ON)
        add_test(NAME unbuilt COMMAND no_such_test)
    """,
    )
    errors = client.run_command("run", "--ctest", build, exit_codes=(2,)).stderr
    assert 'program "unbuilt"' in errors

    summary = summarize_programs(client.read_report("run", "--ctest", build, "--keep-going"))
    assert summary.pop("split/Counter.LoadAndStore")[1] != []
    assert summary == {
        "split/Counter.FetchAdd": ("complete", []),
        "selected": ("complete", []),
        "properties": ("complete", []),
        "launched": ("complete", []),
        "unbuilt": ("incomplete", []),
    }
    assert "CTestTestfile" in client.run_command("run", "--ctest", tmp_path, exit_codes=(2,)).stderr


# It prints its second argument. Its exit code is the first, or 0 after a lost update.
EXITING_SOURCE = """#include <stdio.h>
#include "test_threads.h"
atomic_int counter, has_race;
static void increment(void) { has_race ? counter = counter + 1 : ++counter; }
int main(int count, char** arguments) {
  has_race = count > 3;
  RUN_THREADS(increment, increment);
  puts(arguments[2]);
  return counter == 2 ? atoi(arguments[1]) : 0;
}"""

# The arguments, the properties, and the verdict or a part of the refusal.
PROPERTY_CASES = [
    ("3 x", "WILL_FAIL ON", "passed"),
    ("0 x", "WILL_FAIL ON", "failed"),
    ("3 x race", "WILL_FAIL ON", "failed"),
    ("3 x", "WILL_FAIL OFF", "failed"),
    ("77 x", "SKIP_RETURN_CODE 77", "skipped"),
    ("0 x", "SKIP_RETURN_CODE 77", "passed"),
    ("3 x", "SKIP_RETURN_CODE 77", "failed"),
    ("0 [SKIP]", r"SKIP_REGULAR_EXPRESSION [=[no;\[SKIP\]]=]", "skipped"),
    ("0 S", r"SKIP_REGULAR_EXPRESSION [=[\[SKIP\]]=]", "passed"),
    ("0 w{2}", r"SKIP_REGULAR_EXPRESSION [=[^\w{2}[^]a].?$]=]", "skipped"),
    ("3 x", "SKIP_REGULAR_EXPRESSION x", "add the property SKIP_RETURN_CODE"),
    ("0 x", "PASS_REGULAR_EXPRESSION y", "has the property PASS_REGULAR_EXPRESSION"),
    ("0 x", "FAIL_REGULAR_EXPRESSION x", "has the property FAIL_REGULAR_EXPRESSION"),
    ("0 x", "FIXTURES_SETUP database", "passed"),
    ("0 x", "FIXTURES_REQUIRED database", 'FIXTURES_REQUIRED "database"'),
    ("0 x", "FIXTURES_REQUIRED unused TIMEOUT 5 RUN_SERIAL ON LABELS a", "passed"),
    ("0 x", "REQUIRED_FILES ../CMakeLists.txt", "passed"),
    ("0 x", "REQUIRED_FILES ../absent", "of REQUIRED_FILES does not exist"),
    ("0 x", "ENVIRONMENT_MODIFICATION A=file_append:b", "ENVIRONMENT_MODIFICATION"),
]


def test_ctest_property_is_honoured_or_refused_by_name(client, tmp_path):
    binary = compile_text(EXITING_SOURCE)
    commands = [
        f"add_test(NAME {index} COMMAND {binary} {arguments})\n"
        f"set_tests_properties({index} PROPERTIES {properties})\n"
        for index, (arguments, properties, _) in enumerate(PROPERTY_CASES)
    ]
    build = configure_tests(tmp_path, "".join(commands))
    run = client.read_report("run", "--ctest", build, "--keep-going", "--bound=1")
    for program, case in zip(run.report["programs"], PROPERTY_CASES, strict=True):
        verdict = "failed" if program["bugs"] else "skipped" if program["skipped"] else "passed"
        assert case[2] in (program["blocked"][0]["cause"] if program["blocked"] else verdict), case
    for index, option in ((0, "--expects-failure"), (4, "--skip-exit-code=77")):
        arguments = (run.run_id, "--program", index, tmp_path / str(index))
        assert option in client.run_command("export", *arguments).stdout


@pytest.mark.parametrize("is_relinked", [False, True])
def test_libtool_wrapper_runs_the_real_program(client, tmp_path, is_relinked):
    library_directory = tmp_path / "source/.libs"
    library_directory.mkdir(parents=True)
    flags = ["-shared", "-fPIC", "-Wl,-soname,libanswer.so"]
    library = compile_text("int get_answer(void) { return 42; }", "answer.c", flags=flags)
    shutil.copy(library, library_directory / "libanswer.so")
    (tmp_path / "main.c").write_text("int get_answer(void); int main() { return get_answer(); }")
    binary = compile_program(tmp_path / "main.c", library)
    (tmp_path / ".libs").mkdir()
    shutil.copy(binary, tmp_path / ".libs/answer_test")
    script = tmp_path / "answer_test"
    script.write_text(f"""#! /bin/bash

# answer_test - temporary wrapper script for .libs/answer_test
  program={"lt-" if is_relinked else ""}'answer_test'
    LD_LIBRARY_PATH="{library_directory}:$LD_LIBRARY_PATH"
""")
    if is_relinked:
        result = client.run_command("run", "--", script, exit_codes=(2,))
        assert "run the script once" in result.stderr
        shutil.copy(binary, tmp_path / ".libs/lt-answer_test")
    (bug,) = client.explore_program(script).get_program()["bugs"]
    assert "42" in bug["message"]
