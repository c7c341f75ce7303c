#include "storage/verifier/summary_audit.h"

#include <gtest/gtest.h>

#include <random>

#include "base/hash.h"
#include "proto/storage.pb.h"
#include "storage/verifier/audit_plan.h"
#include "storage/verifier/tree_auditor.h"
#include "support/chunk_fixtures.h"
#include "support/synthetic_executor.h"
#include "unit/ledger/storage_cluster.h"

namespace heddle {
namespace {

ChunkScope make_scope(PassId pass) {
  return {"run", 0, pass.preemption_count, pass.get_max_switches()};
}

// Both audits of one program, without a ledger.
class AuditedProgram {
 public:
  explicit AuditedProgram(const TreeLimits& limits) : coverage_(limits) {}

  void add_chunk(const std::vector<Record>& records, PassId pass, const KeyRange& range) {
    const std::string bytes = build_chunk(records, make_scope(pass), range, chunks_.size());
    const ObjectId id = compute_content_hash(bytes);
    chunks_[id] = bytes;
    if (const auto overlap = coverage_.add_chunk(id, summarize_chunk(bytes))) {
      std::vector<std::string> chunks;
      for (const ObjectId& other_id : overlap->chunk_ids) chunks.push_back(chunks_.at(other_id));
      coverage_.apply_overlap(*overlap, resolve_overlap(*overlap, chunks));
    }
    coverage_.check_passes();
  }

  ProgramResult audit_all_chunks() const {
    TreeAuditor auditor(coverage_.get_limits(), nullptr);
    merge_sources(plan_sources(coverage_.get_chunk_set()), auditor);
    AuditResult result = auditor.finish_audit();
    result.derive_counts(coverage_.get_limits());
    return coverage_.make_result(result.counts, result.tally);
  }

  std::optional<ProgramResult> audit_summaries(uint64_t segment_bytes) const {
    const std::optional<SummaryAuditPlan> planned = plan_summary_audit(coverage_);
    if (!planned) return std::nullopt;
    const auto plan = std::make_shared<SummaryAuditPlan>(*planned);
    SummaryCorrection correction;
    for (const AuditSegment& segment : plan_segments(plan->chunks, {}, segment_bytes)) {
      SummaryAuditor auditor(plan, segment.range);
      merge_sources(segment.sources, auditor);
      correction.merge_correction(auditor.get_correction());
    }
    const std::optional<AuditResult> result = finish_summary_audit(*plan, correction);
    if (!result) return std::nullopt;
    return coverage_.make_result(result->counts, result->tally);
  }

 private:
  void merge_sources(const std::vector<RecordSource>& sources, RecordSink& sink) const {
    RecordMerger merger(sink);
    for (const RecordSource& source : sources) {
      merger.add_source(source.range, chunks_.at(source.chunk_id));
    }
    merger.finish_merge();
  }

