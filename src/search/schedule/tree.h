// The limits of a schedule tree, and the children of a record.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "search/schedule/record.h"

namespace heddle {

// Selects children by whether their last entry counts as a preemption.
struct ChildFilter {
  bool free_switches = false;
  bool preemptions = false;

  bool empty() const { return !free_switches && !preemptions; }
  bool accepts_span(const SwitchPointSpan& span) const {
    return span.is_preemption ? preemptions : free_switches;
  }
};

// In the methods, `depth` and `preemption_count` are the parent's prefix length and preemptions.
struct TreeLimits {
  uint32_t bound = 2;
  std::optional<uint32_t> max_switches;

  // The children that are within the limits.
  ChildFilter get_child_filter(size_t depth, uint32_t preemption_count) const {
    if (max_switches && depth >= *max_switches) return {};
    return {preemption_count <= bound, preemption_count < bound};
  }

  // The children that the walk of `pass` visits: those that have `pass` preemptions, or fewer and
  // enough forced switches left to reach `pass`. This does not depend on `bound`.
  ChildFilter get_pass_filter(size_t depth, uint32_t preemption_count, uint32_t pass) const {
    const uint64_t switch_limit = max_switches ? *max_switches : UINT64_MAX;
    if (depth >= switch_limit || preemption_count > pass) return {};
    const uint64_t missing_count = pass - preemption_count;
    return {missing_count<switch_limit - depth, missing_count> 0 &&
            missing_count <= switch_limit - depth};
  }

  // As above; empty for a record that diverged, is blocked or reached the step limit.
  ChildFilter get_pass_filter(const Record& parent, uint32_t pass) const {
    if (parent.divergence || parent.blocked_cause || parent.reached_step_limit) return {};
    return get_pass_filter(parent.prefix.size(), parent.preemption_count, pass);
  }

  bool operator==(const TreeLimits&) const = default;
  void visit_fields(auto& visit) { visit(bound, max_switches); }
};

// Checks the spans of one record against the rules of Record::switch_points.
class SpanOrderChecker {
 public:
  explicit SpanOrderChecker(const Prefix& prefix) : prefix_(prefix) {}

  // Returns whether `span` is well-formed and may follow the prefix and the spans added so far.
  bool add_span(const SwitchPointSpan& span);

 private:
  const Prefix& prefix_;
  uint64_t last_position_ = 0;  // Ascends with the step, and descends with the kind.
};

// Enumerates children in key order. The storage of `spans` must outlive the cursor.
class ChildCursor {
 public:
  ChildCursor() = default;
  ChildCursor(std::span<const SwitchPointSpan> spans, ChildFilter filter);

  bool is_valid() const { return !spans_.empty(); }

  // These four require is_valid().
  PrefixEntry get_switch() const { return current_; }
  const SwitchPointSpan& get_span() const { return spans_.back(); }
  bool is_preemption() const { return spans_.back().is_preemption; }
  void advance_cursor();

  // Moves forward to the first child at or after `target`. Returns the number of children skipped.
  uint64_t seek_switch(PrefixEntry target);

 private:
  // Moves to the first child of the last accepted span in spans_.
  void enter_span();
  void leave_span();
  void leave_step();

  std::span<const SwitchPointSpan> spans_;  // The last one contains current_.
  ChildFilter filter_;
  PrefixEntry current_;
};

}  // namespace heddle
