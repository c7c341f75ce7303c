// The workers as their heartbeats describe them, plus the effect of the commands in flight.
#pragma once

#include <map>
#include <optional>

#include "base/task_scope.h"
#include "cluster/run/cluster_status.h"
#include "cluster/run/control_protocol.h"

namespace heddle {

struct Lease {
  v1::LeaseReport report;
  KeyRange range;
  Prefix cursor;
  int64_t start_time_ms = 0;
  uint32_t pending_piece_count = 0;  // The pieces that an unconfirmed split will release.

  bool is_running() const { return cursor < range.end; }
};

inline bool is_running_batch(const v1::SlotReport& slot) {
  return is_batch_reference(slot.program()) && !slot.is_idle();
}

// The programs that one slot has reported over time.
struct SlotHistory {
  // `elapsed_ms` is the time since the previous report.
  void record_program(const v1::ProgramReference& program, int64_t elapsed_ms);

  // The program with the slot's most valuable executor, which is either in use or retained.
  v1::ProgramReference primary_program;
  int64_t primary_time_ms = 0;
  v1::ProgramReference current_program;
  int64_t current_time_ms = 0;
  bool has_served_other_run = false;  // It has had a program besides its primary one.
};

class WorkerState {
 public:
  const std::string& get_name() const { return heartbeat_.worker_name(); }
  // Its `slots`, `batches` and `check_ids` include the commands in flight; its `leases` are
  // replaced by get_leases().
  const v1::HeartbeatRequest& get_heartbeat() const { return heartbeat_; }
  const std::map<uint64_t, Lease>& get_leases() const { return leases_; }
  const SlotHistory& get_slot_history(size_t slot_index) const {
    return slot_histories_[slot_index];
  }
  int64_t get_silence_ms(int64_t now_ms) const { return now_ms - heartbeat_time_ms_; }
  bool is_in_pool() const { return !heartbeat_.pool_name().empty(); }
  // Whether this is a pool's worker that has departed or is silent. No status lists it, and nothing
  // waits for it.
  bool is_forgotten(int64_t now_ms) const;
  WorkerStatus build_status(int64_t now_ms) const;

  bool accepts_work() const { return is_live && !is_drained && heartbeat_.fault().empty(); }
  bool accepts_commands() const { return respond_ && is_commandable; }

  // Requires accepts_commands(). WorkerRegistry::send_responses sends them.
  void add_commands(v1::HeartbeatResponse commands, int64_t now_ms);

  // The scheduler sets these before each round.
  bool is_live = true;
  bool is_drained = false;  // Or stopping.
  bool is_commandable = true;
  bool reaches_all_owners = true;  // Of partitions.

 private:
  friend class WorkerRegistry;

  void store_heartbeat(v1::HeartbeatRequest request, int64_t now_ms);
  void predict_effects(const v1::HeartbeatResponse& commands, int64_t now_ms);
  void send_response(bool is_member);
  int64_t get_retention_ms() const;

  v1::HeartbeatRequest heartbeat_;
  std::map<uint64_t, Lease> leases_;
  std::vector<SlotHistory> slot_histories_;
  int64_t heartbeat_time_ms_ = 0;
  uint64_t last_event_number_ = 0;

  Callback<v1::HeartbeatResponse> respond_;  // Set while the last heartbeat is unanswered.
  std::optional<v1::HeartbeatResponse> unsent_commands_;
  std::vector<google::protobuf::RepeatedPtrField<v1::BatchItem>> unsent_batch_items_;  // Of those.
  std::map<uint64_t, v1::HeartbeatResponse> unconfirmed_commands_;  // By heartbeat sequence.

  uint64_t schedules_per_second_ = 0;
  uint64_t rate_start_count_ = 0;
  int64_t rate_start_uptime_ms_ = 0;
};

class WorkerRegistry {
 public:
  using EventHandler = std::function<void(const std::string& worker_name, const v1::WorkerEvent&)>;

  WorkerRegistry(EventLoop& loop, EventHandler on_event)
      : loop_(loop), on_event_(std::move(on_event)) {}

  // Keeps `respond` for send_responses. Throws for a malformed heartbeat.
  void handle_heartbeat(v1::HeartbeatRequest request, Callback<v1::HeartbeatResponse> respond,
                        bool is_member);
  // Answers the heartbeats that have commands or have been held for kHeartbeatIntervalMs.
  void send_responses(bool is_member);

  std::map<std::string, WorkerState>& get_workers() { return workers_; }

 private:
  EventLoop& loop_;
  EventHandler on_event_;
  std::map<std::string, WorkerState> workers_;
};

}  // namespace heddle
