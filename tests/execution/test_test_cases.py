"""A binary of GoogleTest, Catch2 or doctest becomes one program per test case."""

import json
import re
from xml.etree import ElementTree

import pytest

from support.client import write_suite
from support.compiler import compile_program, compile_text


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


@pytest.mark.parametrize(
    ("variables", "arguments", "is_enabled"),
    [
        (["GTEST_ALSO_RUN_DISABLED_TESTS=1"], [], True),
        ([], ["--gtest_also_run_disabled_tests=1", "--gtest_brief=1"], True),
        ([], ["--gtest_also_run_disabled_tests", "--gtest_also_run_disabled_tests=0"], False),
        (["NO_PRINTER=1"], ["--gtest_also_run_disabled_tests=1"], True),
        (["NO_PRINTER=1"], [], False),
    ],
)
def test_disabled_google_test_case_runs_if_the_binary_would_run_it(
    client, google_test_binary, variables, arguments, is_enabled
):
    options = ["--gtest", *(f"--env={variable}" for variable in variables)]
    command = [google_test_binary, "--gtest_filter=*_x:*_free", *arguments]
    locations = list_locations_by_case(client.explore_program(*command, options=options))
    assert locations.pop("Deque of int.lock_free") == []
    assert {name: len(bugs) for name, bugs in locations.items()} == (
        {"Deque of int.DISABLED_x": 1} if is_enabled else {}
    )


def test_exceptions_of_a_google_test_case_are_distinct_bugs(client, google_test_binary):
    def find_bug(message):
        options = ["--baseline=latest", f"--env=EXCEPTION={message}"]
        run = client.explore_program(google_test_binary, "--gtest_filter=*_free", options=options)
        (bug,) = run.get_program()["bugs"]
        return bug

    first_bug, second_bug, repeated_bug = map(find_bug, ["is full", "is empty", "is empty"])
    assert first_bug["location"].startswith("google_test_names.cpp:14")
    assert "is full" in first_bug["message"]
    assert first_bug["id"] != second_bug["id"]
    assert (second_bug["baseline_status"], repeated_bug["baseline_status"]) == ("new", "known")


@pytest.mark.parametrize("printer_argument", ["--gtest_brief=0", "--gtest_brief=1"])
def test_google_test_binary_that_ignores_the_filter_is_refused(
    client, google_test_binary, printer_argument
):
    arguments = ("--gtest", "--env", "IGNORE_FILTER=1", "--", google_test_binary, printer_argument)
    result = client.run_command("run", *arguments, exit_codes=(2,))
    assert "does not select exactly the case" in result.stderr


FRAMEWORKS = pytest.mark.parametrize(
    ("option", "header", "flag"),
    [
        ("--catch2", "catch2/catch.hpp", "-lCatch2WithMain"),
        ("--doctest", "doctest/doctest.h", "-DDOCTEST_CONFIG_IMPLEMENT_WITH_MAIN"),
    ],
    ids=["catch2", "doctest"],
)


@FRAMEWORKS
def test_throw_site_is_the_location(client, option, header, flag):
    flags = ["-O0", f"-DFRAMEWORK_HEADER=<{header}>", flag]
    binary = compile_program("fixtures/framework_cases.cpp", compiler="clang", flags=flags)
    arguments = ["exception"] if option == "--catch2" else ["--no-skip", "--test-case=exception"]
    run = client.explore_program(binary, *arguments, options=["--bound=1"])
    locations = {re.split("[,:] ", bug["location"])[0] for bug in run.get_program()["bugs"]}
    assert locations == {"framework_cases.cpp:45"}


@FRAMEWORKS
def test_failed_check_is_the_location(client, option, header, flag):
    flags = ["-O0", f"-DFRAMEWORK_HEADER=<{header}>", flag]
    binary = compile_program("fixtures/framework_cases.cpp", compiler="clang", flags=flags)
    run = client.explore_program(binary, options=[option, "--bound", 1])
    assert list_locations_by_case(run) == {
        '-counters [2], "racy"': ["framework_cases.cpp:23", "framework_cases.cpp:24"],
        "one thread": [],
        "one *": [],
    }
    assert all(program["uninstrumented_functions"] == [] for program in run.report["programs"])


def test_catch2_filter_with_a_comma_runs_each_case_alone(client):
    flags = ["-O0", "-DFRAMEWORK_HEADER=<catch2/catch.hpp>", "-lCatch2WithMain"]
    binary = compile_program("fixtures/framework_cases.cpp", compiler="clang", flags=flags)
    run = client.explore_program(binary, "one thread,one*", options=["--catch2", "--bound", 0])
    assert list_locations_by_case(run) == {"one thread": [], "one *": []}


