#include <algorithm>
#include <array>

#include "execution/executor/cases/case_listing.h"
#include "execution/program/elf_file.h"
#include "execution/program/shared_libraries.h"

namespace heddle {
namespace {

std::unique_ptr<CaseAdapter> create_acutest_adapter(Program program, CaseRunner& runner) {
  return create_listing_adapter(std::move(program), runner, {"--list"},
                                {"--no-exec", "--", std::string(kCasePlaceholder)});
}

struct DetectableFramework {
  std::string_view help_text;  // A part of what its option --help prints.
  // An argument with this prefix may select cases, as may any argument that is no option.
  std::string_view filter_prefix;
  decltype(&create_catch2_adapter) create_adapter;
};

constexpr auto kDetectableFrameworks = std::to_array<DetectableFramework>({
    {"This program contains tests written using Google Test", "--gtest_filter",
     create_google_test_adapter},
    {"list all/matching test cases", "--input-file", create_catch2_adapter},
    {"lists all unskipped tests by name", "--test-case", create_doctest_adapter},
    {"List unit tests in the suite and exit", "--", create_acutest_adapter},
});

}  // namespace

std::unique_ptr<CaseAdapter> detect_case_adapter(const Program& program, CaseRunner& runner) {
  std::vector<ProgramFile> binaries{program.manifest.executable};
  std::ranges::copy(program.manifest.libraries, std::back_inserter(binaries));
  for (const ProgramFile& binary : binaries) {
    if (is_system_library(binary.name) ||
        std::ranges::count(program.manifest.child_executable_names, binary.name) != 0)
      continue;
    const ElfFile file(program.paths_by_hash.at(binary.hash));
    const std::string_view constants = file.read_section(".rodata");
    for (const DetectableFramework& framework : kDetectableFrameworks) {
      if (!contains_text(constants, framework.help_text)) continue;
      const bool has_filter =
          std::ranges::any_of(program.manifest.arguments, [&](const std::string& argument) {
            return !argument.starts_with('-') || argument.starts_with(framework.filter_prefix);
          });
      return has_filter ? nullptr : framework.create_adapter(program, runner);
    }
  }
  return nullptr;
}

}  // namespace heddle
