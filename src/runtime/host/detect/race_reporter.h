// Checks each access to the watched granules, and reports data races and memory errors with the
// stacks of both sides. Its findings are the same for any watched set that includes the granules
// that the RaceFilter suspects.
#pragma once

#include <tsl/robin_set.h>

#include <span>
#include <vector>

#include "runtime/host/detect/granule_set.h"
#include "runtime/host/detect/happens_before.h"
#include "runtime/host/detect/stack_table.h"
#include "runtime/host/support/process_table.h"
#include "runtime/host/support/stable_map.h"

namespace heddle::runtime {

inline bool is_atomic_access(AccessKind kind) {
  return kind == AccessKind::kAtomicRead || kind == AccessKind::kAtomicWrite;
}

inline std::string format_byte_count(uint64_t count) {
  return std::to_string(count) + (count == 1 ? " byte" : " bytes");
}

class RaceReporter {
 public:
  // With more distinct findings, suppressions could hide the ones that were dropped.
  static constexpr size_t kMaxFindingCount = 16'384;

  struct Access : WatchedAccess {
    ThreadId thread;
    uint32_t time;
    FencedWriteId fenced_write;
    bool ignores_races = false;  // Only an access to invalid memory is a finding.
  };

  RaceReporter(UndoLog& undo_log, const HappensBefore& happens_before, const StackTable& stacks,
               const ProcessTable& processes);

  // Forgets the findings that the undo log has rolled back.
  void resume_after_rollback();

  // Later races that start in `range` are not reported.
  void ignore_range(AddressRange range);

  // Ignores the parts of the range that are not watched.
  void add_access(const Access& access, const GranuleSet& watched);
  void add_use_after_return(const Access& access, ThreadId owner);
  // The access is to the heap or a mapping of another process.
  void add_foreign_access(const Access& access, bool is_mapping);
  // `address` is in the red zone of a local array.
  void add_frame_overflow(const Access& access, uint64_t address);
  void add_invalid_index(ThreadId thread, int64_t index, uint64_t length, uint32_t stack_index);
  // Adds at most one finding per `kind` and stack. That stack becomes the one of `site`.
  void add_single_finding(Outcome kind, std::string message, uint32_t stack_index,
                          runtime_api::FindingSite site);
  // Gives the new process `child` the selected one's frees and red zones in `page`.
  void copy_invalidations(uint64_t page, ProcessId child);
  // The variables of `owner` in `range` have ended.
  void add_lifetime_end(ThreadId owner, AddressRange range, const GranuleSet& watched);

  const std::vector<runtime_api::RawFinding>& get_findings() const { return findings_; }

 private:
  // An access to some bytes of one aligned 8-byte word.
  struct WordAccess {
    uint32_t time;
    FencedWriteId fenced_write;
    uint32_t stack_index;
    uint16_t thread;
    AccessKind kind;
    uint8_t byte_mask;
    uint64_t access_size : 56;
    // The bytes of `byte_mask` for which a later access with another stack stands. They are kept
    // only with race rules, which may suppress the findings of that access but not of this one.
    uint64_t replaced_mask : 8;

    uint8_t select_bytes(bool is_replaced) const {
      return byte_mask & (is_replaced ? replaced_mask : ~replaced_mask);
    }
  };

  struct IgnoredRange {
    AddressRange range;
    const IgnoredRange* next;
  };

  // The accesses to one word that can still be part of a finding, oldest first, in the arena of the
  // undo log.
  struct WordHistory {
    WordAccess* elements;
    uint32_t size;
    uint32_t capacity;

    std::span<const WordAccess> get_accesses() const { return {elements, size}; }
  };

  static constexpr uint64_t kWordsPerBlock = 32;
  using HistoryBlock = std::array<WordHistory, kWordsPerBlock>;

  static WordAccess make_word_access(const Access& access);
  WordHistory& get_history(uint64_t word_address);
  // Passes each access that shares a byte with `byte_mask` to `update`, and removes those that then
  // have no byte. Afterwards `history` may be modified, and has the capacity for another access.
  void update_accesses(WordHistory& history, uint8_t byte_mask, auto update);
  bool is_new_key(uint64_t key);
  bool is_new_finding(uint32_t stack_index, uint32_t earlier_stack_index);
  bool is_new_conflict(const WordAccess& current, const WordAccess& earlier, uint64_t address);
  bool is_plain_step(uint32_t stack_index) const;
  // Returns the innermost frame outside the runtime, or 0.
  uint64_t find_access_instruction(uint32_t stack_index) const;
  bool is_ignored(uint64_t address) const;
  bool is_unordered(const WordAccess& earlier, ThreadId thread) const;
  // Returns whether the first of a word's `accesses` is atomic, and is or precedes an atomic write
  // of the same thread that `thread` has observed, with any memory order.
  bool is_ordered_by_coherence(std::span<const WordAccess> accesses, ThreadId thread) const;
  void report_lifetime_error(const WordAccess& access, uint64_t address, ThreadId owner,
                             const char* relation);
  void report_conflict(const WordAccess& current, const WordAccess& earlier, uint64_t address);
  void check_validity(uint64_t word_address, const WordHistory& history, const WordAccess& current);
  void check_word(uint64_t word_address, const WordHistory& history, const WordAccess& current);
  void record_allocation(WordHistory& history, const WordAccess& allocation, bool is_checked);
  void record_word(WordHistory& history, const WordAccess& current);
  runtime_api::FindingSite describe_access(const WordAccess& access, uint64_t address) const;
  // Returns whether the first `frame_count` frames outside the runtime are in system libraries.
  bool is_called_by_system_library(uint32_t stack_index, int frame_count) const;

  UndoLog& undo_log_;
  const HappensBefore& happens_before_;
  const IgnoredRange* ignored_ranges_ = nullptr;
  const StackTable& stacks_;
  const ProcessTable& processes_;
  StableMap<HistoryBlock> blocks_by_number_;
  std::vector<runtime_api::RawFinding> findings_;
  // A key has the groups of a finding's two stacks.
  std::vector<uint64_t> keys_of_findings_;
  tsl::robin_set<uint64_t, AddressHash> reported_keys_;
  // The undo log restores this, and resume_after_rollback the three containers above.
  uint64_t finding_count_ = 0;
};

}  // namespace heddle::runtime
