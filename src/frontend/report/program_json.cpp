#include "frontend/report/program_json.h"

#include <algorithm>
#include <utility>

#include "base/parallel.h"
#include "base/subprocess.h"

namespace heddle {
namespace {

constexpr size_t kProgramsPerBlock = 256;

// A string in JSON has no raw newline, so these find only the document's own structure.
constexpr std::string_view kProgramsKey = "\n  \"programs\": ";
constexpr std::string_view kElementLineStart = "\n    ";

void append_element(std::string& text, std::string_view lines) {
  while (!lines.empty()) {
    const size_t size = lines.find('\n');
    text.append(kElementLineStart).append(lines.substr(0, size));
    lines.remove_prefix(size + 1);
  }
}

}  // namespace

std::string serialize_with_programs(const Json& document, size_t program_count,
                                    const std::function<Json(size_t index)>& build_program) {
  std::vector<std::string> blocks((program_count + kProgramsPerBlock - 1) / kProgramsPerBlock);
  run_in_parallel(blocks.size(), get_available_core_count(), [&](size_t block_index) {
    const size_t begin = block_index * kProgramsPerBlock;
    for (size_t index = begin; index < std::min(begin + kProgramsPerBlock, program_count);
         ++index) {
      if (index > 0) blocks[block_index] += ',';
      append_element(blocks[block_index], serialize_json(build_program(index), 2));
    }
  });
  const std::string frame = serialize_json(document, 2);
  const size_t offset = frame.find(kProgramsKey) + kProgramsKey.size();
  size_t size = frame.size() + kElementLineStart.size();
  for (const std::string& block : blocks) size += block.size();
  std::string text = frame.substr(0, offset) + "[";
  text.reserve(size);
  for (std::string& block : blocks) text += std::exchange(block, {});
  text.append("\n  ]").append(frame, offset + std::string_view("null").size());
  return text;
}

}  // namespace heddle
