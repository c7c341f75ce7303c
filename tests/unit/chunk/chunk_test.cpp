#include <gtest/gtest.h>

#include <random>

#include "base/error.h"
#include "search/chunk/chunk_builder.h"
#include "search/chunk/chunk_layout.h"
#include "search/chunk/chunk_summary.h"
#include "search/chunk/span_codec.h"
#include "support/chunk_fixtures.h"
#include "support/synthetic_executor.h"

namespace heddle {
namespace {

const ChunkScope kScope{.run_id = "run", .program_index = 3, .pass = 1};

std::vector<Record> make_pass_records(const KeyRange& range = {}) {
  static const auto kTree = enumerate_synthetic_records({.bug_period = 5}, {.bound = 1});
  return select_chunk_records(kTree, kScope, range);
}

Record make_random_root(std::mt19937_64& random) {
  Record record{.fingerprint = random(),
                .reached_step_limit = random() % 2 == 0,
                .fairness_excluded_choice = random() % 2 == 0};
  uint32_t step = 0;
  for (uint64_t count = random() % 20; count > 0; --count) {
    step += random() % 3;
    for (const ChoiceKind kind : {ChoiceKind::kEqualReading, ChoiceKind::kShortTransfer,
                                  ChoiceKind::kOtherReuse, ChoiceKind::kStall}) {
      const ThreadSet indexes{{1 + random() % 7, 0, 0, random() % 2 << 63}};
      if (random() % 2 == 0) record.switch_points.push_back({step, 1, indexes, true, kind});
    }
    SwitchPointSpan& span = record.switch_points.emplace_back();
    span.first_step = step + (random() % 2 == 0 ? 0 : random() % 100'000);
    span.step_count = 1 + random() % 300;
    span.is_preemption = random() % 2 == 0;
    if (random() % 3 == 0) span.alternatives = {{random(), ~0ULL, 0x5555555555555555, random()}};
    span.alternatives.insert(random() % ThreadSet::kEnd);
    step = span.first_step + span.step_count;
  }
  if (random() % 2 == 0) record.findings = {{Outcome::kHang, "a.c:1", std::string("\0\xff", 2)}};
  if (random() % 2 == 0) record.matched_suppressions = {"race:push"};
  if (random() % 2 == 0) record.restricted_loops = {"queue.h:7", "ring.h:21"};
  if (random() % 4 == 0) record.absent_paths = {"/proc/stat", "/sys/block"};
  record.has_read_cpu_count = random() % 4 == 0;
  record.has_batched_atomics = random() % 5 == 0;
  record.restriction_mask = random() % 5 == 0 ? random() % 16 : 0;
  record.reached_loop_limit = random() % 2 == 0;
  record.queried_name_mask = random() % 4 == 0 ? random() : 0;
  return record;
}

TEST(ChunkTest, DecodesRandomRecordsUnchanged) {
  std::mt19937_64 random(1);
  for (int iteration = 0; iteration < 500; ++iteration) {
    const std::vector<Record> records = {
        make_random_root(random),
        {.prefix = {{9, 200}}, .preemption_count = 1, .divergence = Divergence{9, "load", "store"}},
        {.prefix = parse_prefix("9:stale1"),
         .switch_points = {{9, 1, {{1}}, true, ChoiceKind::kOtherReuse}, {10, 2, {{2}}}}},
        {.prefix = {{2, 1}}, .blocked_cause = ""}};
    ASSERT_EQ(decode_chunk_records(build_chunk(records, kScope)), records);
  }
}

TEST(ChunkTest, RepeatsAncestorsAfterEveryCut) {
  const std::vector<Record> records = make_pass_records();
  ChunkBuilder builder(kScope, {});
  uint64_t primary_count = 0;
  for (size_t index = 0; index < records.size(); ++index) {
    builder.add_record(records[index], "output");
    const Prefix next_key = index + 1 < records.size() ? records[index + 1].prefix : get_end_key();
    const std::string bytes =
        builder.finish_chunk(index % 2 == 0 ? next_key : get_successor_key(records[index].prefix));
    const ChunkSummary summary = summarize_chunk(bytes);
    ASSERT_EQ(summary.header.scope, kScope);
    ASSERT_EQ(decode_chunk_records(bytes), make_pass_records(summary.header.range));
    primary_count += summary.records.tally.schedule_count;
  }
  EXPECT_EQ(primary_count, 213U);
}

TEST(ChunkTest, RefusesAnyOmittedDuplicatedOrMiscountedRecord) {
  const std::vector<Record> tree = make_pass_records();
  const KeyRange range{tree[50].prefix, tree[90].prefix};
  const std::vector<Record> records = make_pass_records(range);
  ASSERT_NO_THROW(summarize_chunk(build_chunk(records, kScope, range)));
  for (size_t index = 0; index < records.size(); ++index) {
    std::vector<std::vector<Record>> variants(3, records);
    variants[0].erase(variants[0].begin() + index);
    variants[1].insert(variants[1].begin() + index, records[index]);
    variants[2][index].preemption_count ^= 1;
    for (const auto& variant : variants) {
      EXPECT_THROW(summarize_chunk(build_chunk(variant, kScope, range)), Error) << index;
    }
  }
  for (const KeyRange& claim :
       {KeyRange{tree[20].prefix, range.end}, KeyRange{range.begin, get_successor_key(range.end)},
        KeyRange{range.begin, tree[89].prefix}}) {
    EXPECT_THROW(summarize_chunk(build_chunk(records, kScope, claim)), Error);
  }
}

TEST(ChunkTest, DetectsEveryTruncationAndFlippedByte) {
  const std::string bytes = build_chunk(make_pass_records(), kScope);
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    std::string damaged = bytes;
    damaged[offset] ^= 4;
    EXPECT_THROW(read_chunk_header(damaged), Error) << offset;
    EXPECT_THROW(read_chunk_header(bytes.substr(0, offset)), Error) << offset;
  }
}

TEST(ChunkTest, DecodesEveryIntervalOfDeviations) {
  std::string buffer;
  std::vector<SwitchPointSpan> decoded;
  for (ThreadId begin = 0; begin < ThreadSet::kEnd; ++begin) {
    std::vector<SwitchPointSpan> spans{{3, 1, {}, true, ChoiceKind::kStaleRead},
                                       {4, 1, {}, true, ChoiceKind::kStaleRead}};
    for (ThreadId index = begin; index < ThreadSet::kEnd; ++index) {
      for (SwitchPointSpan& span : spans) span.alternatives.insert(index);
      const std::string_view bytes = encode_spans(spans, {}, buffer);
      decode_spans(bytes, {}, {true, true}, decoded);
      ASSERT_EQ(decoded, spans);
      ASSERT_EQ(count_encoded_children(bytes, {}).preemption_count, 2 * (index + 1 - begin));
    }
  }
  // A span of stale reads with 257 indexes.
  EXPECT_THROW(count_encoded_children("\x03\x82\x02", {}), Error);
}

TEST(ChunkTest, LimitsTheDecompressedSize) {
  ChunkHeader header;
  ChunkColumns columns{.spans = std::string(kMaxDecompressedChunkBytes + 1, 'x')};
  EXPECT_THROW(unpack_chunk(pack_chunk(header, columns), header, columns), Error);
}

TEST(ChunkTest, StoresFortyThreadRecordsWithinTheBudget) {
  const ChunkScope scope{.run_id = "run", .pass = 1, .max_switches = 1};
  const std::vector<Record> tree =
      enumerate_synthetic_records({.thread_count = 40, .operation_count = 8}, {1, 1});
  const KeyRange range{tree[5000].prefix, tree[5300].prefix};
  const std::vector<Record> records = select_chunk_records(tree, scope, range);
  EXPECT_LE(build_chunk(records, scope, range).size(), 24 * records.size());
}

}  // namespace
}  // namespace heddle
