#include "search/chunk/chunk_summary.h"

#include "search/chunk/chunk_reader.h"
#include "search/chunk/walk_checker.h"

namespace heddle {
namespace {

class RangeSummarizer {
 public:
  RangeSummarizer(const ChunkHeader& header, const KeyRange& range, RangeSummary& summary)
      : scope_(header.scope),
        range_(range),
        summary_(summary),
        tally_builder_(summary.tally),
        sample_index_(get_sample_index(header.range.begin)) {}

  // Takes every record of the chunk, in order.
  void add_record(const EncodedRecord& record) {
    if (scope_.kind == ChunkKind::kSample) return add_sample(record);
    if (record.prefix >= range_.end) return;
    const bool is_in_range = record.prefix >= range_.begin;
    if (!is_in_range && !is_proper_ancestor(record.prefix, range_.begin)) return;

    const uint64_t hash = record.compute_hash();
    if (is_proper_ancestor(record.prefix, range_.end)) summary_.end_path.push_back(hash);
    const bool is_primary = is_in_range && record.preemption_count == scope_.pass;
    if (is_in_range) {
      (is_primary ? summary_.primary_digest : summary_.ancestor_digest) += hash;
      if (is_primary) summary_.get_length_summary(record.prefix.size()).digest += hash;
    } else {
      summary_.begin_path.push_back(hash);
    }

    if (!record.is_explored()) {
      add_unexplored_record(record.decode_record());
    } else if (is_primary) {
      add_primary_record(record);
    } else {
      tally_builder_.offer_example(record);
    }
  }

 private:
  void add_sample(const EncodedRecord& record) {
    const Prefix key = make_sample_key(sample_index_++);
    if (!range_.contains(key)) return;
    if (record.is_explored()) return tally_builder_.count_record(record);
    const Record failure = record.decode_record();
    if (failure.divergence) {
      summary_.diverged_samples.emplace_back(failure.prefix, *failure.divergence);
    } else {
      summary_.blocked_prefixes.push_back(key);
      summary_.blocked_sample_cause = *failure.blocked_cause;
    }
  }

  void add_unexplored_record(const Record& record) {
    if (record.divergence) summary_.has_divergence = true;
    if (record.blocked_cause) summary_.blocked_prefixes.push_back(record.prefix);
  }

  void add_primary_record(const EncodedRecord& record) {
    tally_builder_.count_record(record);
    summary_.below_step_limit_count += record.has_flag(kStepLimitFlag) ? 0 : 1;
    const ChildCounts children = count_encoded_children(record.spans, record.prefix);
    summary_.get_length_summary(record.prefix.size()) +=
        {.schedule_count = 1, .children = children};
    if (scope_.max_switches && record.prefix.size() >= *scope_.max_switches) return;
    summary_.children += children;
    if (record.has_flag(kStepLimitFlag)) summary_.blocked_children += children;
  }

  const ChunkScope& scope_;
  const KeyRange& range_;
  RangeSummary& summary_;
  TallyBuilder tally_builder_;
  uint64_t sample_index_;
};

}  // namespace

LengthSummary& RangeSummary::get_length_summary(size_t length) {
  if (length >= lengths.size()) lengths.resize(length + 1);
  return lengths[length];
}

LengthSummary RangeSummary::sum_lengths(uint32_t max_length) const {
  LengthSummary sum;
  for (size_t length = 0; length < lengths.size() && length <= max_length; ++length)
    sum += lengths[length];
  return sum;
}

ChunkSummary summarize_chunk(std::string_view chunk_bytes) {
  ChunkReader reader(chunk_bytes);
  const ChunkHeader& header = reader.get_header();
  ChunkSummary summary{header, chunk_bytes.size()};
  RangeSummarizer summarizer(header, header.range, summary.records);
  WalkChecker checker(header);
  const bool is_walk = header.scope.kind == ChunkKind::kCoverage;
  while (reader.read_record()) {
    if (is_walk) checker.check_record(reader.get_record());
    summarizer.add_record(reader.get_record());
  }
  if (is_walk) {
    checker.check_end();
  } else {
    require_valid(header.record_count ==
                      get_sample_index(header.range.end) - get_sample_index(header.range.begin),
                  "a sample chunk's record count does not match its range");
  }
  return summary;
}

RangeSummary summarize_range(std::string_view chunk_bytes, const KeyRange& range) {
  ChunkReader reader(chunk_bytes);
  RangeSummary summary;
  RangeSummarizer summarizer(reader.get_header(), range, summary);
  const bool is_sorted = reader.get_header().scope.kind == ChunkKind::kCoverage;
  while (reader.read_record() && !(is_sorted && reader.get_record().prefix >= range.end)) {
    summarizer.add_record(reader.get_record());
  }
  return summary;
}

}  // namespace heddle
