#include "runtime/guest/sanitizer/google_test_failure.h"

#include <algorithm>
#include <cstring>

namespace heddle::runtime {
namespace {

const char* find_output_text(std::string_view output, std::string_view text) {
  return static_cast<const char*>(memmem(output.data(), output.size(), text.data(), text.size()));
}

}  // namespace

// Avoids memchr, memcmp and memcpy, whose wrappers would check stdio's buffer for data races.
void GoogleTestFailure::observe_output(std::string_view output) {
  constexpr std::string_view kTestStart = "[ RUN      ]";
  constexpr size_t kMaxTestStartLineBytes = 512;
  if (report[0] != 0) return;
  if (!has_test_started) {
    output.remove_prefix(output.size() - std::min(output.size(), kMaxTestStartLineBytes));
    if (find_output_text(output, kTestStart) != nullptr) has_test_started = true;
    return;
  }

  const volatile char* position = find_output_text(output, kSeparator);
  if (position == nullptr) return;
  while (position != output.begin() && position[-1] != '\n') --position;
  for (size_t index = 0; index + 1 < report.size() && position != output.end(); ++index) {
    report[index] = *position++;
  }
}

}  // namespace heddle::runtime
