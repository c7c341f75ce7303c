// The current values of a few words of guest memory during a prediction: those that
// Machine::probe_word reads, and those that select among responses.
//
// Equivalent schedules probe the same words, but at different points. So the value is tracked: it
// is that of real memory at the start of the prediction, overwritten by the host's writes and by
// those that the segments made in an earlier schedule. A Witness confirms the latter.
#pragma once

#include <tsl/robin_map.h>

#include <map>

#include "runtime/host/machine/memo/segment_entry.h"
#include "runtime/host/support/arena.h"
#include "runtime/host/support/undo_list.h"

namespace heddle::runtime {

// An aligned 8-byte word.
struct TrackedWord {
  enum Readability : uint64_t { kAsInRealMemory, kReadable, kUnreadable };

  uint64_t address;
  uint64_t is_probed;  // By the current schedule.
  struct Overlay {
    uint64_t bit_mask;  // The bits of `value` that are known.
    uint64_t value;
    Readability readability;
    uint64_t write_hash_sum;  // Of the applied TrackedWrites.
  } overlay;
};

// What one segment does to one word. If `bit_mask` is 0, `value` is the word's new Readability.
struct TrackedWrite {
  TrackedWord* word;
  uint64_t bit_mask;
  uint64_t value;
  uint64_t hash;  // Of the three members above.
  const TrackedWrite* next;

  uint64_t hash_in_call(uint64_t call_key) const { return combine_hashes(hash, call_key); }
};

class TrackedWords {
 public:
  TrackedWords(Machine& real_machine, UndoLog& undo_log, Arena& arena)
      : real_machine_(real_machine), undo_log_(undo_log), arena_(arena) {}

  // These two return the word that contains `address`. The first returns null for an unknown one.
  TrackedWord* find_word(uint64_t address) {
    address -= address % kWordSize;
    if (last_word_ != nullptr && last_word_->address == address) return last_word_;
    const auto entry = words_.find(address);
    return entry != words_.end() ? last_word_ = entry->second : nullptr;
  }
  TrackedWord& track_word(uint64_t address);
  uint32_t get_word_count() const { return words_.size(); }

  void mark_probed(TrackedWord& word) {
    if (word.is_probed != 0) return;
    undo_log_.modify(word.is_probed) = 1;
    probed_words_.push_front(undo_log_, &word);
  }
  const UndoList<TrackedWord*>& get_probed_words() const { return probed_words_; }

  // These three are for a prediction. The first returns nothing if a selected bit is unknown.
  std::optional<uint64_t> predict_value(TrackedWord& word, uint64_t bit_mask);
  void apply_host_write(const WordWrite& write);
  void apply_segment_writes(const TrackedWrite* writes, uint64_t call_key);

  // Returns a segment's writes to all tracked words. `writes` has those to the first
  // `listed_word_count` words.
  const TrackedWrite* list_writes(const MemoryImage& outputs, const ProtectionChange& change,
                                  const TrackedWrite* writes, uint32_t listed_word_count);

  // Requires position 0 of the undo log.
  void clear();

  static constexpr uint64_t kWordSize = sizeof(uint64_t);

 private:
  void overwrite_bits(TrackedWord& word, uint64_t bit_mask, uint64_t value);
  void for_each_word(AddressRange range, auto visit) const;
  const TrackedWrite* store_write(TrackedWrite write);

  Machine& real_machine_;
  UndoLog& undo_log_;
  Arena& arena_;
  tsl::robin_map<uint64_t, TrackedWord*, AddressHash> words_;
  std::vector<TrackedWord*> words_by_age_;  // The oldest first.
  std::map<uint64_t, TrackedWord*> sorted_words_;
  tsl::robin_map<uint64_t, uint64_t, AddressHash> lines_by_page_;
  tsl::robin_map<uint64_t, const TrackedWrite*> writes_;
  TrackedWord* last_word_ = nullptr;
  UndoList<TrackedWord*> probed_words_;
};

}  // namespace heddle::runtime