@pytest.mark.parametrize(
    ("arguments", "expected_names"),
    [
        (["--dt-first=2", "--dt-last=3"], ["one thread", "one *"]),
        (["--first=2", "--last=2"], ["one thread"]),
        (["-f=2"], ["one thread", "one *"]),
    ],
)
def test_doctest_range_runs_each_of_its_cases_alone(client, arguments, expected_names):
    flags = [
        "-O0",
        "-DFRAMEWORK_HEADER=<doctest/doctest.h>",
        "-DDOCTEST_CONFIG_IMPLEMENT_WITH_MAIN",
    ]
    binary = compile_program("fixtures/framework_cases.cpp", compiler="clang", flags=flags)
    run = client.explore_program(binary, *arguments, options=["--doctest", "--bound", 1])
    assert list_locations_by_case(run) == {name: [] for name in expected_names}


def test_program_pattern_matches_across_the_slash(
    client, google_test_binary, counter_program, tmp_path
):
    entries = [
        {"name": "lock_free_stress", "command": [counter_program, 1, 1]},
        {"name": "unit", "command": [google_test_binary], "gtest": True},
    ]
    suite_path = write_suite(tmp_path / "suite.toml", entries)
    run = client.explore_suite(suite_path, ["--program=*lock_free*"])
    names = [program["name"] for program in run.report["programs"]]
    assert names == ["lock_free_stress", "unit/Deque of int.lock_free"]


def test_google_test_shard_without_a_case_is_refused(client, google_test_binary):
    variables = ("NO_PRINTER=1", "GTEST_TOTAL_SHARDS=2", "GTEST_SHARD_INDEX=1")
    options = ["--gtest", *(f"--env={variable}" for variable in variables)]
    result = client.run_command("run", *options, "--", google_test_binary, exit_codes=(2,))
    assert "GTEST_SHARD_INDEX" in result.stderr


def test_google_test_environment_skips_its_cases(client, google_test_binary):
    options = ["--gtest", "--env=SKIP_ALL=1"]
    run = client.explore_program(google_test_binary, "--gtest_filter=*_free", options=options)
    assert run.get_program()["skipped"]


@pytest.fixture
def doctest_binary():
    return compile_program("fixtures/doctest_cases.cpp", compiler="clang", flags=["-O0"])


def test_fault_under_the_handler_of_a_framework_is_a_crash(client, doctest_binary):
    run = client.explore_program(doctest_binary, "--test-case=crash", options=["--doctest"])
    assert list_locations_by_case(run) == {"crash": ["doctest_cases.cpp:11"]}


def test_doctest_case_keeps_the_arguments_of_the_program(client, doctest_binary):
    arguments = ("-l=spin", "--test-case=lock")
    assert client.explore_program(doctest_binary, *arguments, options=["--doctest"]).exit_code == 1


def test_expected_failure_is_not_the_location(client, doctest_binary):
    (bug,) = client.explore_program(doctest_binary, "--test-case=*failure").get_program()["bugs"]
    assert bug["location"] == "doctest_cases.cpp:9"


def test_later_expected_failure_keeps_the_location(client, doctest_binary):
    arguments = ("--test-case=real failure,tolerated*",)
    (bug,) = client.explore_program(doctest_binary, *arguments).get_program()["bugs"]
    assert bug["location"] == "doctest_cases.cpp:9"


def test_expected_failures_of_subcases_are_not_the_location(client, doctest_binary):
    arguments = ("-l=spin", "--test-case=tolerated*,lock")
    (bug,) = client.explore_program(doctest_binary, *arguments).get_program()["bugs"]
    assert bug["location"] == "doctest_cases.cpp:28"


def test_name_of_a_doctest_case_does_not_depend_on_other_suites(client, doctest_binary):
    all_names, queue_names = (
        list(
            list_locations_by_case(
                client.explore_program(doctest_binary, selection, options=["--doctest"])
            )
        )
        for selection in ("--test-case=push", "--test-suite=queue")
    )
    assert queue_names == all_names[1:] == ["queue/push"]


@pytest.mark.parametrize("warning", [["--warn=NoTests"], ["-w", "NoTests"]])
def test_catch2_filter_with_a_comma_causes_no_warning(client, warning):
    flags = ["-O0", "-DFRAMEWORK_HEADER=<catch2/catch.hpp>", "-lCatch2WithMain"]
    binary = compile_program("fixtures/framework_cases.cpp", compiler="clang", flags=flags)
    arguments = ("one thread,one*", *warning)
    assert client.explore_program(binary, *arguments, options=["--catch2"]).exit_code == 0


