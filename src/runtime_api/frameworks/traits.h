// What Heddle knows of one test framework: how to find it in a binary, which code is its own, and
// how to read its output. No other file has a text of a framework, except for its CaseAdapter.
#pragma once

#include <algorithm>
#include <array>
#include <string_view>

namespace heddle::runtime_api {

// A list that ends at its first empty element.
template <size_t kCapacity>
struct TextList {
  constexpr const std::string_view* begin() const { return texts.data(); }
  constexpr const std::string_view* end() const {
    return std::ranges::find_if(texts, &std::string_view::empty);
  }

  std::array<std::string_view, kCapacity> texts;
};

struct TestFrameworkTraits {
  std::string_view name;
  std::string_view signature;    // A constant that occurs in each binary with the framework.
  TextList<2> library_prefixes;  // Of the file names of its shared libraries.

  std::string_view mangled_namespace;
  // If it has a prebuilt archive, the start of a symbol that each binary with that archive has. The
  // namespace alone could be the user's.
  std::string_view archive_symbol_prefix;
  // Parts of the mangled names of the functions through which the program starts or ends it.
  TextList<6> entry_functions;
  // Parts of the mangled names of the framework's functions that run a case, a fixture or global
  // set-up. The program's own code may be inlined into those.
  TextList<7> case_functions;
  // The same for those that redirect the output of a case to a temporary file, or read that.
  TextList<4> capture_functions{};
  // Of the names that its macros generate and number.
  TextList<2> generated_name_prefixes;

  // It prints a failed check as "FILE:LINE", one of these and a message, and continues.
  TextList<2> failure_separators;
  // The part of such a message that reports an unexpected exception.
  std::string_view exception_phrase;
  // If the message has the line of an earlier check, the exception's own text starts at one of
  // these.
  TextList<2> exception_headings;
  // After an empty line, each of these ends the message.
  TextList<2> failure_terminators;

  // A line of 79 characters with this text precedes the heading of a case.
  std::string_view case_rule;
  // A line with this text says that the case has expected its failure.
  std::string_view expected_failure_phrase;
  // A line with all of these counts expected failures, which are not told from the others.
  TextList<2> expected_failure_summary;

  bool is_own_library(std::string_view file_name) const {
    return std::ranges::any_of(
        library_prefixes, [&](std::string_view prefix) { return file_name.starts_with(prefix); });
  }
};

}  // namespace heddle::runtime_api
