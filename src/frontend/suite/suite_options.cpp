#include "frontend/suite/suite_options.h"

#include <algorithm>

#include "base/duration.h"
#include "base/text.h"
#include "search/schedule/fault_names.h"

namespace heddle {
namespace {

void parse_memory_model(std::string_view text, ProgramOptions& options) {
  const auto name = std::ranges::find(kMemoryModelNames, text);
  if (name == kMemoryModelNames.end()) {
    throw Error(
        ErrorCode::kInvalidInput,
        quote_text(text) + R"( is no memory model; write "c++20" or "sequential_consistency")");
  }
  options.memory_model = static_cast<MemoryModel>(name - kMemoryModelNames.begin());
}

void parse_file_system(std::string_view text, ProgramOptions& options) {
  const auto name = std::ranges::find(kFileSystemNames, text);
  if (name == kFileSystemNames.end()) {
    throw Error(ErrorCode::kInvalidInput,
                quote_text(text) + R"( is no model of a file system; write "ordered" or "posix")");
  }
  options.file_system = static_cast<FileSystemModel>(name - kFileSystemNames.begin());
}

void parse_max_stall(std::string_view text, ProgramOptions& options) {
  try {
    options.max_stall_ms = text == "unlimited" ? kUnlimitedStall : parse_duration_ms(text);
  } catch (const Error& error) {
    throw Error(ErrorCode::kInvalidInput, std::string(error.what()) + R"(, or "unlimited")");
  }
}

}  // namespace

const std::array<TextOption, 3> kTextOptions = {{
    {"memory_model", "NAME", "c++20 (default) or sequential_consistency", parse_memory_model},
    {"max_stall", "DURATION",
     "The longest stall that a test must tolerate (default 1s), or unlimited", parse_max_stall},
    {"file_system", "NAME", "What a power loss may undo: ordered (default) or posix",
     parse_file_system},
}};

uint32_t parse_fault_list(std::string_view text) {
  if (text == "none") return 0;
  uint32_t faults = 0;
  for (size_t offset = 0; offset <= text.size();) {
    const std::string_view name = text.substr(offset, text.find(',', offset) - offset);
    faults |= parse_fault_name(name);
    offset += name.size() + 1;
  }
  return faults;
}

}  // namespace heddle
