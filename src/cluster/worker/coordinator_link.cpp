#include "cluster/worker/coordinator_link.h"

#include <algorithm>

#include "base/log.h"

namespace heddle {
namespace {

constexpr size_t kMaxUnansweredHeartbeats = 4;
constexpr size_t kMaxUnconfirmedEvents = 256;  // Events only save work, so the oldest may be lost.
constexpr int64_t kHeartbeatTimeoutMs = 3 * kHeartbeatIntervalMs;
constexpr int64_t kMinReconnectBackoffMs = 20;

}  // namespace

CoordinatorLink::CoordinatorLink(EventLoop& loop, Transport& transport,
                                 std::string coordinator_name, Handlers handlers)
    : transport_(transport),
      coordinator_name_(std::move(coordinator_name)),
      handlers_(std::move(handlers)),
      scope_(loop) {
  request_heartbeat();
}

bool CoordinatorLink::is_failing() const { return backoff_ms_ > kMinReconnectBackoffMs; }

void CoordinatorLink::request_heartbeat() {
  has_urgent_change_ = true;
  schedule_heartbeat();
}

void CoordinatorLink::schedule_heartbeat() {
  if (std::exchange(is_send_scheduled_, true)) return;
  scope_.post_jittered_task(backoff_ms_, [this] {
    is_send_scheduled_ = false;
    is_send_deferred_ = unanswered_sequences_.size() >= kMaxUnansweredHeartbeats;
    if (!is_send_deferred_ && !is_closed_) send_heartbeat();
  });
}

void CoordinatorLink::add_event(const v1::WorkerEvent& event) {
  if (unconfirmed_events_.size() == kMaxUnconfirmedEvents) unconfirmed_events_.pop_front();
  unconfirmed_events_.emplace_back(event).set_event_number(++last_event_number_);
}

void CoordinatorLink::add_link_state(v1::HeartbeatRequest& request) {
  request.set_sequence(++last_sequence_);
  request.set_is_renewal(!std::exchange(has_urgent_change_, false));
  request.set_is_link_failing(is_failing());
  for (const uint64_t sequence : unanswered_sequences_) request.add_unanswered_sequences(sequence);
  for (const v1::WorkerEvent& event : unconfirmed_events_) *request.add_events() = event;
  unanswered_sequences_.insert(last_sequence_);
}

void CoordinatorLink::send_last_heartbeat(v1::HeartbeatRequest request, int64_t timeout_ms,
                                          EventLoop::Task on_done) {
  is_closed_ = has_urgent_change_ = true;
  add_link_state(request);
  call_method(transport_, coordinator_name_, kHeartbeatMethod, request, timeout_ms,
              scope_.bind_callback([on_done = std::move(on_done)](
                                       const Result<v1::HeartbeatResponse>&) { on_done(); }));
}

void CoordinatorLink::send_heartbeat() {
  v1::HeartbeatRequest request = handlers_.build_heartbeat();
  add_link_state(request);
  const auto on_response = [this, sequence = last_sequence_, event_number = last_event_number_](
                               Result<v1::HeartbeatResponse> response) {
    unanswered_sequences_.erase(sequence);
    if (!response.is_ok()) return handle_failure(response.get_error());
    if (!is_connected_) log_info("connected", {{"coordinator", coordinator_name_}});
    is_connected_ = true;
    is_member_ = response.get_value().is_member();
    backoff_ms_ = 0;
    std::erase_if(unconfirmed_events_, [&](const v1::WorkerEvent& event) {
      return event.event_number() <= event_number;
    });
    handlers_.apply_commands(response.get_value());
    if (sequence == last_sequence_ || is_send_deferred_) schedule_heartbeat();
  };
  call_method(transport_, coordinator_name_, kHeartbeatMethod, request, kHeartbeatTimeoutMs,
              scope_.bind_callback(on_response));
}

void CoordinatorLink::handle_failure(const Error& error) {
  if (backoff_ms_ == 0 || error.get_code() != ErrorCode::kUnavailable) {
    log_warning("heartbeat failed", {{"coordinator", coordinator_name_}, {"cause", error.what()}});
  }
  is_connected_ = false;
  backoff_ms_ = std::clamp(2 * backoff_ms_, kMinReconnectBackoffMs, kMaxReconnectBackoffMs);
  request_heartbeat();
}

}  // namespace heddle
