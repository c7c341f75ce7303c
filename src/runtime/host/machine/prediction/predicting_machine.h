// The Machine that predicts a whole schedule from an equivalent earlier one, without guest memory
// and without the race filter. docs/contributors/executors.md has the argument that this is exact.
//
// Each thread has a hash of its calls so far, with their arguments, responses and vector clocks. An
// executed schedule stores each response under that hash, and ends with a Witness. A predicted
// schedule looks the responses up. Its result counts only if it ends with the hashes of a Witness
// and keeps that schedule's order of conflicting calls.
#pragma once

#include "runtime/host/detect/happens_before.h"
#include "runtime/host/machine/memo/memoizing_machine.h"
#include "runtime/host/machine/prediction/conflict_finder.h"
#include "runtime/host/machine/prediction/response_table.h"

namespace heddle::runtime {

class PredictingMachine final : public Machine {
 public:
  PredictingMachine(MemoizingMachine& real_machine, UndoLog& undo_log,
                    const HappensBefore& happens_before)
      : real_machine_(real_machine), undo_log_(undo_log), happens_before_(happens_before) {}

  // These two require position 0 of the undo log. While the machine is not recording, it only
  // passes the calls on.
  void set_recording(bool is_recording) { is_recording_ = is_recording; }
  void forget_schedules();
  void record_eviction(const SegmentEntry& entry) {
    if (entry.outline != nullptr) list_accessed_parts(*entry.outline, arena_);
  }
  bool is_recording() const { return is_recording_; }
  uint64_t get_arena_bytes() const { return arena_.get_resident_bytes(); }
  // Of the schedules that it has forgotten.
  void discard_free_memory() { arena_.discard_free_memory(); }
  uint64_t get_size_bytes() const { return arena_.get_size_bytes() + responses_.get_size_bytes(); }

  // Call after each checkpoint of the undo log is taken or restored. A checkpoint from within a
  // prediction can only start another prediction.
  void continue_from_checkpoint(bool is_predicted);

  // Call one of these two at the end of a schedule. The first requires that the schedule was
  // executed, and that the race filter suspects only watched granules.
  void record_witness();
  bool is_prediction_confirmed();

  void begin_step(ThreadId thread) override;
  void record_skipped_stores(uint32_t store_count) override;
  const SegmentResult& run_segment(ThreadId thread, const Context& context, Word reply) override;
  const SegmentResult& run_fused_steps(ThreadId thread, const Context& context,
                                       const FusionPlan& plan) override;
  bool read_word(uint64_t address, uint32_t size, Word& value) override;
  bool probe_word(uint64_t address, uint32_t size, Word& value) override;
  bool write_word(const WordWrite& write) override;
  void prepare_thread(ThreadId thread) override { real_machine_.prepare_thread(thread); }
  PageProtection get_protection(uint64_t page) const override {
    return real_machine_.get_protection(page);
  }
  uint64_t hash_unreadable_pages() const override { return real_machine_.hash_unreadable_pages(); }
  void load_memory(AddressRange range) override;
  SwitchableMemory& get_switchable_memory() override {
    return real_machine_.get_switchable_memory();
  }
  void record_query_input(AddressRange range) override { real_machine_.record_query_input(range); }
  void record_return_addresses(std::span<const uint64_t> stack_pointers) override {
    real_machine_.record_return_addresses(stack_pointers);
  }
  void record_checked_access(const PageAccess& access) override;
  void record_checked_word(WordAccess access) override;
  bool verify_host_access(const PageAccess& access) override {
    return real_machine_.verify_host_access(access);
  }

 private:
  struct ThreadState {
    SequenceHash calls;
    Response* last_response;
    // Of the thread's last segment, or null.
    const SegmentResult* last_result;
    uint64_t* last_written_value;
    uint32_t step_count;
    // `calls` includes these two.
    uint32_t time;
    VectorClock clock;
  };

