#include "cluster/client/baseline.h"

#include <algorithm>

#include "cluster/run/baseline_codec.h"
#include "execution/program/manifest.h"
#include "runtime_api/undeclared_paths.h"
#include "search/chunk/chunk.h"
#include "storage/verifier/chunk_set.h"

namespace heddle {
namespace {

struct BaselineCopy {
  LedgerClient& ledger;
  std::shared_ptr<const RunReport> baseline;
  std::shared_ptr<RunInfo> run;
  // The indexes of the baseline's programs, by program ID.
  std::shared_ptr<std::multimap<std::string_view, size_t>> old_indexes;
};

std::optional<size_t> find_reusable_program(const BaselineCopy& copy, const ProgramSpec& program) {
  const RunInfo& old_run = copy.baseline->run;
  // `--executor replay` asks for results that do not rest on memoization.
  if (copy.run->options.sample || !old_run.faulty_workers.empty() ||
      (copy.run->options.use_replay_executor && !old_run.options.use_replay_executor)) {
    return std::nullopt;
  }
  std::optional<size_t> best_index;
  uint64_t best_count = 0;
  for (auto [entry, end] = copy.old_indexes->equal_range(program.get_program_id()); entry != end;
       ++entry) {
    const size_t index = entry->second;
    // A copied divergence would keep the program incomplete in every later run.
    if (copy.baseline->result.programs[index].divergence_count > 0) continue;
    const TreeLimits& old_limits = old_run.programs[index].limits;
    const uint64_t schedule_count = copy.baseline->result.programs[index].schedule_count;
    if (schedule_count > best_count && old_limits.bound <= program.limits.bound &&
        old_limits.max_switches.value_or(UINT32_MAX) <=
            program.limits.max_switches.value_or(UINT32_MAX)) {
      best_index = index;
      best_count = schedule_count;
    }
  }
  return best_index;
}

void copy_reusable_chunks(const BaselineCopy& copy, size_t old_index, uint32_t program_index,
                          const Callback<>& on_done) {
  const auto on_chunk_set = [=](Result<std::string> bytes) {
    ChunkCopy chunks{copy.baseline->run.run_id,
                     {},
                     copy.run->run_id,
                     program_index,
                     copy.baseline->run.storage_groups};
    const Result<> decoded = capture_result([&] {
      for (const ChunkExtent& extent : ChunkSet(std::move(bytes.get_value())).get_extents()) {
        chunks.chunk_sizes.emplace_back(extent.id, extent.size_bytes);
      }
      // The size of these is unknown.
      for (const ObjectId& id : copy.baseline->result.programs[old_index].sampled_bug_chunk_ids) {
        chunks.chunk_sizes.emplace_back(id, kMaxChunkBytes);
      }
    });
    if (!decoded.is_ok()) return on_done(decoded);
    copy.ledger.copy_chunks(
        chunks, chain_callback<GroupNumbers>(on_done, [=](const GroupNumbers& numbers) {
          copy.run->storage_groups = merge_group_numbers(copy.run->storage_groups, numbers);
          copy.run->programs[program_index].reused_from = copy.baseline->run.run_id;
          on_done(std::monostate());
        }));
  };
  fetch_chunk_set(copy.ledger, copy.baseline->result.chunk_set_ids.at(old_index), on_chunk_set);
}

// Returns the mask of the undeclared paths that only one of two encoded manifests has.
uint64_t compute_changed_name_mask(std::string_view old_bytes, std::string_view new_bytes) {
  std::vector<std::string> changed_paths;
  std::ranges::set_symmetric_difference(decode_manifest(old_bytes).undeclared_paths,
                                        decode_manifest(new_bytes).undeclared_paths,
                                        std::back_inserter(changed_paths));
  uint64_t mask = 0;
  for (const std::string& path : changed_paths) mask |= runtime_api::get_name_mask(path);
  return mask;
}

void copy_program_chunks(const BaselineCopy& copy, uint32_t program_index,
                         const Callback<>& on_done) {
  const ProgramSpec& program = copy.run->programs[program_index];
  const std::optional<size_t> old_index = find_reusable_program(copy, program);
  if (!old_index) return on_done(std::monostate());
  const auto copy_chunks = [=] { copy_reusable_chunks(copy, *old_index, program_index, on_done); };

  // The identity omits the undeclared paths, on which a record may depend.
  const uint64_t queried_mask = copy.baseline->result.programs[*old_index].queried_name_mask;
  const std::string& old_id = copy.baseline->run.programs[*old_index].manifest_id;
  if (queried_mask == 0 || old_id == program.manifest_id) return copy_chunks();
  const auto on_manifests = [=](const std::string& old_bytes, Result<std::string> new_bytes) {
    auto changed_mask = capture_result<uint64_t>(
        [&] { return compute_changed_name_mask(old_bytes, new_bytes.get_value()); });
    if (!changed_mask.is_ok()) return on_done(changed_mask.get_error());
    if ((changed_mask.get_value() & queried_mask) != 0) return on_done(std::monostate());
    copy_chunks();
  };
  const auto on_old_manifest = [=, new_id = program.manifest_id](const std::string& old_bytes) {
    copy.ledger.get_artifact(new_id, std::bind_front(on_manifests, old_bytes));
  };
  copy.ledger.get_artifact(old_id, chain_callback<std::string>(on_done, on_old_manifest));
}

}  // namespace

void copy_baseline(ClusterConnection& connection, std::shared_ptr<const RunReport> baseline,
                   std::shared_ptr<RunInfo> run, const Callback<>& on_done) {
  const BaselineCopy copy{connection.ledger, std::move(baseline), std::move(run),
                          std::make_shared<std::multimap<std::string_view, size_t>>()};
  for (size_t index = 0; const ProgramSpec& program : copy.baseline->run.programs) {
    copy.old_indexes->emplace(program.get_program_id(), index++);
  }
  const Callback<> on_copied = [on_done](const Result<>& result) {
    const bool is_deleted =
        !result.is_ok() && result.get_error().get_code() == ErrorCode::kNotFound;
    on_done(is_deleted ? std::monostate() : result);
  };
  const auto on_stored = [=, &connection](const std::string& result_id) {
    copy.run->options.baseline_run_id = copy.baseline->run.run_id;
    copy.run->options.baseline_result_id = result_id;
    run_operations(connection.program_copies, copy.run->programs.size(),
                   std::bind_front(copy_program_chunks, copy), on_copied);
  };
  copy.ledger.put_artifact(copy.run->run_id, encode_baseline(*copy.baseline),
                           chain_callback<std::string>(on_done, on_stored));
}

Callback<RunReport> add_baseline_bugs(ClusterConnection& connection,
                                      Callback<RunReport> on_report) {
  return chain_callback<RunReport>(on_report, [&connection, on_report](RunReport report) {
    const std::string result_id = report.run.options.baseline_result_id;
    if (result_id.empty()) return on_report(std::move(report));
    // The callback is copied, and a report can have 100,000 programs.
    const auto shared_report = std::make_shared<RunReport>(std::move(report));
    connection.ledger.get_artifact(
        result_id, [shared_report, on_report](Result<std::string> bytes) {
          on_report(capture_result<RunReport>([&] {
            shared_report->baseline =
                std::make_shared<RunReport>(decode_baseline(bytes.get_value(), shared_report->run));
            return std::move(*shared_report);
          }));
        });
  });
}

}  // namespace heddle
