#include "execution/executor/test_cases.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <functional>
#include <map>
#include <regex>
#include <sstream>

#include "base/error.h"
#include "base/parallel.h"
#include "base/subprocess.h"
#include "base/text.h"
#include "execution/executor/test_process.h"

namespace heddle {
namespace {

using Lines = std::vector<std::string>;

constexpr uint32_t kMaxCapturedOutputBytes = 8 << 20;
constexpr const char* kUnusedCaseName = "HeddleMatchesNoCase";

bool contains_text(std::string_view text, std::string_view part) {
  return text.find(part) != std::string_view::npos;
}

Lines split_lines(const std::string& text) {
  Lines lines;
  std::istringstream stream(text);
  for (std::string line; std::getline(stream, line);) lines.push_back(line);
  return lines;
}

Program add_arguments(Program program, const std::vector<std::string>& arguments) {
  std::ranges::copy(arguments, std::back_inserter(program.manifest.arguments));
  return program;
}

[[noreturn]] void reject_binary(const Program& program, std::string_view cause) {
  throw Error(
      ErrorCode::kInvalidInput,
      fmt::format("{} {}; correct its arguments or its main function, or run it as one program",
                  program.manifest.executable.name, cause));
}

[[noreturn]] void reject_selection(const TestCaseProgram& test_case) {
  reject_binary(test_case.program,
                fmt::format("does not select exactly the case {} with the argument {}",
                            quote_text(test_case.name),
                            quote_text(test_case.program.manifest.arguments.back())));
}

runtime_api::ScheduleResult run_root_schedule(Program program) {
  program.manifest.settings.max_output_bytes = kMaxCapturedOutputBytes;
  program.manifest.settings.race_check = false;
  const ProgramImage image(std::move(program), std::filesystem::temp_directory_path());
  return TestProcess(image, runtime_api::Mode::kReplay)
      .run_schedule({}, runtime_api::TraceDetail::kNone);
}

std::string read_listing(const Program& program, const std::vector<std::string>& arguments) {
  runtime_api::ScheduleResult result = run_root_schedule(add_arguments(program, arguments));
  std::string failure = result.detail;
  // The exit code of Catch2's listing is the number of cases.
  if (!result.findings.empty() && result.findings.front().kind != Outcome::kExitCode) {
    failure = result.findings.front().message;
  }
  if (result.output.size() == kMaxCapturedOutputBytes) failure = "the list exceeds 8 MiB";
  if (!failure.empty()) reject_binary(program, fmt::format("{} failed: {}", arguments[0], failure));
  return std::move(result.output);
}

// Removes what the program itself prints before and after the framework's `listing`.
// `empty_listing` is its output if no case matches.
Lines remove_own_output(const std::string& listing, const std::string& empty_listing) {
  if (listing == empty_listing || listing.size() < empty_listing.size())
    return split_lines(listing);
  const size_t size = listing.size() - empty_listing.size();
  for (size_t start = std::ranges::mismatch(listing, empty_listing).in1 - listing.begin() + 1;
       size != 0 && start-- > 0;) {
    if (listing[start + size - 1] == '\n' &&
        listing.ends_with(std::string_view(empty_listing).substr(start))) {
      return split_lines(listing.substr(start, size));
    }
  }
  return split_lines(listing);
}

// The listing has a line "Suite." for each suite, then a line "  Case" for each of its cases. Both
// may end in a comment.
Lines parse_google_test_listing(const Lines& listing) {
  Lines names;
  std::string suite;
  for (const std::string& full_line : listing) {
    const std::string line = full_line.substr(0, full_line.find("  # "));
    if (!line.starts_with("  ")) {
      suite = line;
    } else if (suite.ends_with('.')) {
      names.push_back(suite + line.substr(2));
    }
  }
  return names;
}

bool is_disabled_google_test(const std::string& name) {
  return name.starts_with("DISABLED_") || contains_text(name, ".DISABLED_") ||
         contains_text(name, "/DISABLED_");
}

constexpr const char* kGoogleTestFilterOption = "--gtest_filter=";
constexpr std::string_view kGoogleTestStartMark = "[ RUN      ] ";
constexpr std::string_view kGoogleTestEmptyMark = " 0 tests from 0 test ";

Program add_google_test_filter(const Program& program, const std::string& filter) {
  return add_arguments(program, {kGoogleTestFilterOption + filter});
}

// The listing always has the disabled cases. An argument, a variable, a flag file or the main
// function can enable them, so only an execution shows whether they run.
bool runs_disabled_google_tests(const Program& program) {
  const runtime_api::ScheduleResult result =
      run_root_schedule(add_google_test_filter(program, "DISABLED_*:*.DISABLED_*:*/DISABLED_*"));
  if (contains_text(result.output, kGoogleTestStartMark)) return true;
  if (contains_text(result.output, kGoogleTestEmptyMark)) return false;
  // The program has replaced the default printer.
  const runtime_api::ScheduleResult empty_result =
      run_root_schedule(add_google_test_filter(program, kUnusedCaseName));
  return result.output != empty_result.output ||
         result.summary.fingerprint != empty_result.summary.fingerprint ||
         result.findings.size() != empty_result.findings.size();
}

// Lists the cases that a binary runs, with the arguments of a program or of one of its cases.
class GoogleTestLister {
 public:
  explicit GoogleTestLister(const Program& program)
      : empty_listing_(read_listing(add_google_test_filter(program, kUnusedCaseName),
                                    {"--gtest_list_tests"})) {
    includes_disabled_cases_ = std::ranges::any_of(list_names(program), is_disabled_google_test) &&
                               runs_disabled_google_tests(program);
  }

