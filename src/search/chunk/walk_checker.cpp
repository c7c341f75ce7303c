#include "search/chunk/walk_checker.h"

#include <fmt/core.h>

#include "base/error.h"
#include "search/chunk/span_codec.h"

namespace heddle {

WalkChecker::WalkChecker(const ChunkHeader& header)
    : header_(header), limits_{header.scope.pass, header.scope.max_switches} {}

void WalkChecker::check_record(const EncodedRecord& record) {
  if (expected_prefix_ >= header_.range.end) {
    throw Error(ErrorCode::kCorruptData,
                fmt::format("a chunk of pass {} has the record of {} after the end of its range",
                            header_.scope.pass, format_prefix(record.prefix)));
  }
  if (record.prefix != expected_prefix_ || record.preemption_count != expected_preemption_count_) {
    throw Error(
        ErrorCode::kCorruptData,
        fmt::format("a chunk of pass {} has the record of {} with {} preemptions; expected "
                    "{} with {}",
                    header_.scope.pass, format_prefix(record.prefix), record.preemption_count,
                    format_prefix(expected_prefix_), expected_preemption_count_));
  }
  const size_t depth = record.prefix.size();
  if (depth == frames_.size()) frames_.emplace_back();
  Frame& frame = frames_[depth];
  const ChildFilter filter =
      record.has_runnable_children()
          ? limits_.get_pass_filter(depth, record.preemption_count, header_.scope.pass)
          : ChildFilter{};
  // A reader may expand any switch points, so they must be well-formed. A record at max_switches is
  // primary unless the seek passes it, and the summary decodes those.
  if (filter.empty() && (is_seeking_ || depth < limits_.max_switches.value_or(UINT32_MAX))) {
    count_encoded_children(record.spans, record.prefix);
  }
  decode_spans(record.spans, record.prefix, filter, frame.spans);
  frame.cursor = ChildCursor(frame.spans, filter);
  frame.preemption_count = record.preemption_count;
  is_seeking_ = is_seeking_ && is_proper_ancestor(record.prefix, header_.range.begin);
  if (is_seeking_) frame.cursor.seek_switch(header_.range.begin[depth]);
  advance_walk();
}

void WalkChecker::advance_walk() {
  while (!frames_[expected_prefix_.size()].cursor.is_valid()) {
    if (expected_prefix_.empty()) {
      expected_prefix_ = get_end_key();
      return;
    }
    expected_prefix_.pop_back();
  }
  Frame& parent = frames_[expected_prefix_.size()];
  expected_prefix_.push_back(parent.cursor.get_switch());
  expected_preemption_count_ = parent.preemption_count + (parent.cursor.is_preemption() ? 1 : 0);
  parent.cursor.advance_cursor();
}

void WalkChecker::check_end() const {
  if (header_.range.empty() || expected_prefix_ >= header_.range.end) return;
  throw Error(ErrorCode::kCorruptData,
              fmt::format("a chunk of pass {} omits the record of {}", header_.scope.pass,
                          format_prefix(expected_prefix_)));
}

}  // namespace heddle
