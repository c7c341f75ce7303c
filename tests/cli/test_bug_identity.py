"""A bug keeps its ID across rebuilds and shifted lines, and another bug gets another ID."""

import json

import pytest

from support.client import write_suite
from support.compiler import COMPILERS, compile_program, compile_text

# The first argument selects one of six bugs. Each pair shares its kind, function and variable.
PAIRED_BUGS = """#include <semaphore.h>
#include "test_threads.h"
volatile int counter;
sem_t semaphore;
int selected_bug;
static void wait_for_semaphore() { sem_wait(&semaphore); }
static void wait_with_logging() { wait_for_semaphore(); }
static void update_counter() {
  PADDING
  if (selected_bug == 0) {
    counter = 1;
  }
  if (selected_bug == 1) {
    counter = 2;
  }
}
int main(int, char** arguments) {
  PADDING
  selected_bug = atoi(arguments[1]);
  sem_init(&semaphore, 0, 0);
  const ThreadFunction first = [] {
    counter = 3;
  };
  const ThreadFunction second = [] {
    counter = 3;
  };
  if (selected_bug == 2) RUN_THREADS(first, first);
  if (selected_bug == 3) RUN_THREADS(second, second);
  if (selected_bug == 4) wait_with_logging();
  if (selected_bug == 5) wait_with_logging();
  RUN_THREADS(update_counter, update_counter);
}
"""
FRAMEWORK_CHECKS = """#include <gtest/gtest.h>
#include <stdlib.h>
TEST(Table, HasRows) {
  PADDING
  EXPECT_STREQ(getenv("ROW_COUNT"), "2");
  EXPECT_STREQ(getenv("BYTE_COUNT"), "2");
}
"""
WATCHDOG = """#include <unistd.h>
#include "test_threads.h"
atomic_bool is_done;
static void finish_work(void) { is_done = true; }
int main(int argc, char** argv) {
  start_thread(finish_work);
  usleep(atoi(argv[1]));
  assert(is_done);
}
"""


def list_bug_ids(run):
    return [bug["id"] for program in run.report["programs"] for bug in program["bugs"]]


@pytest.mark.parametrize("compiler", COMPILERS)
def test_similar_bugs_have_distinct_and_stable_ids(client, tmp_path, compiler):
    def explore_variant(padding, flag):
        source = PAIRED_BUGS.replace("PADDING", padding)
        binary = compile_text(source, "program.cpp", compiler=compiler, flags=[flag])
        entries = [{"name": f"bug_{index}", "command": [binary, index]} for index in range(6)]
        suite = write_suite(tmp_path / "suite.toml", entries, bound=0)
        return list_bug_ids(client.explore_suite(suite))

    ids = explore_variant("", "-O2")
    assert len(ids) == len(set(ids)) == 6
    assert explore_variant('\n\n  [] { getenv("A"); }();', "-O0") == ids


def test_checks_of_one_case_have_distinct_and_stable_ids(client):
    def explore_variant(padding, *variables):
        source = FRAMEWORK_CHECKS.replace("PADDING", padding)
        binary = compile_text(source, "program.cpp", flags=["-O0", "-lgtest", "-lgtest_main"])
        options = [f"--env={variable}" for variable in variables]
        (bug_id,) = list_bug_ids(client.explore_program(binary, options=options))
        return bug_id

    row_count_id = explore_variant("", "BYTE_COUNT=2")
    assert explore_variant("", "ROW_COUNT=2") != row_count_id
    assert explore_variant("\n", "BYTE_COUNT=2", "ROW_COUNT=1") == row_count_id


def test_checks_of_acutest_have_distinct_and_stable_ids(client):
    def explore_variant(padding, failing_check):
        binary = compile_text(f"""#include <stdio.h>
            #include <stdlib.h>
            #define CHECK(condition) printf("  program.c:%d: size... %s\\n", __LINE__, \\
                                            (condition) ? "ok" : "failed")
            int main(int count, char** arguments) {{
              {padding}
              CHECK(atoi(arguments[1]) != 1);
              CHECK(atoi(arguments[1]) != 2);
              return 1;
            }}""")
        (bug_id,) = list_bug_ids(client.explore_program(binary, failing_check))
        return bug_id

    first_id = explore_variant("", 1)
    assert explore_variant("", 2) != first_id
    assert explore_variant('\nputs("start");', 1) == first_id


@pytest.mark.parametrize("compiler", COMPILERS)
def test_files_with_one_name_have_distinct_bugs(client, tmp_path, compiler):
    sources = [tmp_path / "log/util.c", tmp_path / "net/util.c", tmp_path / "main.c"]
    for source in sources[:2]:
        source.parent.mkdir()
        source.write_text(f"""#include <assert.h>
            static void use_count(int count) {{ assert(count > 0); }}
            void use_{source.parent.name}(int count) {{ use_count(count); }}""")
    sources[2].write_text("""#include "test_threads.h"
        void use_log(int), use_net(int);
        static void run_log(void) { use_log(0); }
        static void run_net(void) { use_net(0); }
        int main(void) { RUN_THREADS(run_log, run_net); }""")
    run = client.explore_program(compile_program(*sources, compiler=compiler))
    locations = sorted(bug["location"] for bug in run.get_program()["bugs"])
    assert locations == ["log/util.c:2", "net/util.c:2"]
    assert len({bug_id.partition("-")[0] for bug_id in list_bug_ids(run)}) == 2


@pytest.mark.parametrize("directory", ["lib/heddle/include", "lib/gcc", "include/c++"])
def test_source_in_a_directory_like_a_toolchains_has_its_location(client, tmp_path, directory):
    (tmp_path / directory).mkdir(parents=True)
    (tmp_path / directory / "queue.h").write_text("int size;\nvoid push_item(void) { ++size; }\n")
    (tmp_path / "main.c").write_text(f"""#include "test_threads.h"
        #include "{directory}/queue.h"
        static void run_worker(void) {{ push_item(); }}
        int main(void) {{ RUN_THREADS(run_worker, run_worker); }}""")
    run = client.explore_program(compile_program(tmp_path / "main.c"), options=["--bound=0"])
    assert [bug["location"] for bug in run.get_program()["bugs"]] == ["queue.h:2"]


def test_bug_that_became_a_timing_assumption_is_not_fixed(client):
    binary = compile_text(WATCHDOG)
    old_run = client.explore_program(binary, 500_000)
    new_run = client.explore_program(binary, 5_000_000)
    assert new_run.get_program()["timing_assumptions"]
    result = client.run_command("diff", "--format=json", old_run.run_id, new_run.run_id)
    (program,) = json.loads(result.stdout)["programs"]
    assert (len(program["fixed"]), len(program["unverified"])) == (0, 1)
