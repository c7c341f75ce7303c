// Finds the programs that skip themselves by their exit code or their output.
#pragma once

#include "execution/executor/cases/case_adapter.h"
#include "frontend/suite/suite.h"

namespace heddle {

bool has_skip_condition(const SuiteProgram& entry);

// Returns whether the root schedule of `program`, which belongs to `entry`, meets a skip condition.
// Throws kInvalidInput if an expression is invalid, or if only an expression excuses the exit code.
bool detect_skip(const SuiteProgram& entry, const Program& program, CaseRunner& runner);

}  // namespace heddle
