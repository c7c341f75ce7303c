#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <regex>

#include "execution/executor/cases/case_listing.h"

namespace heddle {
namespace {

struct DoctestListing {
  Lines names;
  // The cases that pass the filters. The options --first and --last select a range of those.
  size_t matching_count = 0;
};

class DoctestAdapter final : public CaseAdapter {
 public:
  DoctestAdapter(Program program, CaseRunner& runner)
      : program_(std::move(program)), runner_(runner) {}

  Lines list_cases() override {
    const Program unbounded_program = remove_option(program_, "last");
    const DoctestListing remainder = list_selected_cases(
        add_arguments(unbounded_program, {fmt::format("--dt-last={}", INT32_MAX)}));
    first_number_ = remainder.matching_count - remainder.names.size() + 1;
    base_ = remove_option(unbounded_program, "first");
    return names_ = list_selected_cases(program_).names;
  }

  TestCase verify_case(size_t index) const override {
    const size_t number = first_number_ + index;
    TestCase test_case{names_[index], add_arguments(base_, {fmt::format("--dt-first={}", number),
                                                            fmt::format("--dt-last={}", number)})};
    if (list_selected_cases(test_case.program).names != Lines{test_case.name})
      reject_selection(test_case);
    const Lines suites = read_names(test_case.program, "--dt-list-test-suites").names;
    if (!suites.empty()) test_case.name = suites.front() + "/" + test_case.name;
    return test_case;
  }

  bool has_final_names() const override { return false; }

 private:
  // The names are between two rules of "=", and the count ends the next line.
  DoctestListing read_names(const Program& program, const std::string& option) const {
    const Lines lines = split_lines(runner_.read_listing(program, {option, "--dt-no-colors"}));
    const auto title = std::ranges::find_if(lines, [](const std::string& text) {
      return contains_text(text, "[doctest] listing all test ");
    });
    if (lines.end() - title < 2) return {};
    const auto names_end = std::find(title + 2, lines.end(), title[1]);
    if (lines.end() - names_end < 2) return {};
    const std::string& summary = names_end[1];
    return {{title + 2, names_end},
            std::strtoul(summary.c_str() + (summary.rfind(' ') + 1), nullptr, 10)};
  }

  DoctestListing list_selected_cases(const Program& program) const {
    return read_names(program, "--dt-list-test-cases");
  }

  // The option --NAME overrides a later --dt-NAME. Its other spellings do not.
  Program remove_option(const Program& program, const std::string& name) const {
    const std::regex option("-{1,2}" + name + R"(=\d{1,10})");
    Program reduced_program = program;
    const auto is_option = [&](const std::string& text) { return std::regex_match(text, option); };
    if (std::erase_if(reduced_program.manifest.arguments, is_option) == 0) return program;
    // Under DOCTEST_CONFIG_NO_UNPREFIXED_OPTIONS, the argument is the program's own.
    const DoctestListing probe =
        list_selected_cases(add_arguments(program, {fmt::format("--first={}", INT32_MAX)}));
    return probe.names.empty() && probe.matching_count > 0 ? reduced_program : program;
  }

  const Program program_;
  CaseRunner& runner_;
  Program base_;  // The program to which a case adds its number.
  size_t first_number_ = 0;
  Lines names_;
};

}  // namespace

std::unique_ptr<CaseAdapter> create_doctest_adapter(Program program, CaseRunner& runner) {
  return std::make_unique<DoctestAdapter>(std::move(program), runner);
}

}  // namespace heddle
