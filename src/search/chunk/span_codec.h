// The encoding of a record's switch points. Each span is relative to the previous one, so the lists
// of neighbouring schedules differ in a few bytes even though their steps and thread sets differ
// throughout. The encoding contains no zero byte. Decoders throw kCorruptData.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "search/schedule/tree.h"

namespace heddle {

struct ChildCounts {
  uint64_t free_switch_count = 0;
  uint64_t preemption_count = 0;

  void operator+=(const ChildCounts& other) {
    free_switch_count += other.free_switch_count;
    preemption_count += other.preemption_count;
  }
  ChildCounts select_children(ChildFilter filter) const {
    return {filter.free_switches ? free_switch_count : 0,
            filter.preemptions ? preemption_count : 0};
  }
  void visit_fields(auto& visit) { visit(free_switch_count, preemption_count); }
};

// Encodes the spans of the record with `prefix` into `buffer`, and returns the part used. Throws
// kInternal if a span is empty, out of order or not after the last prefix entry.
std::string_view encode_spans(std::span<const SwitchPointSpan> spans, const Prefix& prefix,
                              std::string& buffer);

// Replaces `spans` by those that `filter` accepts.
void decode_spans(std::string_view bytes, const Prefix& prefix, ChildFilter filter,
                  std::vector<SwitchPointSpan>& spans);

ChildCounts count_encoded_children(std::string_view bytes, const Prefix& prefix);

}  // namespace heddle
