// Checks each access to the watched granules, and reports data races and memory errors with the
// stacks of both sides. Its findings are the same for any watched set that includes the granules
// that the RaceFilter suspects.
#pragma once

#include <set>
#include <span>
#include <unordered_map>
#include <vector>

#include "runtime/host/detect/granule_set.h"
#include "runtime/host/detect/happens_before.h"
#include "runtime/host/detect/stack_table.h"

namespace heddle::runtime {

class RaceReporter {
 public:
  // With more distinct findings, suppressions could hide the ones that were dropped.
  static constexpr size_t kMaxFindingCount = 16'384;

  struct Access : WatchedAccess {
    ThreadId thread;
    uint32_t time;
    FencedWriteId fenced_write;
  };

  RaceReporter(UndoLog& undo_log, const HappensBefore& happens_before, const StackTable& stacks);

  // Forgets the accesses and findings that the undo log has rolled back.
  void resume_after_rollback();

  // Later races that start in `range` are not reported.
  void ignore_range(AddressRange range);

  // Ignores the parts of the range that are not watched.
  void add_access(const Access& access, const GranuleSet& watched);
  void add_use_after_return(const Access& access, ThreadId owner);
  // The variables of `owner` in `range` have ended.
  void add_lifetime_end(ThreadId owner, AddressRange range, const GranuleSet& watched);

  const std::vector<runtime_api::RawFinding>& get_findings() const { return findings_; }

 private:
  // An access to some bytes of one aligned 8-byte word.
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

  using StackPairs = std::set<std::pair<uint32_t, uint32_t>>;

  // A word's accesses before a change are the last `access_count` of saved_accesses_.
  struct WordChange {
    std::vector<WordAccess>* accesses;
    int64_t access_count;
  };

  static WordAccess make_word_access(const Access& access);
  std::vector<WordAccess>& modify_word(uint64_t word_address);
  bool is_new_finding(uint32_t stack_index, uint32_t earlier_stack_index);
  bool is_ignored(uint64_t address) const;
  bool is_unordered(const WordAccess& earlier, ThreadId thread) const;
  // Returns whether the first of a word's `accesses` is atomic, and is or precedes an atomic write
  // of the same thread that `thread` has observed, with any memory order.
  bool is_ordered_by_coherence(std::span<const WordAccess> accesses, ThreadId thread) const;
  void report_lifetime_error(const WordAccess& access, uint64_t address, ThreadId owner,
                             const char* relation);
  void report_conflict(const WordAccess& current, const WordAccess& earlier, uint64_t address);
  void check_word(uint64_t word_address, const WordAccess& current);
  void record_allocation(uint64_t word_address, const WordAccess& allocation, bool is_checked);
  void record_word(uint64_t word_address, WordAccess current);
  runtime_api::FindingSite describe_access(const WordAccess& access, uint64_t address) const;
  // Returns whether the first `frame_count` frames outside the runtime are in system libraries.
  bool is_called_by_system_library(uint32_t stack_index, int frame_count) const;

  UndoLog& undo_log_;
  const HappensBefore& happens_before_;
  const IgnoredRange* ignored_ranges_ = nullptr;
  const StackTable& stacks_;
  std::unordered_map<uint64_t, std::vector<WordAccess>> words_;
  StackPairs reported_stack_pairs_;
  std::vector<runtime_api::RawFinding> findings_;
  std::vector<StackPairs::iterator> stack_pairs_of_findings_;

  // The undo log restores the counts, and resume_after_rollback the containers.
  uint64_t finding_count_ = 0;
  uint64_t word_change_count_ = 0;
  std::vector<WordChange> word_changes_;
  std::vector<WordAccess> saved_accesses_;
};

}  // namespace heddle::runtime
