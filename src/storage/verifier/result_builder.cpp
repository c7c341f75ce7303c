#include "storage/verifier/result_builder.h"

namespace heddle {
namespace {

// Live results repeat the audit of a diverged program at most this often, relative to its cost.
constexpr int64_t kAuditReuseFactor = 10;

}  // namespace

bool ResultBuilder::needs_audit(const ProgramResult& summarized, bool is_exact) const {
  return coverage_.has_divergence() ||
         (summarized.is_complete ? coverage_.has_uncompared_records() : is_exact);
}

std::function<void(const Callback<AuditResult>&)> ResultBuilder::prepare_audit() {
  const auto audit_all_chunks = [this, version = coverage_.get_chunk_set().get_version()](
                                    const Callback<AuditResult>& on_result) {
    if (!audit_) audit_ = std::make_unique<SegmentedAudit>(context_, coverage_.get_limits());
    audit_->audit_chunks(
        coverage_.get_chunk_set().copy_bytes(version),
        chain_callback<AuditResult>(on_result, [this, on_result](AuditResult result) {
          if (const auto& conflict = result.first_conflict; conflict && on_conflict_) {
            std::exchange(on_conflict_, nullptr)(conflict->first, conflict->second);
          }
          on_result(std::move(result));
        }));
  };
  std::optional<SummaryAuditPlan> planned = plan_summary_audit(coverage_);
  // A SegmentedAudit keeps its results for the next one, so it is better for most of the chunks.
  if (!planned || planned->chunk_bytes > coverage_.get_statistics().stored_bytes / 2) {
    return audit_all_chunks;
  }
  return [this, audit_all_chunks, plan = std::make_shared<SummaryAuditPlan>(std::move(*planned))](
             const Callback<AuditResult>& on_result) {
    using OptionalResult = std::optional<AuditResult>;
    run_summary_audit(context_, plan,
                      chain_callback<OptionalResult>(on_result, [=](OptionalResult result) {
                        result ? on_result(std::move(*result)) : audit_all_chunks(on_result);
                      }));
  };
}

std::variant<ProgramResult, ResultBuilder::DeferredResult> ResultBuilder::prepare_exact_result() {
  ProgramResult summarized = coverage_.count_schedules();
  if (!needs_audit(summarized, /*is_exact=*/true)) {
    return coverage_.make_result(std::move(summarized), coverage_.merge_tallies());
  }
  if (coverage_.get_chunk_set().empty()) {  // As in a sampling run.
    AuditResult audit = TreeAuditor(coverage_.get_limits(), nullptr).finish_audit();
    audit.derive_counts(coverage_.get_limits());
    return coverage_.make_result(std::move(audit.counts), {});
  }
  return [this, run_audit = prepare_audit(),
          statistics = coverage_.get_statistics()](const Callback<ProgramResult>& on_result) {
    const auto on_audit = [=, this](AuditResult audit) {
      ProgramResult result = coverage_.make_result(std::move(audit.counts), std::move(audit.tally));
      const uint64_t reused_count = result.statistics.reused_count;
      result.statistics = statistics;
      result.statistics.reused_count = reused_count;
      on_result(std::move(result));
    };
    run_audit(chain_callback<AuditResult>(on_result, on_audit));
  };
}

void ResultBuilder::build_live_result(int64_t deadline_ms,
                                      const Callback<ProgramResult>& on_result) {
  auto summarized = capture_result<ProgramResult>([&] { return coverage_.count_schedules(); });
  if (!summarized.is_ok()) return on_result(summarized);
  update_correction(
      chain_callback(on_result, [=, this, counts = summarized.get_value()](std::monostate) {
        finish_live_result(counts, deadline_ms, on_result);
      }));
}

void ResultBuilder::finish_live_result(const ProgramResult& summarized, int64_t deadline_ms,
                                       const Callback<ProgramResult>& on_result) {
  if (!needs_audit(summarized, /*is_exact=*/false)) {
    ProgramResult result = make_provisional_result(summarized);
    if (result.count_bugs() == 0 && result.timing_assumptions.empty()) {
      live_result_ = std::make_unique<ProgramResult>(result);
    }
    return on_result(std::move(result));
  }
  if (!live_) live_ = std::make_unique<LiveAudits>();
  LiveAudits& live = *live_;
  const Callback<> build_again = chain_callback(
      on_result, [=, this](std::monostate) { build_live_result(deadline_ms, on_result); });
  if (live.unadopted) {
    live.adopted = *std::exchange(live.unadopted, std::nullopt);
    live.adopted_version = live.started_version;
    coverage_.get_correction().adopt_audit(*std::exchange(live.checkpoint, std::nullopt),
                                           live.adopted.counts, live.adopted.diverged_prefixes);
    return build_again(std::monostate());
  }
  if (live.adopted_version == coverage_.get_chunk_set().get_version()) {
    return on_result(coverage_.make_result(live.adopted.counts, live.adopted.tally));
  }
  const bool has_listed_divergence = live.adopted.counts.divergence_count > 0;
  if (!live.checkpoint &&
      (!has_listed_divergence || context_.scope.get_time_ms() >= live.expiry_time_ms)) {
    start_live_audit();
    return wait_for_live_audit(deadline_ms, build_again);
  }
  ProgramResult result = make_provisional_result(summarized);
  if (has_listed_divergence) {
    ProgramResult audited = coverage_.make_result(live.adopted.counts, live.adopted.tally);
    audited.schedule_count = result.schedule_count;
    audited.schedule_counts_by_preemptions = result.schedule_counts_by_preemptions;
    return on_result(std::move(audited));
  }
  // The audit may still find a conflict.
  if (std::exchange(result.is_complete, false)) {
    const uint32_t bound = coverage_.get_limits().bound;
    result.completed_bound = bound > 0 ? std::optional(bound - 1) : std::nullopt;
    result.unexplored_prefix_count = 1;  // The provisional minimum of an unfinished program.
  }
  on_result(std::move(result));
}

ProgramResult ResultBuilder::make_provisional_result(const ProgramResult& summarized) const {
  ProgramResult corrected = summarized;
  coverage_.get_correction().correct_counts(corrected);
  corrected.blocked_groups = coverage_.collect_blocked_groups();
  return coverage_.make_result(std::move(corrected), coverage_.merge_tallies());
}

void ResultBuilder::start_live_audit() {
  live_->checkpoint = coverage_.get_correction().begin_audit();
  live_->started_version = coverage_.get_chunk_set().get_version();
  const auto on_audit = [this,
                         start_time_ms = context_.scope.get_time_ms()](Result<AuditResult> audit) {
    const int64_t end_time_ms = context_.scope.get_time_ms();
    live_->expiry_time_ms = end_time_ms + kAuditReuseFactor * (end_time_ms - start_time_ms);
    if (audit.is_ok()) {
      live_->unadopted = std::move(audit.get_value());
    } else {
      live_->checkpoint.reset();
    }
    if (const Callback<> on_end = std::exchange(live_->on_end, nullptr)) {
      audit.is_ok() ? on_end(std::monostate()) : on_end(audit.get_error());
    }
  };
  prepare_audit()(on_audit);
}

void ResultBuilder::wait_for_live_audit(int64_t deadline_ms, const Callback<>& on_done) {
  const auto waiter = std::make_shared<Callback<>>(on_done);
  live_->on_end = [waiter](const Result<>& result) {
    if (*waiter) std::exchange(*waiter, nullptr)(result);
  };
  context_.scope.post_task(std::max<int64_t>(0, deadline_ms - context_.scope.get_time_ms()),
                           [on_end = live_->on_end] { on_end(std::monostate()); });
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
  const auto decode_chunks = [=, this](Result<std::vector<std::string>> chunks) {
    context_.scope.run_blocking_task<RecordLists>(
        [reads, chunks = std::move(chunks)]() mutable {
          RecordLists records;
          for (const std::string& chunk : chunks.get_value()) {
            records.push_back(read_correction_records(chunk, reads[records.size()].candidate));
          }
          return records;
        },
        chain_callback<RecordLists>(on_done, apply_reads));
  };
  std::vector<ObjectId> ids(reads.size());
  std::ranges::transform(reads, ids.begin(), &CorrectionRead::chunk_id);
  context_.ledger.get_chunks(context_.run_id, std::move(ids),
                             context_.scope.bind_callback(decode_chunks));
}

}  // namespace heddle
