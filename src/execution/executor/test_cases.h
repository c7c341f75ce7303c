// Splits the binary of a test framework into one program per test case.
#pragma once

#include <string>
#include <vector>

#include "execution/program/program.h"

namespace heddle {

enum class TestFramework { kGoogleTest, kCatch2, kDoctest };

struct TestCaseProgram {
  std::string name;  // Such as "QueueTest.PushAndPop".
  Program program;
  bool is_skipped = false;  // The case skips itself in the root schedule.
};

// Returns a program for each enabled case that the arguments of `program` select. Throws
// kInvalidInput if there is none, or if a program would not run exactly its own case.
std::vector<TestCaseProgram> split_test_cases(const Program& program, TestFramework framework);

}  // namespace heddle
