#include <gtest/gtest.h>

#include <random>

#include "search/schedule/outcome.h"
#include "support/chunk_fixtures.h"
#include "support/synthetic_executor.h"
#include "unit/ledger/storage_cluster.h"

namespace heddle {
namespace {

// A run of one program on one storage node, and every record that was stored for it.
struct VerifiedRun {
  explicit VerifiedRun(const TreeLimits& limits, uint64_t segment_bytes = kAuditSegmentBytes)
      : limits(limits), verifier(cluster.ledger, "run", {limits}, segment_bytes) {}

  void put_range(const std::vector<Record>& tree, uint32_t pass, const KeyRange& range = {}) {
    put_range(tree, make_pass_id(limits.max_switches, pass), range);
  }

  void put_range(const std::vector<Record>& tree, PassId pass, const KeyRange& range = {}) {
    const ChunkScope scope{"run", 0, pass.preemption_count, pass.get_max_switches()};
    const std::vector<Record> records = select_chunk_records(tree, scope, range);
    cluster.put_chunk(build_chunk(records, scope, range, ++chunk_count)).get_value();
    if (range.empty()) return;
    for (const Record& record : records) {
      copies[record.prefix].push_back(record);
      if (range.contains(record.prefix) && record.preemption_count == scope.pass &&
          !record.divergence && !record.blocked_cause) {
        repeated_count += ++primary_counts[pass.max_length][record.prefix] == 2 ? 1 : 0;
      }
    }
  }

  ProgramResult build_live_result() {
    cluster.refresh_verifier(verifier).get_value();
    return cluster.simulation
        .await_result<RunResult>([&](auto on_result) { verifier.build_live_result(on_result); })
        .get_value()
        .programs.at(0);
  }

  // Starts an audit that takes many seconds, if the program needs one.
  ProgramResult start_slow_audit() {
    cluster.refresh_verifier(verifier).get_value();
    cluster.client_node.max_blocking_delay_us = 10'000'000;
    ProgramResult result = build_live_result();
    cluster.client_node.max_blocking_delay_us = 50;
    return result;
  }

  RunResult seal_result() {
    cluster.refresh_verifier(verifier).get_value();
    return cluster.simulation
        .await_result<SealedResult>([&](auto on_sealed) { verifier.prepare_seal(on_sealed); })
        .get_value()
        .result;
  }

  std::string read_listing(ListingRequest request) {
    std::string text;
    request.write_lines = [&](std::string_view lines) { return !text.append(lines).empty(); };
    cluster.simulation
        .await_result([&](auto on_done) { verifier.stream_listing(request, on_done); })
        .get_value();
    return text;
  }

  const TreeLimits limits;
  StorageCluster cluster{1};
  RunVerifier verifier;
  std::map<Prefix, std::vector<Record>> copies;
  std::map<uint32_t, std::map<Prefix, int>> primary_counts;  // By the max_length of the pass.
  uint64_t repeated_count = 0;
  uint64_t chunk_count = 0;
  bool is_finished = false;
};

// The expected result, by recursion over the stored records from the root.
struct ExpectedResult {
  explicit ExpectedResult(VerifiedRun& run) : run(run), counts(run.limits.bound + 1) {
    visit_prefix({}, 0, false);
  }