  Lines list_names(const Program& program) const {
    Lines names = parse_google_test_listing(
        remove_own_output(read_listing(program, {"--gtest_list_tests"}), empty_listing_));
    if (!includes_disabled_cases_) std::erase_if(names, is_disabled_google_test);
    return names;
  }

 private:
  std::string empty_listing_;
  bool includes_disabled_cases_ = true;
};

// A filter cannot escape its operators, so a wildcard replaces each.
std::string make_google_test_filter(std::string name) {
  std::ranges::replace_if(
      name,
      [](char character) {
        return contains_text(":-*", {&character, 1});
      },
      '?');
  return name;
}

bool matches_google_test_filter(const std::string& filter, const std::string& name) {
  return std::ranges::equal(filter, name,
                            [](char left, char right) { return left == '?' || left == right; });
}

std::vector<TestCaseProgram> list_google_test_cases(const Program& program, const Lines& names) {
  std::vector<TestCaseProgram> cases;
  for (auto name = names.begin(); name != names.end(); ++name) {
    // If the wildcards match other cases, a shard selects one.
    const std::string filter = make_google_test_filter(*name);
    const auto matches_filter = std::bind_front(matches_google_test_filter, filter);
    cases.push_back({*name, add_google_test_filter(program, filter)});
    if (const auto match_count = std::ranges::count_if(names, matches_filter); match_count > 1) {
      auto& environment = cases.back().program.manifest.environment;
      environment["GTEST_TOTAL_SHARDS"] = std::to_string(match_count);
      environment["GTEST_SHARD_INDEX"] =
          std::to_string(std::count_if(names.begin(), name, matches_filter));
    }
  }
  return cases;
}

void verify_google_test_case(TestCaseProgram& test_case, const GoogleTestLister& lister,
                             const Lines& names) {
  bool has_started = false;
  bool has_skip_message = false;
  const runtime_api::ScheduleResult result = run_root_schedule(test_case.program);
  for (const std::string& line : split_lines(result.output)) {
    const bool is_start = contains_text(line, kGoogleTestStartMark);
    if ((is_start && !line.ends_with("] " + test_case.name)) ||
        contains_text(line, kGoogleTestEmptyMark)) {
      reject_selection(test_case);
    }
    has_started |= is_start;
    has_skip_message |= line.ends_with(": Skipped");
    // A global environment has skipped all cases.
    test_case.is_skipped |=
        !has_started && has_skip_message && line.ends_with("] Global test environment tear-down");
    test_case.is_skipped |= contains_text(line, "[  SKIPPED ] ");
  }
  if (has_started) return;
  // The program has replaced the default printer, or has failed earlier. A listing ignores shards.
  Lines expected_names;
  std::ranges::copy_if(
      names, std::back_inserter(expected_names),
      std::bind_front(matches_google_test_filter, make_google_test_filter(test_case.name)));
  if (lister.list_names(test_case.program) != expected_names) reject_selection(test_case);
}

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

// A filter that follows an unknown option is not restricted, so its alternatives would always run.
void verify_catch2_restriction(const Program& program) {
  static const std::regex kMatchCount(R"(\n[1-9]\d* matching test case)");
  if (std::regex_search(
          read_listing(restrict_catch2_filter(program, {kUnusedCaseName}), {"--list-tests"}),
          kMatchCount)) {
    reject_binary(program,
                  "ignores a filter, or has a filter with a comma directly after an option");
  }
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

// Only the default reporter without colours prints the mark.
bool skips_catch2_case(Program program) {
  const runtime_api::ScheduleResult result = run_root_schedule(program);
  if (contains_text(result.output, ": SKIPPED:")) return true;
  std::erase(program.manifest.arguments, kCatch2NoTestsOption);
  return result.findings.empty() && !run_root_schedule(program).findings.empty();
}

std::vector<TestCaseProgram> split_catch2_cases(const Program& program) {
  verify_catch2_restriction(program);
  std::vector<std::string> list_arguments{"--list-test-names-only"};
  std::string listing = read_listing(program, list_arguments);
  const bool is_version_3 = contains_text(listing, "Unrecognised token: --list-test-names-only");
  if (is_version_3) {
    list_arguments = {"--list-tests", "--verbosity", "quiet"};
    listing = read_listing(program, list_arguments);
  }
  const std::string empty_listing =
      read_listing(restrict_catch2_filter(program, {kUnusedCaseName}), list_arguments);
  if (listing == empty_listing) {
    if (!is_version_3) return {};
    reject_binary(program,
                  "lists no enabled test case, or has an option that prevents the listing, such as "
                  "-o (--out) or -v (--verbosity)");
  }
  Program base = remove_catch2_filter_warnings(program);
  if (is_version_3) base.manifest.arguments.emplace_back(kCatch2NoTestsOption);
  std::vector<TestCaseProgram> cases;
  for (const std::string& name : unquote_catch2_names(remove_own_output(listing, empty_listing))) {
    cases.push_back({name});
  }
  run_in_parallel(cases.size(), get_available_core_count(), [&](size_t index) {
    TestCaseProgram& test_case = cases[index];
    Lines patterns{escape_catch2_name(test_case.name)};
    const auto list_cases = [&](Program selection) {
      test_case.program = std::move(selection);
      return unquote_catch2_names(
          remove_own_output(read_listing(test_case.program, list_arguments), empty_listing));
    };
    // An argument with a comma may be the program's own, so it is split only if that is needed.
    const auto select_cases = [&] {
      Lines names = list_cases(add_arguments(base, patterns));
      return names == Lines{test_case.name} ? names
                                            : list_cases(restrict_catch2_filter(base, patterns));
    };
    // A "*" at either end of a name is a wildcard that cannot be escaped, so its other matches are
    // excluded.
    Lines names = select_cases();
    for (const std::string& name : names) {
      if (name != test_case.name) patterns.push_back("~" + escape_catch2_name(name));
    }
    if (patterns.size() > 1) names = select_cases();
    if (names != Lines{test_case.name}) reject_selection(test_case);
    test_case.is_skipped = is_version_3 && skips_catch2_case(test_case.program);
  });
  return cases;
}

struct DoctestListing {
  Lines names;
  // The cases that pass the filters. The options --first and --last select a range of those.
  size_t matching_count = 0;
};

// The names are between two rules of "=", and the count ends the next line.
DoctestListing read_doctest_listing(const Program& program, const std::string& option) {
  const Lines lines = split_lines(read_listing(program, {option, "--dt-no-colors"}));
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

DoctestListing list_doctest_cases(const Program& program) {
  return read_doctest_listing(program, "--dt-list-test-cases");
}

Lines list_doctest_suites(const Program& program) {
  return read_doctest_listing(program, "--dt-list-test-suites").names;
}

// The option --NAME overrides a later --dt-NAME. Its other spellings do not.
Program remove_doctest_option(const Program& program, const std::string& name) {
  const std::regex option("-{1,2}" + name + R"(=\d{1,10})");
  Program reduced_program = program;
  const auto is_option = [&](const std::string& text) { return std::regex_match(text, option); };
  if (std::erase_if(reduced_program.manifest.arguments, is_option) == 0) return program;
  // Under DOCTEST_CONFIG_NO_UNPREFIXED_OPTIONS, the argument is the program's own.
  const DoctestListing probe =
      list_doctest_cases(add_arguments(program, {fmt::format("--first={}", INT32_MAX)}));
  return probe.names.empty() && probe.matching_count > 0 ? reduced_program : program;
}

std::vector<TestCaseProgram> split_doctest_cases(const Program& program) {
  const Program unbounded_program = remove_doctest_option(program, "last");
  const DoctestListing remainder = list_doctest_cases(
      add_arguments(unbounded_program, {fmt::format("--dt-last={}", INT32_MAX)}));
  size_t number = remainder.matching_count - remainder.names.size();
  const Program base = remove_doctest_option(unbounded_program, "first");
  const Lines names = list_doctest_cases(program).names;
  std::vector<TestCaseProgram> cases;
  for (const std::string& name : names) {
    ++number;
    cases.push_back({name, add_arguments(base, {fmt::format("--dt-first={}", number),
                                                fmt::format("--dt-last={}", number)})});
  }
  run_in_parallel(cases.size(), get_available_core_count(), [&](size_t index) {
    TestCaseProgram& test_case = cases[index];
    if (list_doctest_cases(test_case.program).names != Lines{test_case.name}) {
      reject_selection(test_case);
    }
    const Lines suites = list_doctest_suites(test_case.program);
    if (!suites.empty()) test_case.name = suites.front() + "/" + test_case.name;
  });
  std::map<std::string, int> counts_by_name;
  for (TestCaseProgram& test_case : cases) {
    const int count = ++counts_by_name[test_case.name];
    if (count > 1) test_case.name += fmt::format(" ({})", count);
  }
  return cases;
}

std::vector<TestCaseProgram> split_google_test_cases(const Program& program) {
  // A program has one case, which belongs to shard 0.
  const auto shard = program.manifest.environment.find("GTEST_SHARD_INDEX");
  if ((shard != program.manifest.environment.end() && shard->second != "0") ||
      std::ranges::count(program.manifest.arguments, "--gtest_list_tests") > 0) {
    reject_binary(program, "would run no case with GTEST_SHARD_INDEX or --gtest_list_tests");
  }
  const GoogleTestLister lister(program);
  const Lines names = lister.list_names(program);
  std::vector<TestCaseProgram> cases = list_google_test_cases(program, names);
  run_in_parallel(cases.size(), get_available_core_count(),
                  [&](size_t index) { verify_google_test_case(cases[index], lister, names); });
  return cases;
}

}  // namespace

std::vector<TestCaseProgram> split_test_cases(const Program& program, TestFramework framework) {
  std::vector<TestCaseProgram> cases =
      framework == TestFramework::kGoogleTest ? split_google_test_cases(program)
      : framework == TestFramework::kCatch2   ? split_catch2_cases(program)
                                              : split_doctest_cases(program);
  if (cases.empty()) reject_binary(program, "lists no enabled test case");
  for (TestCaseProgram& test_case : cases) test_case.name = escape_terminal_text(test_case.name);
  return cases;
}

}  // namespace heddle
