// The guest functions avoid memchr, memcmp and memcpy, whose wrappers would check stdio's buffer
// for data races.

#include "runtime/guest/sanitizer/output_observer.h"

#include <algorithm>
#include <cstdio>

#include "runtime/guest/host_calls.h"
#include "runtime/host/support/program_objects.h"

namespace heddle::runtime {
namespace {

using runtime_api::kTestFrameworks;
using runtime_api::TestFrameworkTraits;

// Whether `text` ends like "log.cpp:40", with `separator` as the colon.
bool ends_with_source_line(std::string_view text, char separator = ':') {
  const auto remove_suffix = [&](char mark, char lowest, char highest) {
    const size_t old_size = text.size();
    while (!text.empty() && text.back() >= lowest && text.back() <= highest) text.remove_suffix(1);
    if (text.size() == old_size || !text.ends_with(mark)) return false;
    text.remove_suffix(1);
    return true;
  };
  return remove_suffix(separator, '0', '9') && remove_suffix('.', 'A', 'z');
}

// A separator within a line also occurs in log messages, as in "raft: ERROR: timeout".
bool has_separator_at(std::string_view output, size_t index) {
  for (size_t number = 0; number < kTestFrameworks.size(); ++number) {
    if ((guest_configuration.failure_formats >> number & 1) == 0) continue;
    for (const std::string_view separator : kTestFrameworks[number]->failure_separators) {
      if (std::ranges::mismatch(separator, output.substr(index)).in1 == separator.end() &&
          (separator.ends_with('\n') || ends_with_source_line(output.substr(0, index)))) {
        return true;
      }
    }
  }
  return false;
}

bool contains_phrase(std::string_view text, std::string_view phrase) {
  for (; !text.empty(); text.remove_prefix(1)) {
    if (std::ranges::mismatch(phrase, text).in1 == phrase.end()) return true;
  }
  return false;
}

bool contains_framework_phrase(std::string_view text,
                               std::string_view TestFrameworkTraits::*phrase) {
  return std::ranges::any_of(kTestFrameworks, [&](const TestFrameworkTraits* framework) {
    return !(framework->*phrase).empty() && contains_phrase(text, framework->*phrase);
  });
}

void append_to_check(std::string_view output, FailedCheck& check) {
  const size_t size = std::min(output.size(), check.text.size() - 1 - check.size);
  copy_unchecked(&check.text[check.size], output.data(), size);
  check.size += size;
  check.text[check.size] = 0;
  for (const char character : output.substr(size)) {
    if (character < '0' || character > '9')
      check.overflow_hash = check.overflow_hash * 131 + static_cast<uint8_t>(character);
  }
}

// When its buffer is full, stdio writes whole blocks, which may end with a line.
bool may_continue_in_next_write(std::string_view output) {
  constexpr size_t kMinBlockSize = 1024;
  return !output.ends_with('\n') || output.size() % kMinBlockSize == 0;
}

// `line` follows a failed check. The heading of a case is repeated for each of its subcases.
void discard_expected_failure(std::string_view line, FrameworkState& state) {
  if (contains_framework_phrase(line, &TestFrameworkTraits::expected_failure_phrase) &&
      !state.is_check_confirmed) {
    FailedCheck& check = guest_process.output.failed_check;
    check.text[0] = 0;
    check.size = check.open_descriptor = check.overflow_hash = 0;
    state.has_discarded_check = true;
  }
  for (const TestFrameworkTraits* framework : kTestFrameworks) {
    const auto& parts = framework->expected_failure_summary;
    if (!std::ranges::empty(parts) && std::ranges::all_of(parts, [&](std::string_view part) {
          return contains_phrase(line, part);
        })) {
      state.has_unidentified_expected_failure = true;
    }
  }
}

void track_framework_case(const OutputLine& line, FrameworkState& state) {
  uint64_t hash = 0;
  size_t size = 0;
  for (; line.text[size] != 0; ++size) hash = hash * 131 + static_cast<uint8_t>(line.text[size]);
  const std::string_view text(line.text.data(), size);
  const bool has_check = guest_process.output.failed_check.size != 0;
  if (state.is_before_heading) {
    state.is_before_heading = false;
    state.is_check_confirmed |= has_check && hash != state.case_hash;
    state.case_hash = hash;
  }
  constexpr size_t kRuleWidth = 79;
  if (size == kRuleWidth && contains_framework_phrase(text, &TestFrameworkTraits::case_rule))
    state.is_before_heading = true;
  if (has_check) discard_expected_failure(text, state);
}

void record_last_line(std::string_view output, OutputLine& line) {
  const bool is_finished = output.ends_with('\n');
  while (output.ends_with('\n')) output.remove_suffix(1);
  const size_t capacity = line.text.size() - 1;
  size_t size = 0;
  while (size < std::min(output.size(), capacity) && output[output.size() - size - 1] != '\n')
    ++size;
  const bool is_continued = size == output.size() && line.unfinished_length + size <= capacity;
  const size_t offset = is_continued ? line.unfinished_length : 0;
  if (size != 0) {
    copy_unchecked(&line.text[offset], output.end() - size, size);
    line.text[offset + size] = 0;
  }
  line.unfinished_length = is_finished ? 0 : offset + size;
}

// Whether `line` contains the lower-case `word`, in any case, with no letter directly after it.
bool has_word(const OutputLine& line, std::string_view word) {
  const auto to_lower = [](char character) { return static_cast<char>(character | 0x20); };
  for (const char* text = line.text.data(); *text != 0; ++text) {
    size_t size = 0;
    while (size < word.size() && text[size] != 0 && to_lower(text[size]) == word[size]) ++size;
    if (size == word.size() && (to_lower(text[size]) < 'a' || to_lower(text[size]) > 'z')) {
      return true;
    }
  }
  return false;
}

// Whether `line` is like "log.cpp(40): check 'size == 2' failed", "log.c:40: Assertion failed" or,
// from Acutest, "log.c:40: size == 2... failed".
bool is_failure_line(const OutputLine& line) {
  if (!has_word(line, "failed") ||
      !(has_word(line, "check") || has_word(line, "assertion") || has_word(line, "... failed"))) {
    return false;
  }
  for (size_t size = 1; line.text[size - 1] != 0; ++size) {
    const std::string_view text(line.text.data(), size);
    if (ends_with_source_line(text) || ends_with_source_line(text, '(')) return true;
  }
  return false;
}

}  // namespace

uint8_t detect_failure_formats() {
  uint8_t formats = 0;
  for (const ProgramObject& object : list_program_objects()) {
    // gold puts constants into the code segment.
    std::vector<AddressRange> segments = object.list_segments(0);
    if (segments.empty()) segments = object.list_segments(PF_X);
    for (const AddressRange& constants : segments) {
      for (size_t number = 0; number < kTestFrameworks.size(); ++number) {
        if (to_text(constants).find(kTestFrameworks[number]->signature) != std::string_view::npos) {
          formats |= 1U << number;
        }
      }
    }
  }
  return formats;
}

bool starts_with_failure(std::string_view output) {
  for (size_t index = 0; index < output.size() && output[index] != '\n'; ++index) {
    if (output[index] == ':' && has_separator_at(output, index)) return true;
  }
  return false;
}

void observe_output(int descriptor, std::string_view output) {
  OutputLine& line = get_guest_thread().output.last_lines[descriptor - 1];
  FailedCheck& check = guest_process.output.failed_check;
  const bool has_framework = guest_configuration.failure_formats != 0;
  const uint8_t open_descriptor = may_continue_in_next_write(output) ? descriptor : 0;
  const auto extend_check = [&] {
    append_to_check(output, check);
    check.open_descriptor = open_descriptor;
  };
  if (has_framework && check.open_descriptor == descriptor) extend_check();
  bool is_check_new = false;
  while (!output.empty()) {
    if (has_framework && check.size == 0 && starts_with_failure(output)) {
      extend_check();
      is_check_new = true;
    }
    size_t size = 1;
    while (size < output.size() && output[size - 1] != '\n') ++size;
    record_last_line(output.substr(0, size), line);
    if (output[size - 1] != '\n') break;
    output.remove_prefix(size);
    if (is_failure_line(line) && guest_process.output.first_failure_line.text[0] == 0) {
      copy_unchecked(&guest_process.output.first_failure_line, &line, sizeof line);
    }
    if (has_framework) track_framework_case(line, guest_process.output.framework);
  }
  if (is_check_new && check.size != 0) call_service(Service::kReportFailedCheck);
}

bool has_exception_report(std::string_view text) {
  return contains_framework_phrase(text, &TestFrameworkTraits::exception_phrase);
}

void observe_new_exception(const void* exception) {
  if (guest_configuration.failure_formats == 0 || guest_process.output.framework.ignores_exceptions)
    return;
  // The requests must stay far below the limit of one step, which is max_step_accesses / 2048.
  constexpr uint64_t kAccessesPerNotedException = 1 << 17;
  if (++get_guest_thread().output.recorded_exception_count >
      guest_configuration.settings.max_step_accesses / kAccessesPerNotedException) {
    guest_process.output.framework.ignores_exceptions = true;
  } else {
    call_service(Service::kNoteException, exception);
  }
}

void observe_caught_exception(const void* exception) {
  // A framework runs its cases in the main thread.
  if (guest_configuration.failure_formats == 0 || current_thread_id != 0 ||
      guest_process.output.framework.ignores_exceptions) {
    return;
  }
  // Not every framework flushes its report.
  const FailedCheck& check = guest_process.output.failed_check;
  const std::string_view text =
      check.size != 0 ? std::string_view(check.text.data(), check.size)
                      : std::string_view(stdout->_IO_write_base, stdout->_IO_write_ptr);
  if (has_exception_report(check.size != 0 ? text.substr(0, kMaxCheckSize) : text)) {
    guest_process.output.framework.ignores_exceptions = true;
    call_service(Service::kReportException, exception);
  }
}

}  // namespace heddle::runtime
