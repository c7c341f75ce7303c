// Writes the seed inputs of the fuzzers into the subdirectories chunk, record and prefix.
#include <filesystem>
#include <fstream>

#include "fuzz/record_input.h"
#include "search/schedule/binary_codec.h"
#include "support/chunk_fixtures.h"
#include "support/synthetic_executor.h"

namespace heddle {
namespace {

void write_seed(const std::filesystem::path& directory, const std::string& bytes) {
  std::filesystem::create_directories(directory);
  std::ofstream file(directory / std::to_string(std::hash<std::string>()(bytes)));
  file.exceptions(std::ios::failbit | std::ios::badbit);
  file << bytes << std::flush;
}

void write_chunk_seeds(const std::string& chunk_bytes) {
  write_seed("chunk", chunk_bytes);
  RecordInput input;
  unpack_chunk(chunk_bytes, input.header, input.columns);
  write_seed("record", encode_fields(input));
}

void write_corpus() {
  std::vector<Record> tree = enumerate_synthetic_records(
      {.thread_count = 4, .operation_count = 1, .bug_period = 5, .divergence_period = 20}, {1, 3});
  tree.at(7).blocked_cause = "out of memory";
  tree.at(9).reached_step_limit = true;
  tree.at(11).matched_suppressions = {"race:push"};
  for (uint32_t index = 0; index < 40; index += 5) {
    const ChunkScope scope{"run", 0, index % 2, 3};
    const KeyRange range{tree.at(index).prefix, tree.at(index + 12).prefix};
    write_chunk_seeds(build_chunk(select_chunk_records(tree, scope, range), scope, range));
    write_seed("prefix", format_prefix(range.begin));
    write_seed("prefix", encode_key(range.end));
  }
  write_chunk_seeds(build_chunk({tree.at(7), tree.at(11)}, {.kind = ChunkKind::kSample},
                                {make_sample_key(3), make_sample_key(5)}));
}

}  // namespace
}  // namespace heddle

int main() { heddle::write_corpus(); }