  void visit_prefix(Prefix prefix, uint32_t preemption_count, bool is_blocked) {
    const Record* record = nullptr;
    bool has_diverged = false;
    bool has_blocked_copy = false;
    for (const Record& copy : run.copies[prefix]) {
      has_blocked_copy |= copy.blocked_cause.has_value();
      if (copy.blocked_cause) continue;
      has_diverged |= copy.divergence || (record != nullptr && *record != copy);
      record = &copy;
    }
    is_blocked |= has_blocked_copy && (record == nullptr || run.is_finished);
    if (record == nullptr || has_diverged) {
      const char* state = has_diverged ? "diverged" : is_blocked ? "blocked" : "pending";
      unexplored += format_prefix(prefix) + "\t" + state + "\n";
      add_to_ranges(prefix, state);
      divergence_count += has_diverged ? 1 : 0;
      completed_bound = std::min<int64_t>(completed_bound, int64_t{preemption_count} - 1);
      ++unexplored_counts_by_length[prefix.size()];
      return;
    }
    add_schedule(*record);
    if (prefix.size() == run.limits.max_switches) return;
    std::map<PrefixEntry, uint32_t> children;
    for (const SwitchPointSpan& span : record->switch_points) {
      for (uint32_t offset = 0; offset < span.step_count; ++offset) {
        for (const ThreadId thread : span.alternatives) {
          children[{span.first_step + offset, thread}] = preemption_count + span.is_preemption;
        }
      }
    }
    prefix.emplace_back();
    for (const auto& [forced, child_preemption_count] : children) {
      if (child_preemption_count > run.limits.bound) continue;
      prefix.back() = forced;
      visit_prefix(prefix, child_preemption_count, is_blocked || record->reached_step_limit);
    }
  }

  void add_to_ranges(const Prefix& prefix, const std::string& state) {
    if (!can_extend_range || ranges.back().state != state ||
        ranges.back().first.size() != prefix.size()) {
      ranges.push_back({.first = prefix, .state = state});
    }
    ranges.back().last = prefix;
    ++ranges.back().prefix_count;
    can_extend_range = true;
  }

  std::string format_ranges() const {
    std::string text;
    for (const Range& range : ranges) {
      text += format_prefix(range.first) + "\t" + format_prefix(range.last) + "\t" +
              std::to_string(range.prefix_count) + "\t" + range.state + "\n";
    }
    return text;
  }

  void add_schedule(const Record& record) {
    can_extend_range = false;
    const std::string text = format_prefix(record.prefix);
    schedules += text + "\t" + std::to_string(record.preemption_count) + "\t" +
                 std::string(get_outcome_name(record.get_outcome())) + "\n";
    ++counts[record.preemption_count];
    for (const auto& [kind, location, message, signature] : record.findings) {
      BugGroup& group = bugs[{kind, location}];
      if (++group.schedule_count > 1 && group.preemption_count <= record.preemption_count) continue;
      group = {kind,
               location,
               group.schedule_count,
               record.prefix,
               record.preemption_count,
               record.fingerprint,
               message,
               text};
    }
  }

  std::optional<uint32_t> get_completed_switches() const {
    if (unexplored.empty() || unexplored_counts_by_length.contains(0)) return std::nullopt;
    return unexplored_counts_by_length.begin()->first - 1;
  }

  // A live result may not yet know of a conflict between ancestor records.
  void check_live_counts(const ProgramResult& actual) const {
    if (actual.divergence_count == divergence_count) {
      EXPECT_EQ(actual.schedule_counts_by_preemptions, counts);
      EXPECT_TRUE(unexplored.empty() || actual.completed_switches <= get_completed_switches());
    }
    EXPECT_GE(actual.schedule_count, uint64_t(std::ranges::count(schedules, '\n')));
  }

  void check_result(const ProgramResult& actual) const {
    EXPECT_EQ(actual.is_complete, unexplored.empty());
    EXPECT_EQ(actual.schedule_counts_by_preemptions, counts);
    EXPECT_EQ(actual.schedule_count, uint64_t(std::ranges::count(schedules, '\n')));
    EXPECT_EQ(actual.unexplored_prefix_count, uint64_t(std::ranges::count(unexplored, '\n')));
    EXPECT_EQ(actual.completed_bound ? int64_t{*actual.completed_bound} : -1, completed_bound);
    EXPECT_EQ(actual.completed_switches, get_completed_switches());
    EXPECT_EQ(actual.next_length_unexplored_count,
              get_completed_switches() ? unexplored_counts_by_length.begin()->second : 0);
    EXPECT_EQ(actual.divergence_count, divergence_count);
    // In a diverged subtree, the statistic also counts first executions.
    if (divergence_count == 0) {
      EXPECT_EQ(actual.statistics.repeated_count, run.repeated_count);
    }
    std::vector<BugGroup> groups;
    for (const auto& [key, group] : bugs) groups.push_back(group);
    EXPECT_EQ(actual.bugs, groups);
  }

