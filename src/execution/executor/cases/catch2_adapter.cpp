#include <algorithm>
#include <regex>
#include <utility>

#include "execution/executor/cases/case_listing.h"

namespace heddle {
namespace {

std::string escape_catch2_name(std::string_view name) {
  std::string escaped;
  for (const char character : name) {
    if (contains_text("\\,[]\"~-", {&character, 1})) escaped += '\\';
    escaped += character;
  }
  return escaped;
}

// The listing quotes a name that starts with "#".
Lines unquote_catch2_names(Lines names) {
  for (std::string& name : names) {
    if (name.starts_with("\"#") && name.ends_with('"')) name = name.substr(1, name.size() - 2);
  }
  return names;
}

// Returns whether the argument after `argument` may be its value, and so no filter.
bool may_take_value(const std::string& argument) {
  static const std::regex kCatch2Flag(
      "-[sbeia#]+|--(success|break|nothrow|invisibles|abort|filenames-as-tags|skip-benchmarks|"
      "benchmark-no-analysis|allow-running-no-tests)");
  return argument.starts_with('-') && argument.find_first_of("=:") == std::string::npos &&
         !std::regex_match(argument, kCatch2Flag);
}

// Returns `program` with a filter that also requires all `patterns`. Catch2 requires all patterns
// between two commas, across arguments, so each alternative gets them.
Program restrict_catch2_filter(Program program, const Lines& patterns) {
  Lines& arguments = program.manifest.arguments;
  bool is_value = false;
  for (std::string argument : std::exchange(arguments, {})) {
    const bool is_filter =
        !std::exchange(is_value, may_take_value(argument)) && !argument.starts_with('-');
    for (size_t index = 0; is_filter && index < argument.size(); ++index) {
      if (argument[index] == '\\') {
        ++index;
      } else if (argument[index] == ',') {
        if (index != 0) arguments.push_back(argument.substr(0, index));
        arguments.insert(arguments.end(), patterns.begin(), patterns.end());
        argument.erase(0, std::exchange(index, 0));
      }
    }
    arguments.push_back(std::move(argument));
  }
  return add_arguments(std::move(program), patterns);
}

// These warnings fail a program whose filter has an alternative that its one case does not match.
Program remove_catch2_filter_warnings(Program program) {
  static const std::regex kWarning("(-w|--warn)[ =:](NoTests|UnmatchedTestSpec)");
  constexpr size_t kMaxMatchedSize = 32;
  const auto is_warning = [](const std::string& text) {
    return text.size() <= kMaxMatchedSize && std::regex_match(text, kWarning);
  };
  Lines& arguments = program.manifest.arguments;
  for (std::string& argument : std::exchange(arguments, {})) {
    if (!arguments.empty() && is_warning(arguments.back() + " " + argument)) {
      arguments.pop_back();
    } else if (!is_warning(argument)) {
      arguments.push_back(std::move(argument));
    }
  }
  return program;
}

// Without this option, version 3 fails if the only case skips itself.
constexpr const char* kCatch2NoTestsOption = "--allow-running-no-tests";

class Catch2Adapter final : public CaseAdapter {
 public:
  Catch2Adapter(Program program, CaseRunner& runner)
      : program_(std::move(program)), runner_(runner) {}

  Lines list_cases() override {
    verify_restriction();
    std::string listing = runner_.read_listing(program_, list_arguments_);
    is_version_3_ = contains_text(listing, "Unrecognised token: --list-test-names-only");
    if (is_version_3_) {
      list_arguments_ = {"--list-tests", "--verbosity", "quiet"};
      listing = runner_.read_listing(program_, list_arguments_);
    }
    empty_listing_ =
        runner_.read_listing(restrict_catch2_filter(program_, {kUnusedCaseName}), list_arguments_);
    if (listing == empty_listing_) {
      if (!is_version_3_) return {};
      reject_binary(
          program_,
          "lists no enabled test case, or has an option that prevents the listing, such as "
          "-o (--out) or -v (--verbosity)");
    }
    base_ = remove_catch2_filter_warnings(program_);
    if (is_version_3_) base_.manifest.arguments.emplace_back(kCatch2NoTestsOption);
    return names_ = unquote_catch2_names(remove_own_output(listing, empty_listing_));
  }

  TestCase verify_case(size_t index) const override {
    TestCase test_case{names_[index]};
    Lines patterns{escape_catch2_name(test_case.name)};
    const auto list_selection = [&](Program selection) {
      test_case.program = std::move(selection);
      return unquote_catch2_names(remove_own_output(
          runner_.read_listing(test_case.program, list_arguments_), empty_listing_));
    };
    // An argument with a comma may be the program's own, so it is split only if that is needed.
    const auto select_cases = [&] {
      Lines names = list_selection(add_arguments(base_, patterns));
      return names == Lines{test_case.name}
                 ? names
                 : list_selection(restrict_catch2_filter(base_, patterns));
    };
    // A "*" at either end of a name is a wildcard that cannot be escaped, so its other matches are
    // excluded.
    Lines names = select_cases();
    for (const std::string& name : names) {
      if (name != test_case.name) patterns.push_back("~" + escape_catch2_name(name));
    }
    if (patterns.size() > 1) names = select_cases();
    if (names != Lines{test_case.name}) reject_selection(test_case);
    test_case.is_skipped = is_version_3_ && is_skipped(test_case.program);
    return test_case;
  }

 private:
  // A filter that follows an unknown option is not restricted, so its alternatives would always
  // run.
  void verify_restriction() const {
    static const std::regex kMatchCount(R"(\n[1-9]\d* matching test case)");
    if (std::regex_search(runner_.read_listing(restrict_catch2_filter(program_, {kUnusedCaseName}),
                                               {"--list-tests"}),
                          kMatchCount)) {
      reject_binary(program_,
                    "ignores a filter, or has a filter with a comma directly after an option");
    }
  }

  // Only the default reporter without colours prints the mark.
  bool is_skipped(Program program) const {
    const runtime_api::ScheduleResult result = runner_.run_root_schedule(program);
    if (contains_text(result.output, ": SKIPPED:")) return true;
    std::erase(program.manifest.arguments, kCatch2NoTestsOption);
    return result.findings.empty() && !runner_.run_root_schedule(program).findings.empty();
  }

  const Program program_;
  CaseRunner& runner_;
  bool is_version_3_ = false;
  Lines list_arguments_{"--list-test-names-only"};
  std::string empty_listing_;
  Program base_;  // The program to which a case adds its filter.
  Lines names_;
};

}  // namespace

std::unique_ptr<CaseAdapter> create_catch2_adapter(Program program, CaseRunner& runner) {
  return std::make_unique<Catch2Adapter>(std::move(program), runner);
}

}  // namespace heddle
