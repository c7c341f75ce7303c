// GoogleTest prints a failed expectation and continues; the program later exits with code 1. The
// first such report gives that finding a source location. It is kept in guest memory, because a
// memoized schedule has no output.
#pragma once

#include <array>
#include <string_view>

namespace heddle::runtime {

struct GoogleTestFailure {
  static constexpr std::string_view kSeparator = ": Failure\n";

  bool has_test_started;
  std::array<char, 1024> report;  // "FILE:LINE", kSeparator and the message; or empty.

  // Inspects the bytes of one write to the standard output.
  void observe_output(std::string_view output);
};

}  // namespace heddle::runtime
