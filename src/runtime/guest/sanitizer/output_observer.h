// What the program's output says about the cause of a nonzero exit code. It is kept in guest
// memory, because a memoized schedule has no output.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "runtime_api/test_frameworks.h"

namespace heddle::runtime {

// Of a failure that is no exception, only this many bytes are reported.
inline constexpr size_t kMaxCheckSize = 1023;

// The first failed check of a test framework, from the start of its line to the end of that write.
// The text of an exception identifies its bug, so all of it counts.
struct FailedCheck {
  uint32_t size;            // 0 if there is none.
  uint8_t open_descriptor;  // That of a write that has ended within the text, or 0.
  uint64_t overflow_hash;   // Of the bytes that do not fit, without digits; 0 if there are none.
  std::array<char, 16 * 1024> text;  // Null-terminated.
};

// Some frameworks print the failures that a case expects as they print others.
struct FrameworkState {
  uint64_t case_hash;  // Of the first line of the latest heading, which locates the case.
  bool is_before_heading;
  bool is_check_confirmed;                 // The case of the FailedCheck has ended as a failure.
  bool has_discarded_check;                // An earlier FailedCheck was expected.
  bool has_unidentified_expected_failure;  // The framework only counts those.
  bool ignores_exceptions;
};

// The end of the last line that one thread has written to one stream.
struct OutputLine {
  uint8_t unfinished_length;  // 0 if the line has ended.
  std::array<char, 127> text;
};

struct ThreadOutput {
  uint32_t recorded_exception_count;
  std::array<OutputLine, 2> last_lines;  // Of the standard output and the standard error.
};

struct ProcessOutput {
  FrameworkState framework;
  OutputLine first_failure_line;  // The first line of any thread that reports a failed check.
  FailedCheck failed_check;
};

// Host: returns a mask with bit N set if the program contains the signature of kTestFrameworks[N].
uint8_t detect_failure_formats();

// Inspects the bytes of one write to the standard output (1) or the standard error (2).
void observe_output(int descriptor, std::string_view output);

// Whether the first line of `output` starts a failure of a test framework.
bool starts_with_failure(std::string_view output);

// Whether `text` has a test framework's words for an unexpected exception.
bool has_exception_report(std::string_view text);

// Lets the host record the stack that creates `exception`.
void observe_new_exception(const void* exception);
// Tells the host if the ending handler has reported `exception` as the first failure.
void observe_caught_exception(const void* exception);

}  // namespace heddle::runtime
