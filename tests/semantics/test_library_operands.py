"""Races through the operands of functions of the C++ library, whose results must not change."""

import pytest

from semantics.finding_lines import check_finding_lines
from support.compiler import compile_text
from support.executors import explore_with_both_executors

SOURCE = """#include <charconv>
#include <filesystem>
#include <iostream>
#include <sstream>
#include "test_threads.h"
namespace fs = std::filesystem;
std::istringstream cleared_stream, queried_stream;
std::error_code errors[5];
char text[8];
double number;
static void use_shared_operands() {
  cleared_stream.clear();  // finding
  (void)fs::status("/tmp", errors[0]);  // finding
  (void)fs::absolute("/tmp", errors[1]);  // finding
  fs::rename("/tmp/absent", "/tmp/other", errors[2]);  // finding
  fs::permissions("/tmp/absent", fs::perms::all, fs::perm_options::replace, errors[3]);  // finding
  fs::last_write_time("/tmp/absent", {}, errors[4]);  // finding
  std::to_chars(text, text + sizeof text, 1.5);  // finding
  std::from_chars("2.5", &"2.5"[3], number);  // finding
}
static void use_own_operands() {
  assert(queried_stream.good());
  std::cin.clear();
  std::error_code error;
  assert(!fs::remove("/tmp/absent", error) && !error);
  char digits[16] = {};
  char* end = std::to_chars(digits, digits + 4, 1.5F).ptr;
  std::to_chars(end, end + 8, 2.25L, std::chars_format::fixed, 3);
  assert(std::string_view(digits) == "1.52.250");
}
int main(int argc, char**) {
  const ThreadFunction function = argc == 1 ? use_shared_operands : use_own_operands;
  RUN_THREADS(function, function);
}
"""


@pytest.fixture(scope="module")
def binary():
    return compile_text(SOURCE, "operands.cpp", flags=["-O0"])


def test_shared_operands_race(client, tmp_path, binary):
    run = explore_with_both_executors(client, tmp_path, {"command": [binary], "bound": 0})
    check_finding_lines(run, SOURCE, "data_race")


def test_own_operands_do_not_race(client, tmp_path, binary):
    run = explore_with_both_executors(client, tmp_path, {"command": [binary, "own"], "bound": 0})
    assert run.exit_code == 0
