#include "storage/verifier/tree_auditor.h"

#include <fmt/core.h>

#include "search/chunk/chunk.h"
#include "search/chunk/span_codec.h"
#include "search/schedule/binary_codec.h"
#include "search/schedule/outcome.h"
#include "storage/verifier/listing_writer.h"

namespace heddle {
namespace {

constexpr PrefixEntry kAfterAllSwitches{0, Choice::get_end()};
constexpr const char* kStepLimitCause = "the parent schedule reached the step limit";

std::string describe_record(const EncodedRecord& record) {
  return fmt::format("outcome {}, fingerprint {:016x}, record hash {:016x}",
                     get_outcome_name(record.get_outcome()), record.fingerprint,
                     record.compute_hash());
}

std::pair<PassId, RecordConflict> make_conflict(const EncodedRecord& left,
                                                const EncodedRecord& right) {
  const ChunkScope& scope = left.header->scope;
  return {
      make_pass_id(scope.max_switches, scope.pass),
      {{left.prefix},
       {left.header->statistics.timing.worker_name, right.header->statistics.timing.worker_name}}};
}

// One copy of each kind, among the copies of one prefix.
struct ClassifiedCopies {
  const EncodedRecord* explored = nullptr;
  const EncodedRecord* conflicting = nullptr;  // Explored, and different from `explored`.
  const EncodedRecord* diverged = nullptr;
  const EncodedRecord* blocked = nullptr;
};

ClassifiedCopies classify_copies(std::span<const EncodedRecord* const> copies) {
  ClassifiedCopies classified;
  for (const EncodedRecord* copy : copies) {
    if (copy->has_flag(kDivergedFlag)) {
      classified.diverged = copy;
    } else if (copy->has_flag(kBlockedFlag)) {
      classified.blocked = copy;
    } else if (classified.explored == nullptr) {
      classified.explored = copy;
    } else if (!copy->has_same_result(*classified.explored)) {
      classified.conflicting = copy;
    }
  }
  return classified;
}

// The children of `parent` below the returned entry are those whose keys are below `key`. Requires
// that `parent` is a proper ancestor of `key`.
PrefixEntry get_child_limit(const Prefix& parent, const Prefix& key) {
  const PrefixEntry entry = key[parent.size()];
  return key.size() == parent.size() + 1 ? entry : get_subtree_end_key({entry}).front();
}

// Returns the last child below `end` in the span of `cursor`, whose own child is below `end`.
PrefixEntry find_last_child(ChildCursor cursor, PrefixEntry end) {
  const SwitchPointSpan* span = &cursor.get_span();
  cursor.seek_switch({std::max(span->first_step, end.step + 1), span->get_first_choice()});
  PrefixEntry last = cursor.get_switch();
  for (; cursor.is_valid() && &cursor.get_span() == span && cursor.get_switch() < end;
       cursor.advance_cursor()) {
    last = cursor.get_switch();
  }
  return last;
}

}  // namespace

TreeAuditor::TreeAuditor(const TreeLimits& limits, ListingWriter* listing, KeyRange range)
    : limits_(limits), listing_(listing), range_(std::move(range)) {
  result_.counts.schedule_counts_by_preemptions.resize(size_t{limits.bound} + 1);
}

void TreeAuditor::add_copies(std::span<const EncodedRecord* const> copies) {
  if (!is_in_range_ && copies.front()->prefix >= range_.begin) enter_range();
  if (copies.front()->prefix < excluded_subtree_end_) return;
  excluded_subtree_end_.clear();
  descend_to_record(*copies.front());
  const auto [explored, conflicting, diverged, blocked] = classify_copies(copies);
  if (diverged != nullptr) {
    add_unexplored_record(*diverged, diverged->decode_record().divergence);
  } else if (conflicting != nullptr) {
    if (is_in_range_ && !result_.first_conflict) {
      result_.first_conflict = make_conflict(*explored, *conflicting);
    }
    add_unexplored_record(
        *explored, Divergence{{}, describe_record(*explored), describe_record(*conflicting)});
  } else if (explored == nullptr) {
    add_unexplored_record(*blocked, std::nullopt);
  } else {
    add_explored_record(*explored, blocked);
    for (const EncodedRecord* copy : copies) {
      if (is_in_range_ && !copy->output.empty() && copy->is_explored()) {
        tally_builder_.offer_example(*copy);
      }
    }
  }
}

void TreeAuditor::enter_range() {
  if (frame_count_ > 0) skip_children(get_child_limit(path_, range_.begin));
  is_in_range_ = true;
}

// Makes the record's parent the top frame, and moves the parent's cursor past the record.
void TreeAuditor::descend_to_record(const EncodedRecord& record) {
  if (record.prefix.empty()) {
    has_root_ = true;
    return;
  }
  while (frame_count_ > record.prefix.size()) pop_frame();
  require_valid(frame_count_ == record.prefix.size() && is_proper_ancestor(path_, record.prefix),
                "a stored record has no stored parent");
  skip_children(record.prefix.back());
  Frame& parent = frames_[frame_count_ - 1];
  require_valid(parent.cursor.is_valid() && parent.cursor.get_switch() == record.prefix.back() &&
                    record.preemption_count ==
                        parent.preemption_count + (parent.cursor.is_preemption() ? 1 : 0),
                "a stored record is not a child of its parent");
  parent.cursor.advance_cursor();
}

void TreeAuditor::add_explored_record(const EncodedRecord& record,
                                      const EncodedRecord* blocked_copy) {
  if (is_in_range_) {
    ++result_.counts.schedule_count;
    ++result_.counts.schedule_counts_by_preemptions.at(record.preemption_count);
    tally_builder_.count_record(record);
    if (listing_ != nullptr) listing_->write_schedule(record);
  }
  result_.has_blocked_ancestor |= blocked_copy != nullptr;

  if (frame_count_ == frames_.size()) frames_.emplace_back();
  const size_t depth = frame_count_++;
  Frame& frame = frames_[depth];
  if (depth > 0) path_.push_back(record.prefix.back());
  frame.encoded_spans =
      limits_.get_child_filter(depth, record.preemption_count).empty() ? "" : record.spans;
  frame.cursor = {};
  frame.preemption_count = record.preemption_count;
  if (record.has_flag(kStepLimitFlag)) {
    frame.blocked_cause = kStepLimitCause;
  } else if (blocked_copy != nullptr && result_.is_finished) {
    // The workers could not replay this ancestor, so they could not reach the descendants.
    frame.blocked_cause = blocked_copy->decode_record().blocked_cause;
  } else if (depth > 0) {
    frame.blocked_cause = frames_[depth - 1].blocked_cause;
  }
}

void TreeAuditor::add_unexplored_record(const EncodedRecord& record,
                                        std::optional<Divergence> divergence) {
  excluded_subtree_end_ = get_subtree_end_key(record.prefix);
  if (!is_in_range_) return;
  count_unexplored(record.prefix, record.preemption_count, 1, record.decode_record().blocked_cause);
  if (listing_ != nullptr && listing_->lists_unexplored()) {
    listing_->write_unexplored(record.prefix,
                               divergence ? UnexploredState::kDiverged : UnexploredState::kBlocked);
  }
  if (!divergence) return;
  result_.diverged_prefixes.push_back(record.prefix);
  if (++result_.counts.divergence_count <= kMaxListedDivergences) {
    result_.counts.divergences.push_back({record.prefix, std::move(*divergence)});
  }
}

void TreeAuditor::skip_children(PrefixEntry end) {
  Frame& frame = frames_[frame_count_ - 1];
  ChildCursor& cursor = frame.cursor;
  if (!frame.encoded_spans.empty()) {
    const ChildFilter filter = limits_.get_child_filter(path_.size(), frame.preemption_count);
    decode_spans(frame.encoded_spans, path_, filter, frame.spans);
    frame.encoded_spans.clear();
    cursor = ChildCursor(frame.spans, filter);
  }
  if (!is_in_range_) {
    cursor.seek_switch(end);
    return;
  }
  const UnexploredState state =
      frame.blocked_cause ? UnexploredState::kBlocked : UnexploredState::kPending;
  const PrefixEntry first_child = cursor.get_switch();
  ChildCursor last_span_cursor;
  uint64_t total_count = 0;
  while (cursor.is_valid() && cursor.get_switch() < end) {
    path_.push_back(cursor.get_switch());
    const uint32_t preemption_count = frame.preemption_count + (cursor.is_preemption() ? 1 : 0);
    uint64_t prefix_count = 1;
    if (listing_ != nullptr && listing_->lists_unexplored() && !listing_->lists_ranges()) {
      listing_->write_unexplored(path_, state);
      cursor.advance_cursor();
    } else {
      last_span_cursor = cursor;
      const PrefixEntry span_end = cursor.get_span().get_step_end(cursor.get_span().first_step);
      prefix_count = cursor.seek_switch(std::min(end, span_end));
    }
    count_unexplored(path_, preemption_count, prefix_count, frame.blocked_cause);
    total_count += prefix_count;
    path_.pop_back();
  }
  if (total_count > 0 && listing_ != nullptr && listing_->lists_ranges()) {
    listing_->add_sibling_range(
        {path_, first_child, find_last_child(last_span_cursor, end), total_count, state});
  }
}

void TreeAuditor::pop_frame() {
  const Frame& frame = frames_[frame_count_ - 1];
  if (frame.encoded_spans.empty() || frame.blocked_cause ||
      (listing_ != nullptr && listing_->lists_unexplored())) {
    skip_children(kAfterAllSwitches);
  } else {
    const ChildCounts children =
        count_encoded_children(frame.encoded_spans, path_)
            .select_children(limits_.get_child_filter(path_.size(), frame.preemption_count));
    result_.add_unexplored_prefixes(path_.size() + 1, frame.preemption_count,
                                    children.free_switch_count);
    result_.add_unexplored_prefixes(path_.size() + 1, frame.preemption_count + 1,
                                    children.preemption_count);
  }
  if (--frame_count_ > 0) path_.pop_back();
}

void TreeAuditor::count_unexplored(const Prefix& first_prefix, uint32_t preemption_count,
                                   uint64_t prefix_count,
                                   const std::optional<std::string>& blocked_cause) {
  result_.add_unexplored_prefixes(first_prefix.size(), preemption_count, prefix_count);
  if (!blocked_cause) return;
  BlockedGroup& group = result_.blocked_groups[*blocked_cause];
  if (group.prefix_count == 0) group = {*blocked_cause, 0, first_prefix};
  group.prefix_count += prefix_count;
}

AuditResult TreeAuditor::finish_audit() {
  if (!is_in_range_) enter_range();
  while (frame_count_ > 0 && !is_proper_ancestor(path_, range_.end)) pop_frame();
  if (frame_count_ > 0) skip_children(get_child_limit(path_, range_.end));
  if (!has_root_ && range_.begin.empty()) {
    count_unexplored({}, 0, 1, std::nullopt);
    if (listing_ != nullptr && listing_->lists_unexplored()) {
      listing_->write_unexplored({}, UnexploredState::kPending);
    }
  }
  return std::move(result_);
}

}  // namespace heddle