  ProgramCoverage coverage_;
  std::map<ObjectId, std::string> chunks_;
};

// Each pass is absent, covered, or has a random part of its ranges. Some ranges overlap.
std::vector<std::pair<PassId, KeyRange>> draw_stored_ranges(const std::vector<Record>& tree,
                                                            const TreeLimits& limits,
                                                            std::mt19937& random) {
  const uint32_t sweep_length = limits.max_switches.value_or(kUnlimitedLength);
  std::vector<std::pair<PassId, KeyRange>> ranges;
  for (const uint32_t length : std::set{1U, 2U, 3U, sweep_length}) {
    if (length > sweep_length) break;
    for (uint32_t count = 0; count <= std::min(length, limits.bound); ++count) {
      const uint32_t stored_percent = std::array{0, 0, 100, 100, 100, 30, 80}[random() % 7];
      std::set<Prefix> cuts = {get_end_key()};
      for (auto cut_count = random() % 12; cut_count > 0; --cut_count)
        cuts.insert(draw_key(tree, random));
      for (Prefix begin; const Prefix& end : cuts) {
        if (random() % 100 < stored_percent) ranges.push_back({{length, count}, {begin, end}});
        if (random() % 8 != 0) begin = end;
      }
    }
  }
  std::ranges::shuffle(ranges, random);
  return ranges;
}

TEST(SummaryAuditTest, EqualsTheFullAuditOrFindsTheConflict) {
  constexpr uint32_t kSeedCount = 2'000;
  uint32_t conflict_count = 0;
  for (uint32_t seed = 1; seed <= kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    std::mt19937 random(seed);
    TreeLimits limits{seed % 4};
    if (random() % 2 == 0) limits.max_switches = 1 + random() % 4;
    const std::vector<Record> tree =
        enumerate_synthetic_records({.thread_count = limits.bound < 2 ? 3U : 2U,
                                     .operation_count = 1,
                                     .seed = seed,
                                     .operation_count_spread = 2,
                                     .bug_period = 7},
                                    limits);
    const auto ranges = draw_stored_ranges(tree, limits, random);
    const size_t faulty_index = random() % (ranges.size() * 3 / 2 + 1);
    AuditedProgram program(limits);
    for (size_t index = 0; const auto& [pass, range] : ranges) {
      std::vector<Record> records = select_chunk_records(tree, make_scope(pass), range);
      const size_t record_index = random() % (random() % 2 == 0 ? 3 : records.size() + 1);
      if (index++ == faulty_index && record_index < records.size()) {
        ++records[record_index].fingerprint;
      }
      program.add_chunk(records, pass, range);
    }
    const ProgramResult expected = program.audit_all_chunks();
    conflict_count += expected.divergence_count;
    EXPECT_EQ(program.audit_summaries(std::array{1, 500, 1 << 20}[seed % 3]),
              expected.divergence_count > 0 ? std::nullopt : std::optional(expected));
  }
  EXPECT_GT(conflict_count, kSeedCount / 5);
  EXPECT_LT(conflict_count, kSeedCount * 3 / 5);
}

TEST(SummaryAuditTest, DigestsFindEachConflictInAChunkThatIsNotRead) {
  const TreeLimits limits{.bound = 2};
  const std::vector<Record> tree =
      enumerate_synthetic_records({.thread_count = 2, .operation_count = 3}, limits);
  const auto get_range = [&](size_t index) {
    return KeyRange{tree[tree.size() * index / 4].prefix,
                    tree[tree.size() * (index + 1) / 4].prefix};
  };
  const PassId unread{4, 2};
  const std::vector<Record> middle = select_chunk_records(tree, make_scope(unread), get_range(2));
  for (size_t index = 0; index < middle.size(); ++index) {
    AuditedProgram program(limits);
    const auto add_range = [&](PassId pass, const KeyRange& range) {
      program.add_chunk(select_chunk_records(tree, make_scope(pass), range), pass, range);
    };
    for (uint32_t count = 0; count <= 2; ++count) add_range({3, count}, {});
    for (const size_t range_index : {0, 1}) add_range(unread, get_range(range_index));
    std::vector<Record> records = middle;
    ++records[index].fingerprint;
    program.add_chunk(records, unread, get_range(2));
    // Only the longest records have no other copy.
    EXPECT_EQ(program.audit_summaries(1 << 20).has_value(), records[index].prefix.size() == 4)
        << format_prefix(records[index].prefix);
  }
}

// The children of that record are outside its pass, so only the flag tells that they are blocked.
TEST(SummaryAuditTest, LeavesARecordAtTheStepLimitToTheFullAudit) {
  std::vector<Record> tree =
      enumerate_synthetic_records({.thread_count = 2, .operation_count = 1}, {.bound = 0});
  tree.resize(1);
  tree.front().reached_step_limit = true;
  AuditedProgram program({.bound = 1});
  program.add_chunk(tree, {0, 0}, {});
  EXPECT_FALSE(program.audit_all_chunks().blocked_groups.empty());
  EXPECT_EQ(program.audit_summaries(1), std::nullopt);
}

TEST(SummaryAuditTest, SealOfAnIncompleteProgramReadsFewOfItsChunks) {
  constexpr size_t kChunkCount = 100;
  const TreeLimits limits{.bound = 2};
  const std::vector<Record> tree =
      enumerate_synthetic_records({.thread_count = 2, .operation_count = 20}, limits);
  for (const bool has_conflict : {false, true}) {
    StorageCluster cluster(1);
    AuditedProgram program(limits);
    const auto put_range = [&](uint32_t preemption_count, const KeyRange& range, bool is_wrong) {
      const PassId pass{.preemption_count = preemption_count};
      std::vector<Record> records = select_chunk_records(tree, make_scope(pass), range);
      for (Record& record : records) record.fingerprint += is_wrong && record.prefix.size() == 1;
      cluster.put_chunk(build_chunk(records, make_scope(pass), range)).get_value();
      program.add_chunk(records, pass, range);
    };
    put_range(0, {}, false);
    put_range(1, {}, false);
    for (size_t index = 0; index < kChunkCount; ++index) {
      if (index == kChunkCount / 2) continue;
      put_range(2,
                {tree[tree.size() * index / (kChunkCount + 1)].prefix,
                 tree[tree.size() * (index + 1) / (kChunkCount + 1)].prefix},
                has_conflict);
    }
    RunVerifier verifier(cluster.ledger, "run", {limits});
    cluster.refresh_verifier(verifier).get_value();
    size_t read_count = 0;
    cluster.simulation.observe_call = [&](const ObservedCall& call) {
      if (!call.path.ends_with("GetChunks")) return;
      read_count += parse_message<v1::GetObjectsRequest>(call.request).get_value().ids_size();
    };
    ProgramResult actual =
        cluster.simulation
            .await_result<SealedResult>([&](auto on_sealed) { verifier.prepare_seal(on_sealed); })
            .get_value()
            .result.programs.at(0);
    const ProgramResult expected = program.audit_all_chunks();
    actual.statistics = expected.statistics;
    EXPECT_EQ(actual, expected);
    EXPECT_EQ(actual.divergence_count > 0, has_conflict);
    EXPECT_EQ(read_count > kChunkCount / 10, has_conflict) << read_count;
  }
}

}  // namespace
}  // namespace heddle
