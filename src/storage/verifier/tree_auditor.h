// The definition of coverage. The auditor receives all stored records of a program in key order,
// and knows nothing of chunks, ranges or passes. Its memory is proportional to the tree's depth
// and to the number of divergences.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "search/chunk/tally.h"
#include "search/schedule/tree.h"
#include "storage/verifier/program_result.h"

namespace heddle {

enum class UnexploredState : uint8_t { kPending, kDiverged, kBlocked };

class ListingWriter;

struct AuditResult {
  ProgramResult counts;  // Without the fields that ProgramCoverage::make_result sets.
  Tally tally;
  std::vector<Prefix> diverged_prefixes;  // All of them; `counts` lists only the first.
};

class TreeAuditor {
 public:
  // `listing` may be null.
  TreeAuditor(const TreeLimits& limits, ListingWriter* listing);
  TreeAuditor(const TreeAuditor&) = delete;
  TreeAuditor& operator=(const TreeAuditor&) = delete;

  // As RunVerifier::mark_finished. Call it before add_copies.
  void mark_finished() { is_finished_ = true; }
  // Takes all stored records of the next prefix.
  void add_copies(std::span<const EncodedRecord* const> copies);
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

  void descend_to_record(const EncodedRecord& record);
  void add_explored_record(const EncodedRecord& record, const EncodedRecord* blocked_copy);
  void add_unexplored_record(const EncodedRecord& record, std::optional<Divergence> divergence);
  // Reports the top frame's children before `end` as unexplored.
  void skip_children(PrefixEntry end);
  void pop_frame();
  void count_unexplored(size_t length, uint32_t preemption_count, uint64_t prefix_count);
  void count_unexplored(const Prefix& first_prefix, uint32_t preemption_count,
                        uint64_t prefix_count, const std::optional<std::string>& blocked_cause);

  const TreeLimits limits_;
  ListingWriter* const listing_;
  std::vector<Frame> frames_;  // Those from frame_count_ on only keep their capacity.
  size_t frame_count_ = 0;
  Prefix path_;                  // The prefix of the top frame.
  Prefix excluded_subtree_end_;  // Keys below this are in the subtree of an unexplored record.
  bool has_root_ = false;
  bool is_finished_ = false;
  uint32_t lowest_unexplored_preemption_count_ = UINT32_MAX;
  size_t lowest_unexplored_length_ = SIZE_MAX;
  uint64_t shortest_unexplored_count_ = 0;
  std::map<std::string, BlockedGroup> blocked_groups_;
  AuditResult result_;
  TallyBuilder tally_builder_{result_.tally};
};

}  // namespace heddle
