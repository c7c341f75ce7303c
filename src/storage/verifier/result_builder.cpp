#include "storage/verifier/result_builder.h"

#include "storage/verifier/chunk_stream.h"

namespace heddle {
namespace {

// Live results repeat the audit of a diverged program at most this often, relative to its cost.
constexpr int64_t kAuditReuseFactor = 10;

}  // namespace

bool ResultBuilder::needs_audit(const ProgramResult& summarized, bool is_exact) const {
  return coverage_.has_divergence() ||
         (summarized.is_complete ? coverage_.has_uncompared_records() : is_exact);
}

void ResultBuilder::build_exact_result(const Callback<ProgramResult>& on_result) {
  auto summarized = capture_result<ProgramResult>([&] { return coverage_.count_schedules(); });
  if (!summarized.is_ok()) return on_result(summarized);
  if (needs_audit(summarized.get_value(), /*is_exact=*/true)) return run_audit(on_result);
  on_result(coverage_.make_result(summarized.get_value(), coverage_.merge_tallies()));
}

void ResultBuilder::build_live_result(const Callback<ProgramResult>& on_result) {
  auto summarized = capture_result<ProgramResult>([&] { return coverage_.count_schedules(); });
  if (!summarized.is_ok()) return on_result(summarized);
  update_correction(
      chain_callback(on_result, [this, on_result, counts = summarized.get_value()](std::monostate) {
        finish_live_result(counts, on_result);
      }));
}

void ResultBuilder::finish_live_result(const ProgramResult& summarized,
                                       const Callback<ProgramResult>& on_result) {
  ProgramResult corrected = summarized;
  coverage_.get_correction().correct_counts(corrected);
  if (!needs_audit(summarized, /*is_exact=*/false)) {
    corrected.blocked_groups = coverage_.collect_blocked_groups();
    return on_result(coverage_.make_result(std::move(corrected), coverage_.merge_tallies()));
  }
  if (audit_.counts.divergence_count > 0 && scope_.get_time_ms() < audit_expiry_time_ms_) {
    ProgramResult result = coverage_.make_result(audit_.counts, audit_.tally);
    result.schedule_count = corrected.schedule_count;
    result.schedule_counts_by_preemptions = corrected.schedule_counts_by_preemptions;
    return on_result(std::move(result));
  }
  const auto adopt_audit = [this, on_result,
                            start_time_ms = scope_.get_time_ms()](ProgramResult audited) {
    const int64_t end_time_ms = scope_.get_time_ms();
    audit_expiry_time_ms_ = end_time_ms + kAuditReuseFactor * (end_time_ms - start_time_ms);
    coverage_.get_correction().adopt_audit(audited, audit_.diverged_prefixes);
    on_result(std::move(audited));
  };
  run_audit(chain_callback<ProgramResult>(on_result, adopt_audit));
}

void ResultBuilder::update_correction(const Callback<>& on_done) {
  using RecordLists = std::vector<CorrectionRecords>;
  const std::vector<CorrectionRead> reads = coverage_.get_correction().plan_reads();
  if (reads.empty()) return on_done(std::monostate());
  const auto apply_reads = [this, reads, on_done](const RecordLists& records) {
    for (size_t index = 0; index < reads.size(); ++index) {
      coverage_.get_correction().apply_read(reads[index], records[index]);
    }
    update_correction(on_done);
  };
  const auto decode_chunks = [=, this](Result<std::vector<FetchedObject>> chunks) {
    scope_.run_blocking_task<RecordLists>(
        [reads, chunks = std::move(chunks)]() mutable {
          RecordLists records;
          for (const FetchedObject& chunk : chunks.get_value()) {
            records.push_back(
                read_correction_records(chunk.content, reads[records.size()].candidate));
          }
          return records;
        },
        chain_callback<RecordLists>(on_done, apply_reads));
  };
  std::vector<ObjectId> ids(reads.size());
  std::ranges::transform(reads, ids.begin(), &CorrectionRead::chunk_id);
  fetch_objects(replicas_, run_id_, std::move(ids), scope_.bind_callback(decode_chunks));
}

void ResultBuilder::run_audit(const Callback<ProgramResult>& on_result) {
  const std::string& chunk_set_bytes = coverage_.get_chunk_set().get_bytes();
  const std::pair state(chunk_set_bytes.size(), coverage_.get_chunk_set().is_finished());
  if (audited_state_ == state) {
    return on_result(coverage_.make_result(audit_.counts, audit_.tally));
  }
  const auto keep_audit = [this, on_result, state](AuditResult audit) {
    audit_ = std::move(audit);
    audited_state_ = state;
    run_audit(on_result);
  };
  audit_chunk_set(replicas_, scope_, {run_id_, coverage_.get_limits(), chunk_set_bytes},
                  chain_callback<AuditResult>(on_result, keep_audit));
}

}  // namespace heddle