  struct Range {
    Prefix first;
    Prefix last;
    uint64_t prefix_count = 0;
    std::string state;
  };

  VerifiedRun& run;
  std::vector<Range> ranges;
  bool can_extend_range = false;
  std::vector<uint64_t> counts;
  std::string schedules;
  std::string unexplored;
  std::map<uint32_t, uint64_t> unexplored_counts_by_length;
  uint64_t divergence_count = 0;
  int64_t completed_bound = run.limits.bound;
  std::map<std::pair<Outcome, std::string>, BugGroup> bugs;
};

enum class ChunkFault { kNone, kOmitted, kConflicting, kDiverged, kBlocked, kStepLimit, kCount };

using PassRange = std::pair<PassId, KeyRange>;

// Returns the sweep, and in most runs a random subset of the deepening passes.
std::vector<PassId> draw_passes(const TreeLimits& limits, std::mt19937& random) {
  const uint32_t sweep_length = limits.max_switches.value_or(kUnlimitedLength);
  const uint32_t end_length = std::min<uint32_t>(random() % 5, sweep_length);
  std::vector<PassId> passes;
  for (uint32_t count = 0; count <= std::min(limits.bound, sweep_length); ++count) {
    passes.push_back({sweep_length, count});
    for (uint32_t length = count; length < end_length; ++length) {
      if (random() % 4 != 0) passes.push_back({length, count});
    }
  }
  return passes;
}

// Cuts each pass at random keys, not all of which name schedules, and adds overlapping ranges.
std::vector<PassRange> draw_ranges(const std::vector<Record>& tree, const TreeLimits& limits,
                                   std::mt19937& random) {
  std::vector<PassRange> ranges;
  for (const PassId pass : draw_passes(limits, random)) {
    std::vector<Prefix> cuts = {{}, get_end_key()};
    for (auto count = random() % 6; count > 0; --count) cuts.push_back(draw_key(tree, random));
    std::sort(cuts.begin(), cuts.end());
    for (size_t index = 1; index < cuts.size(); ++index) {
      ranges.push_back({pass, {cuts[index - 1], cuts[index]}});
    }
    for (auto count = random() % 3; count > 0; --count) {
      const auto [begin, end] = std::minmax({draw_key(tree, random), draw_key(tree, random)});
      ranges.push_back({pass, {begin, end}});
    }
  }
  std::ranges::shuffle(ranges, random);
  return ranges;
}

// Stores `range` with one faulty record. Half of the time that is one of the first, the ancestors.
void put_faulty_range(VerifiedRun& run, const std::vector<Record>& tree, const PassRange& range,
                      ChunkFault fault, std::mt19937& random) {
  std::vector<Record> records = select_chunk_records(
      tree, {"run", 0, range.first.preemption_count, range.first.get_max_switches()}, range.second);
  if (fault == ChunkFault::kOmitted || records.empty()) return;
  const size_t candidate_count = std::min<size_t>(records.size(), random() % 2 == 0 ? 3 : SIZE_MAX);
  Record& record = records[random() % candidate_count];
  if (fault == ChunkFault::kConflicting) ++record.fingerprint;
  if (fault == ChunkFault::kDiverged) record.divergence = Divergence{1, "load", "store"};
  if (fault == ChunkFault::kBlocked) record.blocked_cause = "out of memory";
  run.put_range(records, range.first, range.second);
}

// Returns whether the run is complete.
bool check_random_run(uint32_t seed) {
  std::mt19937 random(seed);
  const auto draw_number = [&](uint32_t limit) { return static_cast<uint32_t>(random() % limit); };
  TreeLimits limits{draw_number(4)};
  if (draw_number(2) == 0) limits.max_switches = draw_number(4);
  std::vector<Record> tree =
      enumerate_synthetic_records({.thread_count = limits.bound < 2 ? 3 : 1 + draw_number(2),
                                   .operation_count = 1,
                                   .seed = seed,
                                   .operation_count_spread = 2,
                                   .bug_period = 7},
                                  limits);
  const auto fault = static_cast<ChunkFault>(seed % static_cast<int>(ChunkFault::kCount));
  if (fault == ChunkFault::kStepLimit) tree[draw_number(tree.size())].reached_step_limit = true;

  // The smallest size starts a segment at every chunk.
  VerifiedRun run(limits, std::vector<uint64_t>{1, 500, kAuditSegmentBytes}[seed / 6 % 3]);
  const std::vector<PassRange> ranges = draw_ranges(tree, limits, random);
  const size_t faulty_index = draw_number(ranges.size());
  for (size_t index = 0; index < ranges.size(); ++index) {
    put_faulty_range(run, tree, ranges[index], index == faulty_index ? fault : ChunkFault::kNone,
                     random);
    if (draw_number(4) == 0) ExpectedResult(run).check_live_counts(run.build_live_result());
  }

  run.is_finished = draw_number(2) == 0;
  if (run.is_finished) run.verifier.mark_finished({0});
  const ExpectedResult expected(run);
  const ProgramResult live = run.build_live_result();
  expected.check_live_counts(live);
  if (live.is_complete || fault == ChunkFault::kNone) expected.check_result(live);
  const RunResult sealed = decode_run_result(encode_run_result(run.seal_result()));
  expected.check_result(sealed.programs[0]);
  EXPECT_EQ(run.read_listing({.chunk_set_id = sealed.chunk_set_ids[0]}), expected.schedules);
  EXPECT_EQ(run.read_listing({ListingKind::kUnexplored}), expected.unexplored);
  EXPECT_EQ(run.read_listing({.kind = ListingKind::kUnexplored, .lists_ranges = true}),
            expected.format_ranges());
  return sealed.programs[0].is_complete;
}

TEST(VerifierTest, EqualsRecursionOverStoredRecordsForRandomChunks) {
  constexpr uint32_t kSeedCount = 1200;
  uint32_t complete_count = 0;
  for (uint32_t seed = 1; seed <= kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    complete_count += check_random_run(seed) ? 1 : 0;
  }
  EXPECT_GT(complete_count, kSeedCount / 5);
  EXPECT_LT(complete_count, kSeedCount * 4 / 5);
}

const std::vector<Record>& get_small_tree() {
  static const auto kTree =
      enumerate_synthetic_records({.thread_count = 2, .operation_count = 1}, {.bound = 3});
  return kTree;
}

TEST(VerifierTest, SealsCompleteRunWithoutReadingChunksOrEmptyPasses) {
  VerifiedRun run({.bound = 100});
  run.cluster.simulation.observe_call = [](const ObservedCall& call) {
    EXPECT_FALSE(call.path.ends_with("GetChunks"));
  };
  for (uint32_t pass = 0; pass <= 3; ++pass) run.put_range(get_small_tree(), pass);
  const ProgramResult result = run.seal_result().programs[0];
  EXPECT_TRUE(result.is_complete);
  EXPECT_EQ(result.schedule_count, 19U);
  EXPECT_TRUE(run.verifier.get_coverage(0, {.preemption_count = 4}).covered.get_gaps().empty());
}

TEST(VerifierTest, CountsDeepeningPassesFromTheirSummaries) {
  VerifiedRun run({.bound = 2});
  run.cluster.simulation.observe_call = [](const ObservedCall& call) {
    EXPECT_FALSE(call.path.ends_with("GetChunks"));
  };
  for (uint32_t length = 1; length <= 2; ++length) {
    for (uint32_t count = 0; count <= length; ++count)
      run.put_range(get_small_tree(), {length, count});
    const ProgramResult live = run.build_live_result();
    const ExpectedResult expected(run);
    EXPECT_EQ(live.completed_switches, length);
    EXPECT_EQ(live.schedule_counts_by_preemptions, expected.counts);
    EXPECT_EQ(live.next_length_unexplored_count,
              expected.unexplored_counts_by_length.at(length + 1));
    EXPECT_EQ(live.unexplored_prefix_count, live.next_length_unexplored_count);
  }
  for (uint32_t count = 0; count <= 2; ++count) run.put_range(get_small_tree(), count);
  ExpectedResult(run).check_result(run.seal_result().programs[0]);
}

TEST(VerifierTest, IgnoresChunksBeyondTheLimits) {
  VerifiedRun run({.bound = 0, .max_switches = 1});
  run.put_range(get_small_tree(), {2, 0});
  run.put_range(get_small_tree(), 1);
  EXPECT_EQ(run.seal_result().programs[0].schedule_count, 0U);
  EXPECT_EQ(run.read_listing({ListingKind::kUnexplored}), "root\tpending\n");
}

TEST(VerifierTest, LiveCountOfDivergedProgramGrowsBetweenAudits) {
  const std::vector<Record> tree =
      enumerate_synthetic_records({.thread_count = 3, .operation_count = 2}, {.bound = 1});
  std::vector<Record> conflicting_tree = tree;
  ++std::ranges::find(conflicting_tree.rbegin(), conflicting_tree.rend(), 0U,
                      &Record::preemption_count)
        ->fingerprint;
  VerifiedRun run({.bound = 1});
  run.put_range(tree, 0);
  run.put_range(conflicting_tree, 0);
  // A slow audit is reused for ten times as long.
  run.start_slow_audit();
  run.cluster.simulation.run_for(30'000);

  constexpr size_t kChunkCount = 20;
  Prefix end_key = get_end_key();
  for (size_t index = kChunkCount; index-- > 0;) {
    const Prefix& begin_key = tree[tree.size() * index / kChunkCount].prefix;
    run.put_range(tree, 1, {begin_key, std::exchange(end_key, begin_key)});
    const ProgramResult live = run.build_live_result();
    EXPECT_EQ(live.divergence_count, 1U);
    EXPECT_EQ(live.schedule_counts_by_preemptions, ExpectedResult(run).counts);
  }
}

TEST(VerifierTest, LiveCountOmitsTheSubtreesOfUnlistedDivergences) {
  const TreeLimits limits{.bound = 1};
  const std::vector<Record> tree =
      enumerate_synthetic_records({.thread_count = 2, .operation_count = 60}, limits);
  const std::vector<Record> short_tree = [&] {
    std::vector<Record> records = tree;
    std::erase_if(records, [](const Record& record) { return record.prefix.size() > 2; });
    return records;
  }();
  std::vector<Record> conflicting_tree = short_tree;
  for (Record& record : conflicting_tree) record.fingerprint += record.preemption_count;
  VerifiedRun run(limits);
  run.put_range(short_tree, PassId{2, 1});
  run.put_range(conflicting_tree, PassId{2, 1});
  // A slow audit is reused for ten times as long.
  run.start_slow_audit();
  run.cluster.simulation.run_for(30'000);
  ASSERT_GT(run.build_live_result().divergence_count, kMaxListedDivergences);
  run.put_range(tree, 1);
  EXPECT_EQ(run.build_live_result().schedule_counts_by_preemptions, ExpectedResult(run).counts);
}

TEST(VerifierTest, LiveCountIncludesTheChunksThatArriveDuringAnAudit) {
  const TreeLimits limits{.bound = 2};
  const std::vector<Record> tree =
      enumerate_synthetic_records({.thread_count = 2, .operation_count = 2}, limits);
  for (uint32_t seed = 1; seed <= 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    std::mt19937 random(seed);
    VerifiedRun run(limits, 500);
    std::vector<Record> conflicting_tree = tree;
    Record* record = nullptr;
    while (record == nullptr || record->prefix.size() != 1)
      record = &conflicting_tree[random() % tree.size()];
    ++record->fingerprint;
    const PassId conflicting_pass{1, record->preemption_count};
    run.put_range(tree, conflicting_pass);
    run.put_range(conflicting_tree, conflicting_pass);
    const std::vector<PassRange> ranges = draw_ranges(tree, limits, random);
    const size_t audit_index = random() % ranges.size();
    const size_t end_index = audit_index + 1 + random() % (ranges.size() - audit_index);
    for (size_t index = 0; index < end_index; ++index) {
      if (index == audit_index) run.start_slow_audit();
      run.put_range(tree, ranges[index].first, ranges[index].second);
      run.cluster.refresh_verifier(run.verifier).get_value();
    }
    run.cluster.simulation.run_for(25'000);
    const ProgramResult live = run.build_live_result();
    EXPECT_EQ(live.divergence_count, 1U);
    EXPECT_EQ(live.schedule_counts_by_preemptions, ExpectedResult(run).counts);
  }
}

TEST(VerifierTest, NoLiveResultWaitsForTheAuditOfASealOrOfADivergence) {
  std::vector<Record> conflicting_tree = get_small_tree();
  ++conflicting_tree.front().fingerprint;
  VerifiedRun run({.bound = 1});
  run.put_range(get_small_tree(), 0);
  run.put_range(conflicting_tree, 0);
  run.build_live_result();
  run.put_range(get_small_tree(), 1);
  run.build_live_result();
  run.put_range(get_small_tree(), PassId{1, 1});
  run.cluster.refresh_verifier(run.verifier).get_value();
  run.cluster.simulation.run_for(60'000);
  run.verifier.prepare_seal([](auto) { ADD_FAILURE() << "the seal has read no chunk"; });
  run.cluster.client_node.max_blocking_delay_us = 1'000'000'000'000;
  run.cluster.simulation.run_for(10);
  run.cluster.client_node.max_blocking_delay_us = 50;
  const int64_t start_time_ms = run.cluster.simulation.get_time_ms();
  EXPECT_EQ(run.build_live_result().divergence_count, 1U);
  EXPECT_LT(run.cluster.simulation.get_time_ms() - start_time_ms, 1'000);
}

TEST(VerifierTest, ALaterAuditReadsOnlyTheSegmentsWithNewChunks) {
  const std::vector<Record> tree =
      enumerate_synthetic_records({.thread_count = 3, .operation_count = 2}, {.bound = 1});
  VerifiedRun run({.bound = 2}, /*segment_bytes=*/1);
  constexpr size_t kChunkCount = 20;
  const auto get_range = [&](size_t index) {
    return KeyRange{tree[tree.size() * index / (kChunkCount + 1)].prefix,
                    tree[tree.size() * (index + 1) / (kChunkCount + 1)].prefix};
  };
  for (size_t index = 0; index + 1 < kChunkCount; ++index) run.put_range(tree, 1, get_range(index));
  size_t read_count = 0;
  run.cluster.simulation.observe_call = [&](const ObservedCall& call) {
    read_count += call.path.ends_with("GetChunks");
  };
  run.seal_result();
  EXPECT_GE(std::exchange(read_count, 0), kChunkCount - 1);
  run.put_range(tree, 1, get_range(kChunkCount - 1));
  ExpectedResult(run).check_result(run.seal_result().programs[0]);
  EXPECT_LE(read_count, 2U);
}

TEST(VerifierTest, RealRecordSupersedesBlockedOne) {
  VerifiedRun run({.bound = 0});
  const KeyRange range{parse_prefix("2:2")};
  run.put_range({{.blocked_cause = "out of memory"}}, 0, range);
  EXPECT_EQ(run.seal_result().programs[0].blocked_groups,
            (std::vector<BlockedGroup>{{"out of memory", 1, {}}}));
  EXPECT_EQ(run.verifier.get_coverage(0, {.preemption_count = 0}).blocked.get_ranges(),
            std::vector{range});
  EXPECT_TRUE(run.verifier.get_coverage(0, {.preemption_count = 0}).covered.empty());

  run.put_range(get_small_tree(), 0);
  EXPECT_TRUE(run.seal_result().programs[0].is_complete);
  EXPECT_TRUE(run.verifier.get_coverage(0, {.preemption_count = 0}).blocked.empty());
}

TEST(VerifierTest, CoveredProgramIsUnfinishedInEveryFieldUntilItsAuditEnds) {
  VerifiedRun run({.bound = 0});
  run.put_range({{.blocked_cause = "out of memory"}}, 0);
  run.put_range(get_small_tree(), 0);
  const ProgramResult live = run.start_slow_audit();
  EXPECT_FALSE(live.is_complete);
  EXPECT_EQ(live.completed_bound, std::nullopt);
  EXPECT_EQ(live.unexplored_prefix_count, 1U);
  run.cluster.simulation.run_for(60'000);
  EXPECT_TRUE(run.build_live_result().is_complete);
}

TEST(VerifierTest, LateConflictChangesNextSealButNotSealedListing) {
  VerifiedRun run({.bound = 0});
  run.put_range(get_small_tree(), 0);
  const RunResult first_seal = run.seal_result();
  run.put_range({{.fingerprint = 1}}, 0);
  const ProgramResult result = run.seal_result().programs[0];
  EXPECT_EQ(result.schedule_count, 0U);
  EXPECT_EQ(result.divergences.at(0).divergence.step, std::nullopt);
  EXPECT_EQ(run.read_listing({.chunk_set_id = first_seal.chunk_set_ids[0]}),
            "root\t0\tpass\n4:2\t0\tpass\n2:2\t0\tpass\n");
}

TEST(VerifierTest, ReportsBlockedAndDivergedSamples) {
  VerifiedRun run({.bound = 0});
  const ChunkScope scope{.run_id = "run", .kind = ChunkKind::kSample};
  const Record blocked{.blocked_cause = "out of memory"};
  const Record diverged{.prefix = parse_prefix("1:1"),
                        .divergence = Divergence{1, "load", "store"}};
  run.cluster.put_chunk(build_chunk({blocked, blocked, diverged}, scope, {{}, make_sample_key(3)}))
      .get_value();
  run.cluster.put_chunk(build_chunk({Record()}, scope, {{}, make_sample_key(1)})).get_value();
  const ProgramResult result = run.seal_result().programs[0];
  EXPECT_EQ(result.sample_count, 1U);
  EXPECT_EQ(result.blocked_groups, (std::vector<BlockedGroup>{{"out of memory", 1}}));
  EXPECT_EQ(result.divergences,
            (std::vector<DivergedPrefix>{{diverged.prefix, *diverged.divergence}}));
}

TEST(VerifierTest, ReportsSampleBugsOnceAndWithoutCoverage) {
  VerifiedRun run({.bound = 0});
  const Record failure{.prefix = parse_prefix("1:1,5:2"),
                       .preemption_count = 2,
                       .findings = {{Outcome::kCrash, "a.c:1"}}};
  for (const uint32_t first_index : {0, 1}) {
    const KeyRange range{make_sample_key(first_index), make_sample_key(first_index + 2)};
    run.cluster
        .put_chunk(
            build_chunk({failure, failure}, {.run_id = "run", .kind = ChunkKind::kSample}, range))
        .get_value();
  }
  const ProgramResult result = run.seal_result().programs[0];
  EXPECT_FALSE(result.is_complete);
  EXPECT_EQ(result.schedule_count, 0U);
  EXPECT_EQ(result.sample_count, 3U);
  EXPECT_EQ(result.bugs.at(0).schedule_count, 3U);
  EXPECT_EQ(result.bugs.at(0).prefix, failure.prefix);
}

}  // namespace
}  // namespace heddle
