#pragma once

#include <string>
#include <vector>

#include "execution/program/program.h"

namespace heddle {

struct TestCaseProgram {
  std::string name;  // Such as "QueueTest.PushAndPop".
  Program program;
};

// Returns one program for each enabled test case of the GoogleTest binary `program`, honoring a
// --gtest_filter among its arguments. Throws kInvalidInput if it lists none.
std::vector<TestCaseProgram> split_google_test_cases(const Program& program);

}  // namespace heddle
