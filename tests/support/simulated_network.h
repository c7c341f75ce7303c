// A deterministic, single-threaded simulation of processes, clocks and the network.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "rpc/transport.h"

namespace heddle {

struct NetworkConditions {
  int64_t min_delay_us = 100;  // One way. Random delays reorder messages.
  int64_t max_delay_us = 500;
  double loss_probability = 0;       // Of each request and each response.
  double duplicate_probability = 0;  // Of each request.
};

// A call as its caller saw it.
struct ObservedCall {
  const std::string& source;
  const std::string& destination;
  const std::string& path;
  const std::string& request;
  Result<std::string>& response;
};

struct SimulatedProcess;

// Must outlive its nodes.
class Simulation {
 public:
  explicit Simulation(uint64_t seed) : random_(seed) {}

  int64_t get_time_us() const { return time_us_ + consumed_time_us_; }
  int64_t get_time_ms() const { return get_time_us() / 1000; }
  // Returns a number from `minimum` to `maximum`, inclusive.
  int64_t draw_integer(int64_t minimum, int64_t maximum);
  bool draw_boolean(double probability);

  // Makes the running blocking task take `duration_us` longer. Other nodes are not delayed.
  void consume_time(int64_t duration_us) { consumed_time_us_ += duration_us; }
  void schedule_event(int64_t delay_us, EventLoop::Task event);

  // Returns false if `timeout_ms` of simulated time passes before `is_done` holds.
  bool run_until(const std::function<bool()>& is_done, int64_t timeout_ms);
  void run_for(int64_t duration_ms);

  // Calls `start(callback)`, runs until the callback is called, and returns its argument. Throws
  // kInternal after `timeout_ms`.
  template <typename Value = std::monostate>
  Result<Value> await_result(auto start, int64_t timeout_ms = 3'600'000) {
    auto result = std::make_shared<std::optional<Result<Value>>>();
    start(Callback<Value>([result](Result<Value> value) { result->emplace(std::move(value)); }));
    if (run_until([&] { return result->has_value(); }, timeout_ms)) return std::move(**result);
    throw Error(ErrorCode::kInternal, "no result after " + std::to_string(timeout_ms) + " ms");
  }

  // Drops the messages from `source` to `destination`, but not the reverse.
  void block_link(const std::string& source, const std::string& destination);
  // Drops all messages from and to `node_name`.
  void isolate_node(const std::string& node_name);
  void heal_network();
  bool is_link_open(const std::string& source, const std::string& destination) const;
  // Runs `deliver` after the network delay, unless the message is lost.
  void transmit_message(const std::string& source, const std::string& destination,
                        EventLoop::Task deliver);

  NetworkConditions conditions;
  // If set, it selects requests that are lost.
  std::function<bool(const std::string& source, const std::string& destination,
                     const std::string& path)>
      drops_request;
  // If set, it returns a further delay for each message.
  std::function<int64_t(const std::string& source, const std::string& destination)> draw_delay_us;
  // Called just before each response callback.
  std::function<void(const ObservedCall&)> observe_call;

 private:
  friend class SimulatedNode;

  std::mt19937_64 random_;
  int64_t time_us_ = 0;
  int64_t consumed_time_us_ = 0;
  std::map<std::string, std::weak_ptr<SimulatedProcess>> processes_;
  std::set<std::pair<std::string, std::string>> blocked_links_;
  std::set<std::string> isolated_nodes_;
  std::multimap<int64_t, EventLoop::Task> events_;
};

// One process. Destroying it is a crash: its tasks and callbacks never run, and calls to it are
// refused. A new node with the same name is a restart.
class SimulatedNode final : public EventLoop, public Transport {
 public:
  SimulatedNode(Simulation& simulation, const std::string& node_name);
  ~SimulatedNode() override;

  // A paused process runs nothing. Its tasks and incoming messages run when it resumes.
  void set_paused(bool is_paused);
  // Moves the wall clock by `offset_ms`, and the monotonic clock too if the offset is positive.
  void jump_clock(int64_t offset_ms);

  int64_t get_monotonic_time_ms() const override;
  int64_t get_unix_time_ms() const override;
  uint64_t generate_random_number() override;
  void post_task(int64_t delay_ms, Task task) override;
  // `work` runs atomically. It and `on_done` each start after up to max_blocking_delay_us.
  void run_blocking_task(Task work, Task on_done) override;

  void send_request(const std::string& node_name, const std::string& path, std::string request,
                    int64_t timeout_ms, Callback<std::string> on_response) override;
  // Roles are not checked.
  void register_handler(const std::string& path, uint32_t allowed_roles, Handler handler) override;

  Caller get_caller() const override;
  Caller get_identity() const override;
  // The identity with which this node sends its requests.
  void set_identity(Caller identity);

  int64_t max_blocking_delay_us = 50;  // Raise it to model a slow disk.

 private:
  Simulation& simulation_;
  std::shared_ptr<SimulatedProcess> process_;
  int64_t monotonic_offset_ms_ = 0;
  int64_t unix_offset_ms_ = 1'800'000'000'000;
};

}  // namespace heddle
