// The guest functions avoid memchr, memcmp and memcpy, whose wrappers would check stdio's buffer
// for data races.

#include "runtime/guest/sanitizer/output_observer.h"

#include <algorithm>

#include "runtime/guest/host_calls.h"
#include "runtime/host/support/program_objects.h"

namespace heddle::runtime {
namespace {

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
  for (size_t number = 0; number < kFailureFormats.size(); ++number) {
    const std::string_view separator = kFailureFormats[number].separator;
    if ((guest_configuration.failure_formats >> number & 1) != 0 &&
        std::ranges::mismatch(separator, output.substr(index)).in1 == separator.end() &&
        (separator.ends_with('\n') || ends_with_source_line(output.substr(0, index)))) {
      return true;
    }
  }
  return false;
}

void record_failed_check(std::string_view output, FailedCheck& check) {
  size_t line_start = 0;
  for (size_t index = 0; index < output.size(); ++index) {
    if (output[index] == '\n') line_start = index + 1;
    if (output[index] != ':' || !has_separator_at(output, index)) continue;
    const std::string_view text = output.substr(line_start, check.size() - 1);
    copy_unchecked(check.data(), text.data(), text.size());
    call_service(Service::kReportFailedCheck);
    return;
  }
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
    while (size < word.size() && to_lower(text[size]) == word[size]) ++size;
    if (size == word.size() && (to_lower(text[size]) < 'a' || to_lower(text[size]) > 'z')) {
      return true;
    }
  }
  return false;
}

// Whether `line` is like "log.cpp(40): check 'size == 2' failed" or "log.c:40: Assertion failed".
bool is_failure_line(const OutputLine& line) {
  if (!has_word(line, "failed") || !(has_word(line, "check") || has_word(line, "assertion"))) {
    return false;
  }
  for (size_t size = 1; line.text[size - 1] != 0; ++size) {
    const std::string_view text(line.text.data(), size);
    if (ends_with_source_line(text) || ends_with_source_line(text, '(')) return true;
  }
  return false;
}

void record_lines(std::string_view output, OutputLine& line) {
  size_t line_start = 0;
  for (size_t index = 0; index < output.size(); ++index) {
    if (output[index] != '\n') continue;
    record_last_line(output.substr(line_start, index + 1 - line_start), line);
    line_start = index + 1;
    if (is_failure_line(line) && guest_process.first_failure_line.text[0] == 0) {
      copy_unchecked(&guest_process.first_failure_line, &line, sizeof line);
    }
  }
  record_last_line(output.substr(line_start), line);
}

}  // namespace

uint8_t detect_failure_formats() {
  uint8_t formats = 0;
  for (const ProgramObject& object : list_program_objects()) {
    // gold puts constants into the code segment.
    std::vector<AddressRange> segments = object.list_segments(0);
    if (segments.empty()) segments = object.list_segments(PF_X);
    for (const AddressRange& constants : segments) {
      for (size_t number = 0; number < kFailureFormats.size(); ++number) {
        if (to_text(constants).find(kFailureFormats[number].signature) != std::string_view::npos) {
          formats |= 1U << number;
        }
      }
    }
  }
  return formats;
}

void observe_output(int descriptor, std::string_view output) {
  record_lines(output, get_guest_thread().last_output_lines[descriptor - 1]);
  if (guest_configuration.failure_formats != 0 && guest_process.failed_check[0] == 0) {
    record_failed_check(output, guest_process.failed_check);
  }
}

}  // namespace heddle::runtime
