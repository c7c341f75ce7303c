#include "storage/verifier/segmented_audit.h"

#include <set>

namespace heddle {
namespace {

// Every segment may have examples of the same bugs, so large results are not kept.
constexpr size_t kMaxKeptFindingBytes = size_t{256} << 10;
constexpr size_t kFindingOverheadBytes = 512;

size_t estimate_finding_bytes(const AuditResult& result) {
  size_t byte_count = result.tally.bugs.size() * kFindingOverheadBytes;
  for (const auto& [prefix, output] : result.tally.example_outputs) byte_count += output.size();
  return byte_count;
}

}  // namespace

void run_summary_audit(const AuditContext& context,
                       const std::shared_ptr<const SummaryAuditPlan>& plan,
                       const Callback<std::optional<AuditResult>>& on_result) {
  const auto segments = std::make_shared<std::vector<AuditSegment>>();
  const auto correction = std::make_shared<SummaryCorrection>();
  const auto read_segment = [=, &context](size_t index, const Callback<>& on_done) {
    AuditSegment& segment = (*segments)[index];
    const auto auditor = std::make_shared<SummaryAuditor>(plan, segment.range);
    stream_records(context.ledger, context.scope,
                   {context.run_id, std::move(segment.sources), auditor},
                   chain_callback(on_done, [=](std::monostate) {
                     correction->merge_correction(auditor->get_correction());
                     on_done(std::monostate());
                   }));
  };
  const Callback<> on_read = chain_callback(
      on_result, [=](std::monostate) { on_result(finish_summary_audit(*plan, *correction)); });
  context.scope.run_blocking_task(
      [plan, segments, segment_bytes = context.segment_bytes] {
        *segments = plan_segments(plan->chunks, {}, segment_bytes);
      },
      chain_callback(on_result, [=, &context](std::monostate) {
        run_operations(context.segment_queue, segments->size(), read_segment, on_read);
      }));
}

struct SegmentedAudit::Plan {
  bool is_finished = false;
  std::vector<AuditSegment> segments;
  std::vector<std::string> digests;
  AuditResult total;
};

void SegmentedAudit::audit_chunks(std::string chunk_set_bytes, Callback<AuditResult> on_result) {
  const auto bytes = std::make_shared<std::string>(std::move(chunk_set_bytes));
  calls_.add_operation([=, this](const EventLoop::Task& release) {
    const Callback<AuditResult> on_done = [=](Result<AuditResult> result) {
      release();
      on_result(std::move(result));
    };
    const auto plan = std::make_shared<Plan>();
    context_.scope.run_blocking_task(
        [plan, bytes, begin_keys = begin_keys_, segment_bytes = context_.segment_bytes] {
          const ChunkSet chunk_set(std::move(*bytes));
          plan->is_finished = chunk_set.is_finished();
          plan->segments = plan_segments(chunk_set, begin_keys, segment_bytes);
          for (const AuditSegment& segment : plan->segments) {
            plan->digests.push_back(compute_segment_digest(segment));
          }
        },
        chain_callback(on_done, [=, this](std::monostate) { audit_segments(plan, on_done); }));
  });
}

void SegmentedAudit::audit_segments(const std::shared_ptr<Plan>& plan,
                                    const Callback<AuditResult>& on_result) {
  begin_keys_.clear();
  for (const AuditSegment& segment : plan->segments) begin_keys_.push_back(segment.range.begin);
  const std::set<std::string> digests(plan->digests.begin(), plan->digests.end());
  std::erase_if(results_by_digest_, [&](const auto& entry) {
    return !digests.contains(entry.first) ||
           (entry.second.has_blocked_ancestor && entry.second.is_finished != plan->is_finished);
  });
  const auto audit_one_segment = [this, plan](size_t index, const Callback<>& on_done) {
    const auto kept = results_by_digest_.find(plan->digests[index]);
    if (kept != results_by_digest_.end()) {
      plan->total.merge_result(kept->second);
      return on_done(std::monostate());
    }
    audit_segment(context_.ledger, context_.scope,
                  {context_.run_id, limits_, plan->is_finished, std::move(plan->segments[index])},
                  chain_callback<AuditResult>(on_done, [=, this](AuditResult result) {
                    add_segment_result(*plan, index, std::move(result));
                    on_done(std::monostate());
                  }));
  };
  run_operations(context_.segment_queue, plan->segments.size(), audit_one_segment,
                 chain_callback(on_result, [this, plan, on_result](std::monostate) {
                   plan->total.derive_counts(limits_);
                   on_result(std::move(plan->total));
                 }));
}

void SegmentedAudit::add_segment_result(Plan& plan, size_t index, AuditResult result) {
  plan.total.merge_result(result);
  if (plan.segments.size() == 1 || estimate_finding_bytes(result) <= kMaxKeptFindingBytes) {
    results_by_digest_.emplace(plan.digests[index], std::move(result));
  }
}

}  // namespace heddle