def test_tolerated_catch2_failure_makes_no_other_bug_known(client):
    flags = ["-O0", "-DFRAMEWORK_HEADER=<catch2/catch.hpp>", "-lCatch2WithMain"]
    binary = compile_program("fixtures/framework_cases.cpp", compiler="clang", flags=flags)

    def find_baseline_status(name):
        options = ["--baseline=latest", "--max-switches=0"]
        run = client.explore_program(binary, f"tolerated failure,{name}", options=options)
        (bug,) = run.get_program()["bugs"]
        return bug["baseline_status"]

    statuses = list(map(find_baseline_status, ["exception", "real failure", "real failure"]))
    assert statuses == [None, "new", "known"]


# Debian 12 has no Catch2 3. This has its command line and exit codes, with a silent reporter.
CATCH2_VERSION_3 = r"""#include <stdio.h>
#include <string.h>
int main(int count, char** arguments) {
  const char* filter = NULL;
  int is_listing = 0, allows_no_tests = 0;
  for (int index = 2; index < count; ++index) {
    const char* argument = arguments[index];
    if (!strcmp(argument, "--list-test-names-only"))
      return fprintf(stderr, "Unrecognised token: %s\n", argument);
    if (!strcmp(argument, "--out=list.txt")) freopen("list.txt", "w", stdout);
    is_listing |= !strcmp(argument, "--list-tests");
    allows_no_tests |= !strcmp(argument, "--allow-running-no-tests");
    if (argument[0] != '-' && strcmp(argument, "quiet")) filter = argument;
  }
  const int has_push = !filter || !strcmp(filter, "push");
  const int has_slow = !filter || !strcmp(filter, "slow");
  if (is_listing) return printf("%s%s", has_push ? "push\n" : "", has_slow ? "slow\n" : "") < 0;
  if (has_push) return strcmp(arguments[1], "host1,host2") ? 42 : 0;
  return allows_no_tests ? 0 : 4;
}"""


def test_catch2_version_3_with_a_silent_reporter_and_an_own_argument(client):
    binary = compile_text(CATCH2_VERSION_3)
    run = client.explore_program(binary, "host1,host2", options=["--catch2"])
    assert [program["skipped"] for program in run.report["programs"]] == [False, True]
    assert list_locations_by_case(run) == {"push": [], "slow": []}


def test_refusal_names_the_catch2_options_that_prevent_a_listing(client):
    command = (compile_text(CATCH2_VERSION_3), "host1,host2", "--out=list.txt")
    result = client.run_command("run", "--catch2", "--", *command, exit_codes=(2,))
    assert "-o (--out)" in result.stderr


def compile_throwing_test():
    source = """#include <gtest/gtest.h>
        #include "test_threads.h"
        std::atomic<int> votes, entries;
        std::exception_ptr error;
        void lose_updates() { votes = votes + 1, entries = entries + 1; }
        void throw_error() { throw std::runtime_error(std::string(entries, 'e')); }
        void store_error() try { throw_error(); } catch (...) { error = std::current_exception(); }
        TEST(Log, Append) {
          RUN_THREADS(lose_updates, lose_updates);
          if (votes == 1) throw_error();
          RUN_THREADS(store_error);
          try { throw 1; } catch (int) {}
          std::rethrow_exception(error);
        }"""
    return compile_text(source, "log.cpp", flags=["-O0", "-lgtest", "-lgtest_main"])


def test_google_test_exceptions_are_grouped_by_their_throw_sites(client):
    binary = compile_throwing_test()
    auto_run, replay_run = (
        client.explore_program(binary, options=["--bound=1", f"--executor={executor}"])
        for executor in ("auto", "replay")
    )
    assert auto_run.list_records() == replay_run.list_records()
    bugs = auto_run.get_program()["bugs"]
    locations = {tuple(re.findall(r"log.cpp:\d+", bug["location"])[:2]) for bug in bugs}
    assert locations == {("log.cpp:6", "log.cpp:10"), ("log.cpp:6", "log.cpp:7")}


def test_schedule_dependent_exception_text_is_one_bug(client):
    binary = compile_throwing_test()
    program = client.explore_program(binary, options=["--bound=1"]).get_program()
    assert len(program["bugs"]) == 2
    assert sum(bug["schedule_count"] for bug in program["bugs"]) == program["schedule_count"]
    (bug,) = (bug for bug in program["bugs"] if "log.cpp:7" in bug["location"])
    assert '"ee"' in bug["message"]
    (prefix,) = re.findall(r'with prefix (\S+): .*"e"', bug["message"])
    replay = client.run_command("replay", f"--prefix={prefix}", "--", binary, exit_codes=(1,))
    assert 'description "e"' in replay.stdout


