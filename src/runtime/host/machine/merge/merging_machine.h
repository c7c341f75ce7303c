// The Machine that finishes a schedule without guest memory if an earlier schedule had its trace.
//
// While it records, segments run on the MemoizingMachine, and the trace is certified if
// happens-before orders all conflicting accesses of the machine code, libc's included. Every order
// of a certified trace's events gives each of them the same inputs. While it predicts, it answers
// from the recorded events; the prediction is exact if it ends in a certified trace.
#pragma once

#include "runtime/host/detect/race_filter.h"
#include "runtime/host/machine/memo/memoizing_machine.h"
#include "runtime/host/machine/merge/trace_table.h"

namespace heddle::runtime {

class MergingMachine final : public MemoizingMachine {
 public:
  enum class Mode { kOff, kRecord, kPredict };

  MergingMachine(UndoLog& undo_log, const HappensBefore& happens_before);

  // A change from or to kOff requires position 0. kRecord requires a state without predictions.
  void set_mode(Mode mode) {
    mode_ = mode;
    has_written_word_ = false;
  }
  // Call this before logging starts, with main's pending request.
  void start_tracking(Detector& detector, const Request& request);

  const SegmentResult& run_segment(ThreadId thread, const Context& context, Word reply) override;
  bool read_word(uint64_t address, uint32_t size, Word& value) override;
  bool write_word(const WordWrite& write) override;
  void load_memory(AddressRange range) override;
  uint64_t hash_stack_top(ThreadId thread, const Context& context) override;
  void note_stack_comparison(ThreadId thread) override;

  // For a schedule that has ended without a finding.
  void certify_recorded_trace();
  bool is_prediction_exact() const;

  bool must_clear_traces() const { return has_new_shared_stack_ || traces_.is_full(); }
  // Requires position 0.
  void clear_traces();

 private:
  // The table is full long before a thread has this many events.
  static constexpr uint64_t kMaxTime = uint64_t{1} << 24;

  struct State {
    uint32_t thread_count = 1;
    bool is_inexact = false;  // The schedule cannot be certified, or the prediction has failed.
  };

  EventKey make_event_key(ThreadId thread, Word reply);
  // Returns Event::initial_value.
  Word record_arrival(ThreadId thread, const Request& request);
  const SegmentResult& record_event(ThreadId thread, const Context& context, const EventKey& key);
  void append_event(ThreadId thread, const Event& event);
  void check_accesses(const RaceFilter::Accessor& accessor, std::span<const PageAccess> accesses);
  void check_reported_accesses(const RaceFilter::Accessor& accessor, const SegmentResult& result);
  void check_lifetime_changes(const RaceFilter::Accessor& accessor, const Context& start,
                              const StackTrace* start_frames, const SegmentResult& result);
  void check_word_access(const RaceFilter::Accessor& accessor, AccessKind kind, AddressRange range);
  void note_stack_access(ThreadSet& owners, ThreadId accessor, uint64_t address);
  bool is_recording() const { return mode_ == Mode::kRecord && !state_.is_inexact; }
  void mark_inexact() { undo_log_.modify(state_).is_inexact = true; }
  std::span<const Event* const> get_last_events() const {
    return {last_events_.data(), state_.thread_count};
  }
  const Event*& get_event_at(ThreadId thread, uint64_t time) const {
    return events_by_time_[thread * kMaxTime + time];
  }

  UndoLog& undo_log_;
  const HappensBefore& happens_before_;
  Detector* detector_ = nullptr;
  Mode mode_ = Mode::kOff;
  bool has_written_word_ = false;  // Since the last event, so it is false between steps.
  TraceTable traces_;
  // The threads whose stacks other threads write. The hash of such a stack is not part of a trace.
  ThreadSet shared_stacks_;
  // The threads whose stacks the detector sees other threads access, so that it follows their
  // frames.
  ThreadSet accessed_stacks_;
  bool has_new_shared_stack_ = false;

  State state_;
  std::array<const Event*, kMaxThreadCount> last_events_{};
  const Event** const events_by_time_ = reinterpret_cast<const Event**>(
      reserve_host_memory(kMaxThreadCount * kMaxTime * sizeof(void*)));
  WordModel words_{undo_log_};
  RaceFilter conflict_filter_{undo_log_, happens_before_};
};

}  // namespace heddle::runtime
