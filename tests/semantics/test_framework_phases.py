"""A test framework's own start and end offer no deviation, and the code of its cases does."""

import pytest

from support.compiler import compile_text

COMMON_SOURCE = """
#include <atomic>
#include <cassert>
#include <chrono>
#include <thread>

static int increment_twice() {
  std::atomic<int> count{0};
  std::thread thread([&] { count++; });
  count++;
  thread.join();
  return count;
}

// Fails only if the second reading is delayed.
[[gnu::always_inline]] inline void read_clock_twice() {
  const auto start = std::chrono::steady_clock::now();
  assert(std::chrono::steady_clock::now() - start < std::chrono::milliseconds(100));
}
"""
GOOGLE_TEST_SOURCE = """
#include <gtest/gtest.h>
namespace testing {
TEST(Case, Trivial) { EXPECT_EQ(increment_twice(), 2); }
TEST(Case, Body) { read_clock_twice(); }
struct Constructor : Test { Constructor() { read_clock_twice(); } };
TEST_F(Constructor, Empty) {}
struct Destructor : Test { ~Destructor() { read_clock_twice(); } };
TEST_F(Destructor, Empty) {}
struct Suite : Test { static void SetUpTestSuite() { read_clock_twice(); } };
TEST_F(Suite, Empty) {}
TEST(Global, Empty) {}
struct Global : Environment {
  void SetUp() override { if (GTEST_FLAG_GET(filter) == "Global.*") read_clock_twice(); }
};
auto* environment = AddGlobalTestEnvironment(new Global);
}

TEST(Case, StaleRead) {
  std::atomic<int> data{0}, flag{0};
  std::thread thread([&] {
    data.store(1, std::memory_order_relaxed);
    flag.store(1, std::memory_order_relaxed);
  });
  if (flag.load(std::memory_order_relaxed)) EXPECT_EQ(data.load(std::memory_order_relaxed), 1);
  thread.join();
}

TEST(Case, Death) {
  EXPECT_DEATH({ fputs("full", stderr); abort(); }, "full");
  EXPECT_NE(tmpfile(), nullptr);
}

TEST(Case, Reuse) {
  int* volatile stale = new int;
  increment_twice();
  const auto address = reinterpret_cast<uintptr_t>(stale);
  delete stale;
  int* volatile fresh = new int;
  EXPECT_EQ(reinterpret_cast<uintptr_t>(fresh), address);
  delete fresh;
}
"""
MACRO_CASES = """
TEST_CASE("trivial") { CHECK(increment_twice() == 2); }
TEST_CASE("body") { read_clock_twice(); }
"""
HEADERS = {
    "catch2": "#define CATCH_CONFIG_MAIN\n#include <catch2/catch.hpp>\n",
    "doctest": "#define DOCTEST_CONFIG_IMPLEMENT_WITH_MAIN\n#include <doctest/doctest.h>\n",
}


def compile_google_test():
    flags = ["-O2", "-lgtest_main", "-lgtest"]
    return compile_text(COMMON_SOURCE + GOOGLE_TEST_SOURCE, "cases.cpp", flags=flags)


def check_three_schedules(run):
    """Those are the schedules of increment_twice without a framework."""
    assert run.exit_code == 0
    assert len(run.list_schedules()) == 3, run.list_schedules()


def check_bug_needs_deviation(run, deviation_name):
    (bug,) = run.get_program()["bugs"]
    assert deviation_name in bug["prefix"]


def test_trivial_google_test_has_no_deviation(client):
    check_three_schedules(client.explore_program(compile_google_test(), "--gtest_filter=*Trivial"))


@pytest.mark.parametrize(
    ("case_filter", "deviation_name"),
    [
        ("Case.Body", "late"),
        ("Constructor.*", "late"),
        ("Destructor.*", "late"),
        ("Suite.*", "late"),
        ("Global.*", "late"),
        ("Case.StaleRead", "stale"),
        ("Case.Reuse", "reuse"),
    ],
)
def test_code_of_a_google_test_has_deviations(client, case_filter, deviation_name):
    run = client.explore_program(compile_google_test(), f"--gtest_filter={case_filter}")
    check_bug_needs_deviation(run, deviation_name)


def test_only_the_own_files_of_a_death_test_get_faults(client):
    options = ["--faults=read,write,metadata"]
    run = client.explore_program(compile_google_test(), "--gtest_filter=*Death", options=options)
    (bug,) = run.get_program()["bugs"]
    assert "tmpfile()" in bug["message"]


@pytest.mark.parametrize("framework", HEADERS)
def test_header_only_framework(client, framework):
    source = COMMON_SOURCE + HEADERS[framework] + MACRO_CASES
    binary = compile_text(source, "cases.cpp", flags=["-O0"])
    option = "--test-case=" if framework == "doctest" else ""
    check_three_schedules(client.explore_program(binary, f"{option}trivial"))
    check_bug_needs_deviation(client.explore_program(binary, f"{option}body"), "late")
