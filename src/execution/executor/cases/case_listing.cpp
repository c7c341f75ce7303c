#include "execution/executor/cases/case_listing.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "base/error.h"
#include "base/text.h"

namespace heddle {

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

void reject_binary(const Program& program, std::string_view cause) {
  throw Error(
      ErrorCode::kInvalidInput,
      fmt::format("{} {}; correct its arguments or its main function, or run it as one program",
                  program.manifest.executable.name, cause));
}

void reject_selection(const TestCase& test_case) {
  reject_binary(test_case.program,
                fmt::format("does not select exactly the case {} with the argument {}",
                            quote_text(test_case.name),
                            quote_text(test_case.program.manifest.arguments.back())));
}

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

}  // namespace heddle
