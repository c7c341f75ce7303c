#include <algorithm>
#include <atomic>
#include <functional>
#include <map>
#include <span>

#include "execution/executor/cases/case_listing.h"

namespace heddle {
namespace {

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
// testing::UnitTest::Run, which follows the registration of all cases and reads the filter.
constexpr const char* kGoogleTestRunSymbol = "_ZN7testing8UnitTest3RunEv";
constexpr size_t kMinSharingCaseCount = 16;
constexpr size_t kMinPlaceholderLength = 6;  // A shorter one could match other data.
constexpr std::string_view kGoogleTestMainMark = "Running main() from ";
constexpr std::string_view kGoogleTestStartMark = "[ RUN      ] ";
constexpr std::string_view kGoogleTestEmptyMark = " 0 tests from 0 test ";

Program add_google_test_filter(const Program& program, const std::string& filter) {
  return add_arguments(program, {kGoogleTestFilterOption + filter});
}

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

// A case starts or skips itself early, so a long one is cut short.
Program limit_length(Program program) {
  constexpr uint32_t kMaxStepCount = 20'000;
  constexpr uint64_t kMaxStepAccessCount = 50'000'000;
  ScheduleSettings& settings = program.manifest.settings;
  settings.max_steps = std::min(settings.max_steps, kMaxStepCount);
  settings.max_step_accesses = std::min(settings.max_step_accesses, kMaxStepAccessCount);
  return program;
}

struct CaseOutput {
  bool has_started = false;
  bool has_wrong_selection = false;
  bool is_skipped = false;
};

CaseOutput parse_case_output(const std::string& text, const std::string& case_name) {
  CaseOutput output;
  bool has_skip_message = false;
  for (const std::string& line : split_lines(text)) {
    const bool is_start = contains_text(line, kGoogleTestStartMark);
    output.has_wrong_selection |= (is_start && !line.ends_with("] " + case_name)) ||
                                  contains_text(line, kGoogleTestEmptyMark);
    output.has_started |= is_start;
    has_skip_message |= line.ends_with(": Skipped");
    // A global environment has skipped all cases.
    output.is_skipped |= !output.has_started && has_skip_message &&
                         line.ends_with("] Global test environment tear-down");
    output.is_skipped |= contains_text(line, "[  SKIPPED ] ");
  }
  return output;
}

void keep_root_fingerprint(const runtime_api::ScheduleResult& root, TestCase& test_case) {
  if (root.summary.status == runtime_api::ScheduleStatus::kExecuted && root.findings.empty())
    test_case.program.manifest.root_fingerprint = root.summary.fingerprint;
}

class GoogleTestAdapter final : public CaseAdapter {
 public:
  GoogleTestAdapter(Program program, CaseRunner& runner)
      : program_(std::move(program)), runner_(runner) {}

  Lines list_cases() override {
    // A program has one case, which belongs to shard 0.
    const auto shard = program_.manifest.environment.find("GTEST_SHARD_INDEX");
    if ((shard != program_.manifest.environment.end() && shard->second != "0") ||
        std::ranges::count(program_.manifest.arguments, "--gtest_list_tests") > 0) {
      reject_binary(program_, "would run no case with GTEST_SHARD_INDEX or --gtest_list_tests");
    }
    empty_listing_ = runner_.read_listing(add_google_test_filter(program_, kUnusedCaseName),
                                          {"--gtest_list_tests"});
    names_ = list_names(program_);
    includes_disabled_cases_ =
        std::ranges::any_of(names_, is_disabled_google_test) && runs_disabled_cases();
    if (!includes_disabled_cases_) std::erase_if(names_, is_disabled_google_test);
    for (const std::string& name : names_) ++case_counts_by_length_[name.size()];
    // A main function of the program's own may act on the filter's value.
    can_share_start_ = contains_text(empty_listing_, kGoogleTestMainMark);
    return names_;
  }

