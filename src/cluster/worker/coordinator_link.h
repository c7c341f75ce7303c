// A worker's heartbeats to one coordinator. One is always outstanding as a long poll for commands.
#pragma once

#include <deque>
#include <set>

#include "base/task_scope.h"
#include "cluster/run/control_protocol.h"

namespace heddle {

class CoordinatorLink {
 public:
  struct Handlers {
    std::function<v1::HeartbeatRequest()> build_heartbeat;
    std::function<void(const v1::HeartbeatResponse&)> apply_commands;
  };

  CoordinatorLink(EventLoop& loop, Transport& transport, std::string coordinator_name,
                  Handlers handlers);

  // Sends a heartbeat soon, unless the link is backing off. Requests are coalesced.
  void request_heartbeat();
  void add_event(const v1::WorkerEvent& event);
  // Ends the link. Calls `on_done` after the response, a failure or `timeout_ms`.
  void send_last_heartbeat(v1::HeartbeatRequest request, int64_t timeout_ms,
                           EventLoop::Task on_done);

  bool is_connected() const { return is_connected_; }
  bool is_member() const { return is_connected_ && is_member_; }
  // Whether the coordinator has not answered the recent heartbeats.
  bool is_failing() const;
  const std::string& get_coordinator_name() const { return coordinator_name_; }

 private:
  void schedule_heartbeat();
  void add_link_state(v1::HeartbeatRequest& request);
  void send_heartbeat();
  void handle_failure(const Error& error);

  Transport& transport_;
  std::string coordinator_name_;
  Handlers handlers_;

  uint64_t last_sequence_ = 0;
  uint64_t last_event_number_ = 0;
  std::set<uint64_t> unanswered_sequences_;
  std::deque<v1::WorkerEvent> unconfirmed_events_;
  bool has_urgent_change_ = false;
  bool is_send_scheduled_ = false;
  bool is_send_deferred_ = false;  // Until a response frees the window.
  bool is_connected_ = false;
  bool is_member_ = false;
  bool is_closed_ = false;
  int64_t backoff_ms_ = 0;
  TaskScope scope_;
};

}  // namespace heddle