  struct ExecutedSegment {
    ThreadStep step;
    const SegmentEntry* entry;
    Response* response;
    SegmentOutline* outline;
    ProtectionChange protection_change;
    // Copies from `outline`, which a long prefix would otherwise load for each schedule.
    const TrackedWrite* writes;
    uint32_t tracked_word_count;
  };

  // The elements beyond those that ThreadState counts are left from undone steps.
  struct ThreadLog {
    std::vector<uint32_t> step_indexes{0};  // By ThreadStep::number, the index in the schedule.
    std::vector<uint64_t> histories;        // By time, the hash of the calls when it ended.
  };

  struct ScheduleState {
    ThreadId thread;  // Of the current step.
    ThreadId thread_count;
    uint64_t step_count;
    uint64_t segment_count;  // The valid elements of segments_.
    // An executed schedule gets no witness, and a prediction has failed.
    uint64_t is_unpredictable;
  };

  struct Witness {
    struct ProbedWrite {
      ThreadStep step;
      uint64_t hash;  // From TrackedWrite::hash_in_call.
    };

    ContentHash key;
    const StepLog::Part* steps;
    std::span<const ProbedWrite> probed_writes;
    const Witness* next;
  };

  void record_hashed_input(AddressRange range) override {
    real_machine_.record_hashed_input(range);
  }
  bool begin_query(uint64_t query_hash, uint64_t& result) override;
  void end_query(uint64_t result) override;
  void store_query(uint64_t result);

  bool is_active() const { return is_recording_ && !is_in_segment_; }
  ThreadState& get_state() { return threads_[schedule_.thread]; }
  uint32_t get_step_index(ThreadStep step) const {
    return logs_[step.thread].step_indexes[step.number];
  }
  // The calls while the machine is recording.
  bool read_recorded_word(uint64_t address, uint32_t size, Word& value);
  bool probe_tracked_word(uint64_t address, uint32_t size, Word& value);
  bool write_recorded_word(const WordWrite& write);
  void add_clock(ThreadState& state);
  void log_stack_access(AddressRange range, AccessKind kind);
  void add_changed_clock(ThreadState& state);
  // Returns null if the prediction has failed.
  Response* find_response(ThreadState& state);
  // As above, for a segment. read_value(guard) returns the selected bits before the segment.
  Response* find_guarded_response(ThreadState& state, auto read_value);
  const SegmentResult& run_real_segment(ThreadId thread, const Context& context, Word reply);
  const SegmentResult& predict_segment(ThreadState& state);
  const SegmentResult& execute_segment(ThreadState& state, const Context& context, Word reply);
  void link_outline(SegmentOutline& outline);
  SegmentOutline& get_outline(SegmentEntry& entry, const SegmentResult& result);
  Response& store_response(ThreadState& state, SegmentOutline& outline);
  void list_tracked_writes(ExecutedSegment& segment);
  ContentHash compute_witness_key() const;
  bool matches_witness(const Witness& witness);

  MemoizingMachine& real_machine_;
  UndoLog& undo_log_;
  const HappensBefore& happens_before_;
  bool is_recording_ = false;
  bool is_in_segment_ = false;
  bool is_in_query_ = false;
  std::array<SegmentOutline*, 4> last_outlines_{};  // A ring.
  uint64_t outline_count_ = 0;

  ScheduleState schedule_{.thread_count = 1};
  std::array<ThreadState, kMaxThreadCount> threads_{};
  std::array<ThreadLog, kMaxThreadCount> logs_;
  ExecutedSegment* const segments_ =
      reinterpret_cast<ExecutedSegment*>(reserve_growing_memory(64 * kGibibyte));

  Arena arena_;
  ResponseTable responses_{arena_};
  TrackedWords words_{real_machine_, undo_log_, arena_};
  StepLog step_log_{undo_log_};  // Of the executed steps.
  ConflictFinder conflicts_{arena_};
  tsl::robin_map<uint64_t, const Witness*> witnesses_;
};

}  // namespace heddle::runtime