  TestCase verify_case(size_t index) const override {
    const std::string filter = make_google_test_filter(names_[index]);
    TestCase test_case{names_[index], add_google_test_filter(program_, filter)};
    Lines matching_names{test_case.name};
    if (contains_text(filter, "?")) {
      // If the wildcards match other cases, a shard selects one.
      const auto matches_filter = std::bind_front(matches_google_test_filter, filter);
      matching_names.clear();
      std::ranges::copy_if(names_, std::back_inserter(matching_names), matches_filter);
      if (matching_names.size() > 1) {
        auto& environment = test_case.program.manifest.environment;
        environment["GTEST_TOTAL_SHARDS"] = std::to_string(matching_names.size());
        environment["GTEST_SHARD_INDEX"] =
            std::to_string(std::ranges::count_if(std::span(names_).first(index), matches_filter));
      }
    }
    if (matching_names.size() == 1 && run_from_shared_start(test_case, filter)) return test_case;
    // The program may have replaced the default printer, or failed earlier. A listing ignores
    // shards.
    if (!run_case(test_case) && list_names(test_case.program) != matching_names)
      reject_selection(test_case);
    return test_case;
  }

 private:
  Lines list_names(const Program& program) const {
    Lines names = parse_google_test_listing(
        remove_own_output(runner_.read_listing(program, {"--gtest_list_tests"}), empty_listing_));
    if (!includes_disabled_cases_) std::erase_if(names, is_disabled_google_test);
    return names;
  }

  // The listing always has the disabled cases. An argument, a variable, a flag file or the main
  // function can enable them, so only an execution shows whether they run.
  bool runs_disabled_cases() const {
    const runtime_api::ScheduleResult result = runner_.run_root_schedule(
        add_google_test_filter(program_, "DISABLED_*:*.DISABLED_*:*/DISABLED_*"));
    if (contains_text(result.output, kGoogleTestStartMark)) return true;
    if (contains_text(result.output, kGoogleTestEmptyMark)) return false;
    // The program has replaced the default printer.
    const runtime_api::ScheduleResult empty_result =
        runner_.run_root_schedule(add_google_test_filter(program_, kUnusedCaseName));
    return result.output != empty_result.output ||
           result.summary.fingerprint != empty_result.summary.fingerprint ||
           result.findings.size() != empty_result.findings.size();
  }

  // Returns whether the root has started exactly `test_case`, and has not skipped it. Only the real
  // command decides any other outcome. The cases with one length of `filter` share a start.
  bool run_from_shared_start(TestCase& test_case, const std::string& filter) const {
    if (!can_share_start_ || filter.size() < kMinPlaceholderLength ||
        case_counts_by_length_.at(filter.size()) < kMinSharingCaseCount) {
      return false;
    }
    // Two of its copies cannot overlap.
    const std::string placeholder = "#" + std::string(filter.size() - 1, '~');
    const runtime_api::ScheduleResult result =
        runner_.run_substituted_root(limit_length(add_google_test_filter(program_, placeholder)),
                                     {kGoogleTestRunSymbol, placeholder, filter});
    const CaseOutput output = parse_case_output(result.output, test_case.name);
    if (output.is_skipped) return false;
    if (!output.has_started || output.has_wrong_selection) return can_share_start_ = false;
    keep_root_fingerprint(result, test_case);
    return true;
  }

  // Sets `test_case.is_skipped`, and returns whether the output shows the start of the case.
  bool run_case(TestCase& test_case) const {
    const runtime_api::ScheduleResult result =
        runner_.run_root_schedule(limit_length(test_case.program));
    const CaseOutput output = parse_case_output(result.output, test_case.name);
    if (output.has_wrong_selection) reject_selection(test_case);
    test_case.is_skipped = output.is_skipped;
    keep_root_fingerprint(result, test_case);
    return output.has_started;
  }

  const Program program_;
  CaseRunner& runner_;
  std::string empty_listing_;
  bool includes_disabled_cases_ = true;
  Lines names_;
  std::map<size_t, size_t> case_counts_by_length_;  // Of the name.
  mutable std::atomic<bool> can_share_start_ = false;
};

}  // namespace

std::unique_ptr<CaseAdapter> create_google_test_adapter(Program program, CaseRunner& runner) {
  return std::make_unique<GoogleTestAdapter>(std::move(program), runner);
}

}  // namespace heddle
