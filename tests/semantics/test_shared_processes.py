"""Programs that share a test process and a checkpoint get the records of a process of their own."""

from support.client import write_suite
from support.compiler import compile_text

# The argument selects what main does around two increments of two threads.
SOURCE = r"""
#include <assert.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static const char* mode;
static atomic_int count;
static int plain_count;
static int* mapped_count = &plain_count;

static int is_mode(const char* name) { return strncmp(mode, name, strlen(name)) == 0; }

static void* increment(void* unused) {
  if (is_mode("lost")) count = count + 1; else ++count;
  if (is_mode("race")) ++plain_count;
  return unused;
}

int main(int argument_count, char** arguments) {
  mode = arguments[1];
  assert(argument_count == 3 && strcmp(arguments[2], "last") == 0 && arguments[3] == NULL);
  printf("%s\n", mode);
  if (is_mode("sequential")) return 0;
  const int protection = PROT_READ | PROT_WRITE;
  if (is_mode("anonymous")) mapped_count = mmap(0, 4096, protection, MAP_SHARED | MAP_ANON, -1, 0);
  if (is_mode("aliased")) {
    const int file = open("file", O_RDWR | O_CREAT, 0600);
    assert(ftruncate(file, 4096) == 0 && mmap(0, 4096, protection, MAP_SHARED, file, 0));
    mapped_count = mmap(0, 4096, protection, MAP_SHARED, file, 0);
  }
  pthread_t thread;
  pthread_create(&thread, NULL, increment, NULL);
  increment(NULL);
  pthread_join(thread, NULL);
  if (!is_mode("race")) assert(++*mapped_count == 1);
  if (is_mode("crash")) *(volatile int*)0 = 0;
  assert(count == 2);
}
"""
MODES = ["first", "pass", "lost", "race", "sequential", "anonymous", "aliased", "crash"]


def test_records_do_not_depend_on_earlier_programs(client, tmp_path):
    binary = compile_text(SOURCE)
    modes = [*MODES, "pass" + "x" * 300, *(f"pass {index}" for index in range(8))]
    programs = [{"name": mode, "command": [binary, mode, "last"]} for mode in modes]
    run = client.explore_suite(write_suite(tmp_path / "suite.toml", programs), ["--jobs=1"])
    buggy_names = {program["name"] for program in run.report["programs"] if program["bugs"]}
    assert buggy_names == {"lost", "race", "crash"}
    for mode in modes:
        reference = client.explore_program(binary, mode, "last", options=["--executor=replay"])
        expected = [record | {"program": mode} for record in reference.list_records()]
        assert run.list_records(mode) == expected
    # Which program starts a process depends on the slot that it gets.
    causes = [
        reason["cause"]
        for program in run.report["programs"]
        for reason in program["statistics"]["fallback_reasons"]
    ]
    assert "replay is faster" in causes


MANY_CASES_SOURCE = r"""
#include <gtest/gtest.h>
#include <atomic>
#include <thread>
class Counter : public testing::TestWithParam<int> {};
TEST_P(Counter, Increments) {
  if (GetParam() % 10 == 3) GTEST_SKIP();
  std::atomic<int> count = 0;
  std::thread thread([&] { GetParam() == 17 ? count = count + 1 : ++count; });
  ++count;
  thread.join();
  EXPECT_EQ(count, 2);
}
INSTANTIATE_TEST_SUITE_P(All, Counter, testing::Range(0, 30));
"""


def test_cases_that_share_their_registration_keep_their_own_results(client):
    flags = ["-O0", "-lgtest_main", "-lgtest"]
    binary = compile_text(MANY_CASES_SOURCE, "cases.cpp", flags=flags)
    run = client.explore_program(binary, options=["--gtest", "--jobs=1"])
    programs = run.report["programs"]
    assert [index for index, program in enumerate(programs) if program["skipped"]] == [3, 13, 23]
    assert [index for index, program in enumerate(programs) if program["bugs"]] == [17]
    for index in (16, 17):
        name = programs[index]["name"]
        reference = client.explore_program(
            binary, f"--gtest_filter=All/Counter.Increments/{index}", options=["--executor=replay"]
        )
        expected = [record | {"program": name} for record in reference.list_records()]
        assert run.list_records(name) == expected
    # The later passes do not replay the schedules of the earlier ones.
    reasons = programs[16]["statistics"]["fallback_reasons"]
    assert sum(reason["schedule_count"] for reason in reasons) < programs[16]["schedule_count"]
