// The definition of coverage. The auditor receives all stored records of a program in key order,
// and knows nothing of chunks, ranges or passes. Its memory is proportional to the tree's depth
// and to the number of divergences.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "search/schedule/key_range.h"
#include "storage/verifier/audit_result.h"
#include "storage/verifier/record_sink.h"

namespace heddle {

enum class UnexploredState : uint8_t { kPending, kDiverged, kBlocked };

class ListingWriter;

class TreeAuditor final : public RecordSink {
 public:
  // `listing` may be null. The result describes the keys in `range`. Of the lower keys, the auditor
  // must receive exactly the stored proper ancestors of range.begin.
  TreeAuditor(const TreeLimits& limits, ListingWriter* listing, KeyRange range = {});
  TreeAuditor(const TreeAuditor&) = delete;
  TreeAuditor& operator=(const TreeAuditor&) = delete;

  // As RunVerifier::mark_finished. Call it before add_copies.
  void mark_finished() { result_.is_finished = true; }
  void add_copies(std::span<const EncodedRecord* const> copies) override;
  // The result lacks AuditResult::derive_counts.
  AuditResult finish_audit();

 private:
  // An explored record on the current path, and its children that have not been reached yet.
  struct Frame {
    // Most records have no stored child, so their spans are only counted.
    std::string encoded_spans;
    std::vector<SwitchPointSpan> spans;
    ChildCursor cursor;
    uint32_t preemption_count = 0;
    std::optional<std::string> blocked_cause;  // Applies to its unexplored children.
  };

  // Moves the top frame past its children below range_.begin, and starts counting.
  void enter_range();
  void descend_to_record(const EncodedRecord& record);
  void add_explored_record(const EncodedRecord& record, const EncodedRecord* blocked_copy);
  void add_unexplored_record(const EncodedRecord& record, std::optional<Divergence> divergence);
  // Reports the top frame's children before `end` as unexplored.
  void skip_children(PrefixEntry end);
  void pop_frame();
  void count_unexplored(const Prefix& first_prefix, uint32_t preemption_count,
                        uint64_t prefix_count, const std::optional<std::string>& blocked_cause);

  const TreeLimits limits_;
  ListingWriter* const listing_;
  const KeyRange range_;
  bool is_in_range_ = false;
  std::vector<Frame> frames_;  // Those from frame_count_ on only keep their capacity.
  size_t frame_count_ = 0;
  Prefix path_;                  // The prefix of the top frame.
  Prefix excluded_subtree_end_;  // Keys below this are in the subtree of an unexplored record.
  bool has_root_ = false;
  AuditResult result_;
  TallyBuilder tally_builder_{result_.tally};
};

}  // namespace heddle
