#include "frontend/suite/submission.h"

#include <fmt/core.h>

#include <functional>

#include "base/parallel.h"
#include "base/subprocess.h"
#include "base/text.h"
#include "execution/executor/test_cases.h"
#include "execution/program/assertion_modes.h"

namespace heddle {
namespace {

ScheduleSettings make_schedule_settings(const ProgramOptions& options) {
  ScheduleSettings settings;
  settings.max_step_accesses = options.max_step_accesses.value();
  settings.max_steps = options.max_steps.value();
  settings.step_cpu_limit_ms = options.step_cpu_limit_ms.value();
  settings.memory_limit_mib = options.memory_limit_mib.value();
  settings.max_output_bytes = options.max_output_bytes.value();
  settings.max_spurious_events = options.max_spurious_events.value();
  settings.max_loop_iterations = options.max_loop_iterations.value();
  settings.max_switch_step = options.max_switch_step.value_or(0);
  settings.cpu_count = options.cpu_count.value();
  settings.max_stall_ms = options.max_stall_ms.value();
  settings.memory_model = options.memory_model.value();
  settings.race_check = options.race_check.value();
  return settings;
}

Program load_entry(const SuiteProgram& entry) {
  const ProgramOptions& options = entry.options;
  Program program = load_program({.base_directory = entry.base_directory,
                                  .command = entry.command,
                                  .files = options.files,
                                  .environment = options.environment,
                                  .settings = make_schedule_settings(options),
                                  .suppressions_file = options.suppressions.value(),
                                  .allow_uninstrumented = options.allow_uninstrumented,
                                  .inherits_standard_input = entry.location.empty()});
  read_assertion_modes(program);
  return program;
}

// Calls `function`, and adds the position of `entry` in the suite file to its errors.
void call_with_location(const SuiteProgram& entry, const std::function<void()>& function) {
  try {
    function();
  } catch (const Error& error) {
    if (entry.location.empty()) throw;
    throw Error(error.get_code(), fmt::format("{}: program {}: {}", entry.location,
                                              quote_text(entry.name), error.what()));
  }
}

std::optional<TestFramework> get_test_framework(const ProgramOptions& options) {
  if (options.gtest.value() + options.catch2.value() + options.doctest.value() > 1) {
    throw Error(
        ErrorCode::kInvalidInput,
        "more than one of gtest, catch2 and doctest is set; set only the program's framework");
  }
  if (options.gtest.value()) return TestFramework::kGoogleTest;
  if (options.catch2.value()) return TestFramework::kCatch2;
  if (options.doctest.value()) return TestFramework::kDoctest;
  return std::nullopt;
}

void add_program(const SuiteProgram& entry, Program program, Submission& submission) {
  const ProgramOptions& options = entry.options;
  const TreeLimits limits{static_cast<uint32_t>(options.bound.value()), options.max_switches};
  const std::optional<TestFramework> framework = get_test_framework(options);
  if (!framework) {
    submission.programs.push_back({entry.name, std::move(program), limits});
    return;
  }
  for (TestCaseProgram& test_case : split_test_cases(program, *framework)) {
    submission.programs.push_back({entry.name + "/" + test_case.name, std::move(test_case.program),
                                   limits, test_case.is_skipped});
  }
}

}  // namespace

Submission load_submission(const Suite& suite) {
  Submission submission;
  RunOptions& options = submission.options;
  options.label = suite.label;
  options.deadline_ms = suite.options.deadline_ms;
  options.priority = suite.options.priority.value_or(options.priority);
  options.fail_fast = suite.options.fail_fast.value_or(false);
  options.use_replay_executor = suite.options.executor == "replay";
  const std::vector<SuiteProgram>& entries = suite.programs;
  std::vector<Program> programs(entries.size());
  run_in_parallel(entries.size(), get_available_core_count(), [&](size_t index) {
    call_with_location(entries[index], [&] { programs[index] = load_entry(entries[index]); });
  });
  for (size_t index = 0; index < entries.size(); ++index) {
    call_with_location(entries[index], [&] {
      add_program(entries[index], std::move(programs[index]), submission);
    });
  }
  return submission;
}

}  // namespace heddle