def test_further_exception_text_makes_a_bug_new(client):
    binary = compile_throwing_test()
    run_ids = [
        client.explore_program(binary, options=[f"--bound={bound}"]).run_id for bound in (0, 1)
    ]

    def classify_stored_error(*run_ids):
        result = client.run_command("diff", "--format=json", *run_ids)
        (program,) = json.loads(result.stdout)["programs"]
        names = ("new", "known", "fixed", "unverified")
        return [name for name in names for bug in program[name] if "log.cpp:7" in bug["location"]]

    assert classify_stored_error(*run_ids) == ["new"]
    assert classify_stored_error(*reversed(run_ids)) == ["known"]


def compile_long_text_test():
    """Its text has START_LENGTH equal characters, and then shows how many of 30 stores have run."""
    source = """#include <gtest/gtest.h>
        #include <pthread.h>
        int count;
        void* store_counts(void*) {
          for (int index = 1; index <= 30; ++index) __atomic_store_n(&count, index, 5);
          return nullptr;
        }
        TEST(Log, Append) {
          pthread_t thread;
          pthread_create(&thread, nullptr, store_counts, nullptr);
          const std::string history(__atomic_load_n(&count, 5), 'y');
          pthread_join(thread, nullptr);
          throw std::runtime_error(std::string(atoi(getenv("START_LENGTH")), 'x') + history);
        }"""
    return compile_text(source, "log.cpp", flags=["-O0", "-g1", "-lgtest_main", "-lgtest"])


@pytest.mark.parametrize("start_length", [200, 1100, 9000, 40000])
def test_exception_texts_with_a_long_common_start_differ(client, start_length):
    for bound in (0, 1):
        options = ["--baseline=latest", f"--bound={bound}", f"--env=START_LENGTH={start_length}"]
        run = client.explore_program(compile_long_text_test(), options=options)
    assert [bug["baseline_status"] for bug in run.get_program()["bugs"]] == ["new"]


def test_message_lists_at_most_20_further_texts(client):
    run = client.explore_program(compile_long_text_test(), options=["--env=START_LENGTH=200"])
    (bug,) = run.get_program()["bugs"]
    assert bug["message"].count("with prefix") == 20
    assert bug["message"].endswith("and 10 more")


def test_source_line_in_an_exception_counts_by_its_text(client):
    runner = compile_text(
        """#include <gtest/gtest.h>
        extern "C" void run_checks();
        void throw_error(const std::string& text) { throw std::runtime_error(text); }
        void raise_error(const std::string& text) { throw_error(text); }
        extern "C" void fail_check(const char* file, int line) {
          raise_error(file + (":" + std::to_string(line)));
        }
        TEST(Log, Append) { run_checks(); }""",
        "runner.cpp",
        flags=["-c", "-O0"],
        output_name="runner.o",
    )

    def find_baseline_status(padding, size):
        source = f"""{padding}void fail_check(const char*, int);
            int size = {size};
            void run_checks(void) {{
              if (size < 1) fail_check(__FILE__, __LINE__);
              if (size > 1) fail_check(__FILE__, __LINE__);
            }}"""
        binary = compile_text(
            source, flags=["-O0", runner, "-lgtest_main", "-lgtest", "-lstdc++", "-lm"]
        )
        run = client.explore_program(binary, options=["--baseline=latest"])
        (bug,) = run.get_program()["bugs"]
        return bug["baseline_status"]

    statuses = list(map(find_baseline_status, ["", "\n", "\n"], [0, 0, 2]))
    assert statuses == [None, "known", "new"]


IS_SOURCE_NAME = pytest.mark.xfail(reason="a source file's directory is not part of a bug's ID")


@pytest.mark.parametrize(
    "name",
    [
        "input.h",
        pytest.param("loader.cpp", marks=IS_SOURCE_NAME),
        pytest.param("input.h:12", marks=IS_SOURCE_NAME),
    ],
)
def test_exception_with_another_directory_is_new(client, name):
    source = """#include <gtest/gtest.h>
        TEST(Loader, Open) { throw std::runtime_error(getenv("INPUT")); }"""
    binary = compile_text(source, "loader.cpp", flags=["-O0", "-g1", "-lgtest_main", "-lgtest"])
    for directory in ("net", "disk"):
        options = ["--baseline=latest", f"--env=INPUT={directory}/{name}"]
        run = client.explore_program(binary, options=options)
    assert [bug["baseline_status"] for bug in run.get_program()["bugs"]] == ["new"]
