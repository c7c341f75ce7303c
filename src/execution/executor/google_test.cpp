#include "execution/executor/google_test.h"

#include <fmt/core.h>

#include <sstream>

#include "base/error.h"
#include "execution/executor/test_process.h"

namespace heddle {
namespace {

constexpr uint32_t kMaxTestListingBytes = 8 << 20;

std::string read_test_listing(Program program) {
  program.manifest.arguments.emplace_back("--gtest_list_tests");
  program.manifest.settings.max_output_bytes = kMaxTestListingBytes;
  program.manifest.settings.race_check = false;
  const ProgramImage image(std::move(program), std::filesystem::temp_directory_path());
  TestProcess process(image, runtime_api::Mode::kReplay);
  runtime_api::ScheduleResult result = process.run_schedule({}, runtime_api::TraceDetail::kNone);

  std::string failure = result.findings.empty() ? result.detail : result.findings.front().message;
  if (result.output.size() == kMaxTestListingBytes) failure = "the list exceeds 8 MiB";
  if (!failure.empty()) {
    throw Error(ErrorCode::kInvalidInput,
                fmt::format("{} --gtest_list_tests failed: {}; run it as one program instead",
                            image.get_manifest().executable.name, failure));
  }
  return std::move(result.output);
}

// The listing has a line "Suite." for each suite, then a line "  Case" for each of its cases. Both
// may end in a comment.
std::vector<std::string> parse_test_names(const std::string& listing) {
  std::vector<std::string> names;
  std::string suite;
  std::istringstream lines(listing);
  for (std::string line; std::getline(lines, line);) {
    line = line.substr(0, line.find("  #"));
    if (!line.starts_with("  ")) {
      suite = line;
    } else if (suite.ends_with('.') && suite.find(' ') == std::string::npos) {
      names.push_back(suite + line.substr(2));
    }
  }
  return names;
}

bool is_disabled_test(const std::string& name) {
  return name.starts_with("DISABLED_") || name.find(".DISABLED_") != std::string::npos ||
         name.find("/DISABLED_") != std::string::npos;
}

}  // namespace

std::vector<TestCaseProgram> split_google_test_cases(const Program& program) {
  std::vector<TestCaseProgram> cases;
  for (const std::string& name : parse_test_names(read_test_listing(program))) {
    if (is_disabled_test(name)) continue;
    cases.push_back({name, program});
    cases.back().program.manifest.arguments.push_back("--gtest_filter=" + name);
  }
  if (cases.empty()) {
    throw Error(ErrorCode::kInvalidInput,
                fmt::format("{} lists no enabled GoogleTest case; correct its --gtest_filter, or "
                            "run it as one program",
                            program.manifest.executable.name));
  }
  return cases;
}

}  // namespace heddle
