#include "frontend/suite/submission.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/parallel.h"
#include "base/subprocess.h"
#include "base/task_scope.h"
#include "base/text.h"
#include "execution/executor/cases/case_listing.h"
#include "frontend/suite/program_loading.h"
#include "frontend/suite/skip_detection.h"

namespace heddle {
namespace {

void check_program_count(size_t count) {
  if (count <= kMaxProgramsPerRun) return;
  throw Error(ErrorCode::kInvalidInput,
              fmt::format("the suite has {} programs, and a run at most {}; divide it, or select "
                          "some with --program",
                          count, kMaxProgramsPerRun));
}

// Returns null if the entry is one program.
std::unique_ptr<CaseAdapter> create_case_adapter(const ProgramOptions& options,
                                                 const Program& program, CaseRunner& runner) {
  const bool has_listing = options.list_arguments.has_value();
  if (options.gtest.value() + options.catch2.value() + options.doctest.value() + has_listing > 1) {
    throw Error(ErrorCode::kInvalidInput,
                "more than one of gtest, catch2, doctest and list_arguments is set; set only the "
                "program's framework");
  }
  const auto has_placeholder = [](const std::string& text) {
    return contains_text(text, kCasePlaceholder);
  };
  if ((has_listing || options.case_arguments) &&
      (!has_listing ||
       std::ranges::none_of(options.case_arguments.value_or(Lines()), has_placeholder))) {
    throw Error(ErrorCode::kInvalidInput,
                "list_arguments and case_arguments need each other, and one of the case_arguments "
                "must contain {case}");
  }
  if (options.gtest.value()) return create_google_test_adapter(program, runner);
  if (options.catch2.value()) return create_catch2_adapter(program, runner);
  if (options.doctest.value()) return create_doctest_adapter(program, runner);
  if (!has_listing) return nullptr;
  return create_listing_adapter(program, runner, *options.list_arguments, *options.case_arguments);
}

// The programs of one entry of the suite.
class EntryPrograms {
 public:
  EntryPrograms(const SuiteProgram& entry, Result<Program> program)
      : entry_(entry), program_(std::move(program)) {}

  void list_cases(CaseRunner& runner, const NameFilter& is_selected) {
    const Result<> listed = capture_result([&] {
      const Program& program = program_.get_value();
      adapter_ = create_case_adapter(entry_.options, program, runner);
      is_detected_ = !adapter_ && entry_.detects_framework;
      if (is_detected_) adapter_ = detect_case_adapter(program, runner);
      if (!adapter_) return;
      const Lines names = adapter_->list_cases();
      if (names.empty()) reject_binary(program, "lists no enabled test case");
      for (size_t index = 0; index < names.size(); ++index) {
        if (is_selected && adapter_->has_final_names() &&
            !is_selected(make_case_name(names[index])))
          continue;
        cases_.push_back({index, names[index]});
      }
    });
    if (listed.is_ok()) return;
    adapter_.reset();
    if (!is_detected_) program_ = listed.get_error();
  }

  size_t get_case_count() const { return cases_.size(); }
  size_t get_program_count() const { return adapter_ ? cases_.size() : 1; }

  // Thread-safe for different indexes.
  void verify_case(size_t index) {
    ListedCase& listed = cases_[index];
    listed.result = capture_result<TestCase>([&] { return adapter_->verify_case(listed.index); });
  }

  // Calls `on_program` with the name and the result of each program. A binary whose framework was
  // only detected stays one program if it cannot be split.
  void take_programs(const std::function<void(const std::string&, Result<TestCase>)>& on_program) {
    const auto is_faulty = [](const ListedCase& listed) { return !listed.result.is_ok(); };
    if (!adapter_ || (is_detected_ && std::ranges::any_of(cases_, is_faulty))) {
      if (!program_.is_ok()) return on_program(entry_.name, program_.get_error());
      return on_program(entry_.name, TestCase{.program = std::move(program_.get_value())});
    }
    std::map<std::string, int> counts_by_name;
    for (ListedCase& listed : cases_) {
      std::string name =
          make_case_name(is_faulty(listed) ? listed.name : listed.result.get_value().name);
      make_name_unique(name, counts_by_name);
      on_program(name, std::move(listed.result));
    }
  }

 private:
  struct ListedCase {
    size_t index;
    std::string name;
    Result<TestCase> result = TestCase();
  };

