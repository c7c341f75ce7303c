#include "frontend/cli/program_selection.h"

#include <fmt/core.h>
#include <fnmatch.h>

#include <algorithm>
#include <set>

#include "base/text.h"
#include "frontend/suite/submission.h"

namespace heddle {
namespace {

bool matches_program(const std::string& pattern, const std::string& name,
                     int flags = FNM_LEADING_DIR) {
  return pattern == name || (flags == FNM_LEADING_DIR && name.starts_with(pattern + "/")) ||
         fnmatch(pattern.c_str(), name.c_str(), flags) == 0;
}

[[noreturn]] void reject_pattern(const std::string& pattern, const std::string& suite_name) {
  throw Error(
      ErrorCode::kInvalidInput,
      fmt::format(
          "--program {} matches no program of {}; give a name, NAME/CASE or a pattern with *",
          quote_text(pattern), suite_name));
}

// The test cases of an entry are named ENTRY/CASE, and are known only once it is loaded. `pattern`
// can match one only if a leading part of it matches "ENTRY/".
bool may_match_entry(const std::string& pattern, const SuiteProgram& entry) {
  for (size_t size = 1; entry.may_have_cases() && size <= pattern.size(); ++size) {
    if (matches_program(pattern.substr(0, size), entry.name + "/", 0)) return true;
  }
  return matches_program(pattern, entry.name);
}

std::string find_latest_run_id(Connection& connection, const Submission& submission,
                               const std::set<std::string>& excluded_run_ids) {
  std::set<std::string> names;
  for (const SubmittedProgram& program : submission.programs) names.insert(program.name);
  std::string run_id;
  size_t max_shared_count = 0;
  for (RunInfo& run : connection.call_client<std::vector<RunInfo>>(&Client::list_runs)) {
    if (!run.is_sealed() || excluded_run_ids.contains(run.run_id) ||
        run.options.sample.has_value() != submission.options.sample.has_value() ||
        std::min(names.size(), count_programs(run)) <= max_shared_count ||
        connection.get_client().is_run_of_another_team(run.run_id)) {
      continue;
    }
    if (run.program_list) {
      try {
        run = connection.call_client<RunInfo>(&Client::get_run, run.run_id);
      } catch (const Error& error) {
        if (error.get_code() != ErrorCode::kNotFound) throw;  // It was deleted meanwhile.
      }
    }
    const size_t shared_count = std::ranges::count_if(
        run.programs, [&](const ProgramSpec& program) { return names.contains(program.name); });
    if (shared_count > max_shared_count) {
      run_id = run.run_id;
      max_shared_count = shared_count;
    }
  }
  return run_id;
}

std::shared_ptr<const RunReport> fetch_status(Connection& connection, const std::string& run_id) {
  return std::make_shared<const RunReport>(
      connection.call_client<RunReport>(&Client::get_status, run_id));
}

// If the selected run is deleted or resumed before its report is read, the selection is repeated.
std::shared_ptr<const RunReport> fetch_latest_baseline(Connection& connection,
                                                       const Submission& submission) {
  std::set<std::string> tried_run_ids;
  while (true) {
    const std::string run_id = find_latest_run_id(connection, submission, tried_run_ids);
    if (run_id.empty()) return nullptr;
    tried_run_ids.insert(run_id);
    try {
      auto baseline = fetch_status(connection, run_id);
      if (baseline->run.is_sealed()) return baseline;
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kNotFound) throw;
    }
  }
}

}  // namespace

Submission load_matching_programs(Suite suite, const std::vector<std::string>& patterns) {
  if (patterns.empty()) return load_submission(suite);
  std::erase_if(suite.programs, [&](const SuiteProgram& entry) {
    return std::ranges::none_of(
        patterns, [&](const std::string& pattern) { return may_match_entry(pattern, entry); });
  });
  Submission submission = load_submission(suite, [&](const std::string& name) {
    return std::ranges::any_of(
        patterns, [&](const std::string& pattern) { return matches_program(pattern, name); });
  });
  for (const std::string& pattern : patterns) {
    const auto is_match = [&](const SubmittedProgram& program) {
      return matches_program(pattern, program.name);
    };
    // The cases of an entry that cannot be loaded are unknown.
    const auto is_unloadable = [](const SubmittedProgram& program) {
      return !program.program.manifest.load_error.empty();
    };
    if (std::ranges::any_of(submission.programs, is_match) ||
        std::ranges::any_of(submission.programs, is_unloadable))
      continue;
    reject_pattern(pattern, suite.label);
  }
  return submission;
}

std::set<size_t> find_matching_programs(const RunInfo& run,
                                        const std::vector<std::string>& patterns) {
  std::set<size_t> indexes;
  for (const std::string& pattern : patterns) {
    bool has_match = false;
    for (size_t index = 0; index < run.programs.size(); ++index) {
      if (!matches_program(pattern, run.programs[index].name)) continue;
      indexes.insert(index);
      has_match = true;
    }
    if (!has_match) reject_pattern(pattern, "run " + run.run_id);
  }
  return indexes;
}

std::shared_ptr<const RunReport> fetch_baseline(Connection& connection, const std::string& name,
                                                const Submission& submission) {
  if (name == "latest") return fetch_latest_baseline(connection, submission);
  auto baseline = fetch_status(connection, name);
  if (baseline->run.is_sealed()) return baseline;
  throw Error(ErrorCode::kInvalidInput,
              "the baseline " + name + " is still running; wait for it, or cancel it");
}

}  // namespace heddle
