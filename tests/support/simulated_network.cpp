#include "support/simulated_network.h"

#include <algorithm>

namespace heddle {

struct SimulatedProcess : std::enable_shared_from_this<SimulatedProcess> {
  std::string name;
  bool is_alive = true;
  bool is_paused = false;
  std::vector<EventLoop::Task> deferred_tasks;
  std::map<std::string, Transport::Handler> handlers;
  Caller identity;
  Caller caller;  // Of the running handler.

  // Returns an event that runs `task` as part of this process.
  EventLoop::Task bind_task(EventLoop::Task task) {
    return [process = shared_from_this(), task = std::move(task)]() mutable {
      if (!process->is_alive) return;
      if (process->is_paused) return process->deferred_tasks.push_back(std::move(task));
      task();
    };
  }
};

namespace {

struct PendingCall {
  std::shared_ptr<SimulatedProcess> caller;
  std::string destination;
  std::string path;
  std::string request;
  Callback<std::string> on_response;  // Empty once it has run.
};

EventLoop::Task bind_completion(Simulation& simulation, const std::shared_ptr<PendingCall>& call,
                                Result<std::string> response) {
  return call->caller->bind_task([&simulation, call, response = std::move(response)]() mutable {
    if (!call->on_response) return;
    if (simulation.observe_call) {
      simulation.observe_call(
          {call->caller->name, call->destination, call->path, call->request, response});
    }
    std::exchange(call->on_response, nullptr)(std::move(response));
  });
}

void dispatch_request(SimulatedProcess& server, const PendingCall& call,
                      const Callback<std::string>& respond) {
  const auto handler = server.handlers.find(call.path);
  if (handler == server.handlers.end()) {
    return respond(Error(ErrorCode::kUnavailable, server.name + " does not serve " + call.path));
  }
  server.caller = call.caller->identity;
  try {
    handler->second(call.request, respond);
  } catch (const Error& error) {
    respond(error);
  }
}

}  // namespace

int64_t Simulation::draw_integer(int64_t minimum, int64_t maximum) {
  return minimum + static_cast<int64_t>(random_() % static_cast<uint64_t>(maximum - minimum + 1));
}

bool Simulation::draw_boolean(double probability) {
  return probability > 0 && static_cast<double>(random_() >> 11) * 0x1p-53 < probability;
}

void Simulation::schedule_event(int64_t delay_us, EventLoop::Task event) {
  events_.emplace(get_time_us() + std::max<int64_t>(delay_us, 0), std::move(event));
}

bool Simulation::run_until(const std::function<bool()>& is_done, int64_t timeout_ms) {
  const int64_t deadline_us = time_us_ + timeout_ms * 1000;
  while (!is_done()) {
    if (events_.empty() || events_.begin()->first > deadline_us) {
      time_us_ = deadline_us;
      return false;
    }
    const auto event = events_.extract(events_.begin());
    time_us_ = event.key();
    event.mapped()();
    consumed_time_us_ = 0;
  }
  return true;
}

void Simulation::run_for(int64_t duration_ms) {
  run_until([] { return false; }, duration_ms);
}

void Simulation::block_link(const std::string& source, const std::string& destination) {
  blocked_links_.emplace(source, destination);
}

void Simulation::isolate_node(const std::string& node_name) { isolated_nodes_.insert(node_name); }

void Simulation::heal_network() {
  blocked_links_.clear();
  isolated_nodes_.clear();
}

bool Simulation::is_link_open(const std::string& source, const std::string& destination) const {
  return !isolated_nodes_.contains(source) && !isolated_nodes_.contains(destination) &&
         !blocked_links_.contains({source, destination});
}

void Simulation::transmit_message(const std::string& source, const std::string& destination,
                                  EventLoop::Task deliver) {
  if (!is_link_open(source, destination) || draw_boolean(conditions.loss_probability)) return;
  schedule_event(draw_integer(conditions.min_delay_us, conditions.max_delay_us) +
                     (draw_delay_us ? draw_delay_us(source, destination) : 0),
                 std::move(deliver));
}

SimulatedNode::SimulatedNode(Simulation& simulation, const std::string& node_name)
    : simulation_(simulation), process_(std::make_shared<SimulatedProcess>()) {
  process_->name = node_name;
  simulation_.processes_[node_name] = process_;
}

SimulatedNode::~SimulatedNode() {
  process_->is_alive = false;
  process_->deferred_tasks.clear();
  process_->handlers.clear();
}

void SimulatedNode::set_paused(bool is_paused) {
  process_->is_paused = is_paused;
  if (is_paused) return;
  for (Task& task : std::exchange(process_->deferred_tasks, {})) post_task(0, std::move(task));
}

void SimulatedNode::jump_clock(int64_t offset_ms) {
  unix_offset_ms_ += offset_ms;
  monotonic_offset_ms_ += std::max<int64_t>(offset_ms, 0);
}

Caller SimulatedNode::get_caller() const { return process_->caller; }

Caller SimulatedNode::get_identity() const { return process_->identity; }

void SimulatedNode::set_identity(Caller identity) { process_->identity = std::move(identity); }

int64_t SimulatedNode::get_monotonic_time_ms() const {
  return simulation_.get_time_ms() + monotonic_offset_ms_;
}

int64_t SimulatedNode::get_unix_time_ms() const {
  return simulation_.get_time_ms() + unix_offset_ms_;
}

uint64_t SimulatedNode::generate_random_number() { return simulation_.random_(); }

void SimulatedNode::post_task(int64_t delay_ms, Task task) {
  simulation_.schedule_event(delay_ms * 1000, process_->bind_task(std::move(task)));
}

void SimulatedNode::run_blocking_task(Task work, Task on_done) {
  simulation_.schedule_event(
      simulation_.draw_integer(0, max_blocking_delay_us),
      process_->bind_task([this, work = std::move(work), on_done = std::move(on_done)]() mutable {
        work();
        simulation_.schedule_event(simulation_.draw_integer(1, max_blocking_delay_us + 1),
                                   process_->bind_task(std::move(on_done)));
      }));
}

void SimulatedNode::send_request(const std::string& node_name, const std::string& path,
                                 std::string request, int64_t timeout_ms,
                                 Callback<std::string> on_response) {
  Simulation& simulation = simulation_;
  const auto call = std::make_shared<PendingCall>(
      PendingCall{process_, node_name, path, std::move(request), std::move(on_response)});
  simulation.schedule_event(
      timeout_ms * 1000,
      bind_completion(simulation, call, Error(ErrorCode::kUnavailable, node_name + ": timeout")));
  if (simulation.drops_request && simulation.drops_request(process_->name, node_name, path)) return;

  const Callback<std::string> respond = [&simulation, call](Result<std::string> response) {
    simulation.transmit_message(call->destination, call->caller->name,
                                bind_completion(simulation, call, std::move(response)));
  };
  const Task deliver = [&simulation, call, respond] {
    const auto server = simulation.processes_[call->destination].lock();
    if (!server || !server->is_alive) {
      return respond(Error(ErrorCode::kUnavailable, call->destination + ": connection refused"));
    }
    server->bind_task([server, call, respond] { dispatch_request(*server, *call, respond); })();
  };
  simulation.transmit_message(process_->name, node_name, deliver);
  if (simulation.draw_boolean(simulation.conditions.duplicate_probability)) {
    simulation.transmit_message(process_->name, node_name, deliver);
  }
}

void SimulatedNode::register_handler(const std::string& path, uint32_t /*allowed_roles*/,
                                     Handler handler) {
  process_->handlers[path] = std::move(handler);
}

}  // namespace heddle