  std::string make_case_name(const std::string& name) const {
    return entry_.name + "/" + escape_terminal_text(name);
  }

  const SuiteProgram& entry_;
  Result<Program> program_;
  std::unique_ptr<CaseAdapter> adapter_;
  bool is_detected_ = false;
  std::vector<ListedCase> cases_;
};

// The adapters have no further use once this returns.
void split_entries(std::vector<EntryPrograms>& entries, const NameFilter& is_selected) {
  CaseRunner runner;
  run_in_parallel(entries.size(), get_available_core_count(),
                  [&](size_t index) { entries[index].list_cases(runner, is_selected); });
  size_t program_count = 0;
  std::vector<std::pair<EntryPrograms*, size_t>> cases;
  for (EntryPrograms& entry : entries) {
    program_count += entry.get_program_count();
    for (size_t index = 0; index < entry.get_case_count(); ++index)
      cases.emplace_back(&entry, index);
  }
  check_program_count(program_count);
  run_in_parallel(cases.size(), get_available_core_count(),
                  [&](size_t index) { cases[index].first->verify_case(cases[index].second); });
}

struct LoadedProgram {
  const SuiteProgram* entry;
  std::string name;
  Result<TestCase> result;
};

void mark_skipped_programs(std::vector<LoadedProgram>& programs) {
  CaseRunner runner;
  run_in_parallel(programs.size(), get_available_core_count(), [&](size_t index) {
    const SuiteProgram& entry = *programs[index].entry;
    Result<TestCase>& result = programs[index].result;
    if (!result.is_ok() || !has_skip_condition(entry)) return;
    result = capture_result<TestCase>([&] {
      TestCase test_case = std::move(result.get_value());
      test_case.is_skipped |= detect_skip(entry, test_case.program, runner);
      return test_case;
    });
  });
}

RunOptions make_run_options(const Suite& suite) {
  RunOptions options;
  options.label = suite.label;
  options.deadline_ms = suite.options.deadline_ms;
  options.priority = suite.options.priority.value_or(options.priority);
  options.fail_fast = suite.options.fail_fast.value_or(false);
  options.use_replay_executor = suite.options.executor == "replay";
  return options;
}

[[noreturn]] void reject_faulty_programs(const std::vector<Error>& errors, size_t program_count) {
  std::string message;
  for (const Error& error : errors)
    message += fmt::format("{}{}", message.empty() ? "" : "\n", error.what());
  if (program_count > errors.size()) {
    message += fmt::format("\n{} of {} programs cannot be loaded; --keep-going runs the others",
                           errors.size(), program_count);
  }
  throw Error(errors.front().get_code(), message);
}

}  // namespace

Submission load_submission(const Suite& suite, const NameFilter& is_selected) {
  check_program_count(suite.programs.size());
  std::vector<EntryPrograms> entries;
  for (Result<Program>& program : load_entries(suite.programs)) {
    entries.emplace_back(suite.programs[entries.size()], std::move(program));
  }
  if (std::ranges::any_of(suite.programs, &SuiteProgram::may_have_cases))
    split_entries(entries, is_selected);

  std::vector<LoadedProgram> programs;
  for (size_t index = 0; index < entries.size(); ++index) {
    entries[index].take_programs([&](const std::string& name, Result<TestCase> result) {
      if (result.is_ok() && is_selected && !is_selected(name)) return;
      programs.push_back({&suite.programs[index], name, std::move(result)});
    });
  }
  if (std::ranges::any_of(suite.programs, has_skip_condition)) mark_skipped_programs(programs);

  Submission submission{make_run_options(suite)};
  std::vector<Error> errors;
  for (auto& [entry, name, result] : programs) {
    const TreeLimits limits{static_cast<uint32_t>(entry->options.bound.value()),
                            entry->options.max_switches};
    if (result.is_ok()) {
      submission.programs.push_back(
          {name, std::move(result.get_value().program), limits, result.get_value().is_skipped});
      continue;
    }
    const Error& error = result.get_error();
    submission.programs.push_back({name, make_unloadable_program(*entry, error.what()), limits});
    errors.push_back(
        entry->location.empty()
            ? error
            : Error(error.get_code(), fmt::format("{}: program {}: {}", entry->location,
                                                  quote_text(entry->name), error.what())));
  }
  if (!errors.empty() && !suite.options.keep_going)
    reject_faulty_programs(errors, submission.programs.size());
  return submission;
}

}  // namespace heddle
