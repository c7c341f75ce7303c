// What the adapters have in common.
#pragma once

#include "execution/executor/cases/case_adapter.h"

namespace heddle {

using Lines = std::vector<std::string>;

inline constexpr const char* kUnusedCaseName = "HeddleMatchesNoCase";

bool contains_text(std::string_view text, std::string_view part);
Lines split_lines(const std::string& text);
Program add_arguments(Program program, const std::vector<std::string>& arguments);

// Removes what the program itself prints before and after the framework's `listing`.
// `empty_listing` is its output if no case matches.
Lines remove_own_output(const std::string& listing, const std::string& empty_listing);

// Both throw kInvalidInput.
[[noreturn]] void reject_binary(const Program& program, std::string_view cause);
[[noreturn]] void reject_selection(const TestCase& test_case);

}  // namespace heddle
