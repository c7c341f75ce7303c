// Measures the size and the CPU time per record of the chunk codec and the verifier, on one core
// and on synthetic trees.
#include <fmt/core.h>

#include <ctime>

#include "search/chunk/chunk_builder.h"
#include "search/chunk/chunk_summary.h"
#include "search/explorer/tree_walk.h"
#include "storage/verifier/listing_writer.h"
#include "storage/verifier/record_merger.h"
#include "storage/verifier/tree_auditor.h"
#include "support/synthetic_executor.h"

namespace heddle {
namespace {

constexpr uint32_t kPass = 2;
constexpr uint32_t kBatchSize = 100;
constexpr double kMaxRecordCount = 300'000;

struct BenchmarkCase {
  SyntheticProgram program;
  std::optional<uint32_t> max_switches;
  uint32_t first_step;  // The range starts at the root's children of this step.
};

// Adds the CPU time of `function` to `total_ns`.
void measure_cpu_time(double& total_ns, const auto& function) {
  const std::clock_t start = std::clock();
  function();
  total_ns += 1e9 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

void run_benchmark_case(const BenchmarkCase& tree, uint32_t chunk_record_count) {
  const KeyRange range{{{tree.first_step, 0}}};
  TreeWalk walk(kPass, tree.max_switches, range);
  SyntheticExecutor executor(tree.program);
  ChunkBuilder builder({"20270101-0123456789", 0, kPass, tree.max_switches}, range.begin);
  ListingWriter listing({.write_lines = [](std::string_view) { return true; }});
  TreeAuditor auditor({kPass, tree.max_switches}, &listing);
  RecordMerger merger(auditor);
  double record_count = 0, span_count = 0, byte_count = 0;
  double encode_ns = 0, summarize_ns = 0, list_ns = 0;
  std::vector<Record> records;
  while (!walk.is_finished() && record_count < kMaxRecordCount) {
    records.clear();
    walk.plan_batch(kBatchSize);
    walk.accept_executions(walk.execute_batch(executor, 0), [&](const Execution& execution) {
      records.push_back(execution.record);
      span_count += static_cast<double>(execution.record.switch_points.size());
    });
    measure_cpu_time(encode_ns, [&] {
      for (const Record& record : records) builder.add_record(record);
    });
    if (builder.get_record_count() < chunk_record_count && !walk.is_finished()) continue;

    record_count += builder.get_record_count();
    std::string chunk;
    ChunkSummary summary;
    measure_cpu_time(encode_ns,
                     [&] { chunk = builder.finish_chunk(walk.get_remaining_range().begin); });
    measure_cpu_time(summarize_ns, [&] { summary = summarize_chunk(chunk); });
    if (byte_count == 0)
      summary.header.range.begin.clear();  // The first chunk supplies the ancestors.
    measure_cpu_time(list_ns, [&] { merger.add_source(summary.header.range, chunk); });
    byte_count += static_cast<double>(chunk.size());
  }
  measure_cpu_time(list_ns, [&] { merger.finish_merge(); });
  fmt::print("{:7} {:10} {:13} {:5.0f} {:5.1f} {:9.0f} {:12.0f} {:7.0f}\n",
             tree.program.thread_count, tree.program.operation_count, chunk_record_count,
             span_count / record_count, byte_count / record_count, encode_ns / record_count,
             summarize_ns / record_count, list_ns / record_count);
}

}  // namespace
}  // namespace heddle

int main() {
  const std::vector<heddle::BenchmarkCase> trees = {
      {{.thread_count = 4, .operation_count = 40, .operation_count_spread = 3}, std::nullopt, 40},
      {{.thread_count = 16, .operation_count = 20, .operation_count_spread = 3}, 2, 60},
      {{.thread_count = 40, .operation_count = 4}, 2, 60}};
  fmt::print("threads operations records/chunk spans bytes encode_ns summarize_ns list_ns\n");
  for (const auto& tree : trees) {
    for (const uint32_t chunk_record_count : {300, 10'000}) {
      heddle::run_benchmark_case(tree, chunk_record_count);
    }
  }
}
