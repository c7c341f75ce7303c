// Checks each access to the watched pages, and reports data races and uses after free with the
// stacks of both sides. Its findings are the same for any watched set that includes the pages that
// the RaceFilter suspects.
#pragma once

#include <set>
#include <unordered_map>
#include <vector>

#include "runtime/access/access_set.h"
#include "runtime/detect/happens_before.h"
#include "runtime/detect/stack_table.h"

namespace heddle::runtime {

class RaceReporter {
 public:
  // With more distinct findings, suppressions could hide the ones that were dropped.
  static constexpr size_t kMaxFindingCount = 16'384;

  struct Access {
    ThreadId thread;
    uint32_t time;
    FencedWriteId fenced_write;
    AccessKind kind;
    AddressRange range;
  };

  RaceReporter(UndoLog& undo_log, const HappensBefore& happens_before);

  // Later races that start in `range` are not reported.
  void ignore_range(AddressRange range);

  // Ignores the parts of the range that are not watched.
  void add_access(const Access& access, const Context& context);
  void add_use_after_return(const Access& access, const Context& context, ThreadId owner);

  const std::vector<control::RawFinding>& get_findings() const { return findings_; }

 private:
  // An access to some bytes of one aligned 8-byte word. A recorded kAllocate is the free that
  // preceded the allocation.
  struct WordAccess {
    ThreadId thread;
    uint32_t time;
    FencedWriteId fenced_write;
    uint32_t stack_index;
    AccessKind kind;
    uint8_t byte_mask;
    uint64_t access_size;
  };

  struct IgnoredRange {
    AddressRange range;
    const IgnoredRange* next;
  };

  WordAccess make_word_access(const Access& access, const Context& context);
  bool is_new_finding(uint32_t stack_index, uint32_t earlier_stack_index);
  bool is_ignored(uint64_t address) const;
  void check_word(uint64_t word_address, const WordAccess& current);
  void record_allocation(uint64_t word_address, bool keeps_free);
  void record_word(uint64_t word_address, const WordAccess& current);
  control::FindingSite describe_access(const WordAccess& access, uint64_t address) const;
  // Returns whether the first `frame_count` frames outside the runtime are in system libraries.
  bool is_called_by_system_library(uint32_t stack_index, int frame_count) const;

  UndoLog& undo_log_;
  const HappensBefore& happens_before_;
  const IgnoredRange* ignored_ranges_ = nullptr;
  StackTable stacks_;
  std::unordered_map<uint64_t, std::vector<WordAccess>> words_;
  std::set<std::pair<uint32_t, uint32_t>> reported_stack_pairs_;
  std::vector<control::RawFinding> findings_;
};

}  // namespace heddle::runtime
