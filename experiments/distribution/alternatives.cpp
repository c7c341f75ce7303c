#include <algorithm>
#include <deque>

#include "search/explorer/tree_walk.h"
#include "strategies.h"

namespace heddle {
namespace {

constexpr int64_t kMaxSimulatedTimeMs = int64_t{1} << 40;

int64_t draw_network_delay_us(Simulation& simulation) {
  return simulation.draw_integer(simulation.conditions.min_delay_us,
                                 simulation.conditions.max_delay_us);
}

// Runs one schedule of `walk`, and adds it to `result` unless it is an ancestor replay.
void run_schedule(TreeWalk& walk, Executor& executor, uint32_t pass, Measurement& result) {
  const Prefix cursor = walk.get_remaining_range().begin;
  walk.plan_batch(1);
  walk.accept_executions(walk.execute_batch(executor, 0), [&](const Execution& execution) {
    result.schedule_count +=
        execution.record.preemption_count == pass && execution.record.prefix >= cursor;
  });
}

// An idle worker asks random peers, with exponential backoff, for half of their ranges. The worker
// that finishes the first range of a pass starts the next pass.
class StealingModel {
 public:
  explicit StealingModel(const Workload& workload)
      : program_(workload.programs.front()),
        executor_(program_.model),
        simulation_(workload.seed),
        peers_(workload.worker_count) {}

  Measurement run_model() {
    start_range(0, 0, {});
    for (size_t index = 1; index < peers_.size(); ++index) steal_range(index, 0);
    simulation_.run_until([&] { return busy_count_ == 0; }, kMaxSimulatedTimeMs);
    result_.wall_seconds = simulation_.get_time_ms() / 1e3;
    return result_;
  }

 private:
  static constexpr int64_t kMaxBackoffUs = 50'000;
  static constexpr double kMinStolenCount = 8;

  struct Peer {
    std::unique_ptr<TreeWalk> walk;
    uint32_t pass = 0;
    bool starts_next_pass = false;
    bool is_warm = false;
  };

  void start_range(size_t index, uint32_t pass, const KeyRange& range) {
    const int64_t startup_us = peers_[index].is_warm ? 0 : program_.startup_time_us;
    peers_[index] = {std::make_unique<TreeWalk>(pass, program_.limits.max_switches, range), pass,
                     range.begin.empty() && pass < program_.limits.bound, true};
    ++busy_count_;
    continue_range(index, draw_network_delay_us(simulation_) + startup_us * get_slowdown(index));
  }

  void continue_range(size_t index, int64_t delay_us) {
    simulation_.schedule_event(
        delay_us + program_.schedule_time_us * get_slowdown(index), [this, index] {
          Peer& peer = peers_[index];
          run_schedule(*peer.walk, executor_, peer.pass, result_);
          if (!peer.walk->is_finished()) return continue_range(index, 0);
          peer.walk.reset();
          --busy_count_;
          peer.starts_next_pass ? start_range(index, peer.pass + 1, {}) : steal_range(index, 0);
        });
  }

  void steal_range(size_t index, int64_t backoff_us) {
    simulation_.schedule_event(backoff_us + draw_network_delay_us(simulation_), [=, this] {
      ++result_.call_count;
      Peer& victim = peers_[simulation_.draw_integer(0, std::ssize(peers_) - 1)];
      const auto pieces = victim.walk ? victim.walk->propose_pieces(2) : std::vector<RangePiece>();
      if (pieces.size() < 2 || pieces[1].estimated_count < kMinStolenCount) {
        return steal_range(index, std::clamp<int64_t>(2 * backoff_us, 500, kMaxBackoffUs));
      }
      victim.walk->shrink_range(pieces[0].range.end);
      start_range(index, victim.pass, pieces[1].range);
    });
  }

  const SimulatedProgram& program_;
  SyntheticExecutor executor_;
  Simulation simulation_;
  std::vector<Peer> peers_;
  size_t busy_count_ = 0;
  Measurement result_;
};

// One call returns the children of a batch and takes the next batch, lowest preemption count first.
class QueueModel {
 public:
  QueueModel(const Workload& workload, size_t max_batch_size)
      : workload_(workload),
        program_(workload.programs.front()),
        max_batch_size_(max_batch_size),
        simulation_(workload.seed),
        queues_(program_.limits.bound + 1),
        is_warm_(workload.worker_count) {}

  Measurement run_model() {
    queues_[0].emplace_back();
    for (size_t index = 0; index < workload_.worker_count; ++index) idle_workers_.push_back(index);
    dispatch_batches();
    simulation_.run_until([&] { return idle_workers_.size() == workload_.worker_count; },
                          kMaxSimulatedTimeMs);
    result_.wall_seconds = simulation_.get_time_ms() / 1e3;
    result_.details = "peak_queue_length=" + std::to_string(peak_queue_length_);
    return result_;
  }

 private:
  static constexpr int64_t kServiceTimeUs = 50;  // An assumption for one gRPC call with TLS.

  void dispatch_batches() {
    while (queue_length_ > 0 && !idle_workers_.empty()) {
      const size_t index = idle_workers_.back();
      idle_workers_.pop_back();
      std::vector<Prefix> batch(
          std::clamp<size_t>(queue_length_ / workload_.worker_count, 1, max_batch_size_));
      for (Prefix& prefix : batch) {
        auto& queue = *std::ranges::find_if_not(queues_, &std::deque<Prefix>::empty);
        prefix = std::move(queue.back());
        queue.pop_back();
      }
      queue_length_ -= batch.size();
      const int64_t work_us = std::ssize(batch) * program_.schedule_time_us +
                              (is_warm_[index] ? 0 : program_.startup_time_us);
      is_warm_[index] = true;
      simulation_.schedule_event(
          2 * draw_network_delay_us(simulation_) + work_us * get_slowdown(index), [=, this] {
            server_idle_time_us_ =
                std::max(server_idle_time_us_, simulation_.get_time_us()) + kServiceTimeUs;
            simulation_.schedule_event(server_idle_time_us_ - simulation_.get_time_us(),
                                       [=, this] { finish_batch(index, batch); });
          });
    }
  }

  void finish_batch(size_t worker_index, const std::vector<Prefix>& batch) {
    ++result_.call_count;
    result_.schedule_count += batch.size();
    for (const Prefix& prefix : batch) {
      const Record record = compute_synthetic_record(program_.model, prefix);
      const ChildFilter filter =
          program_.limits.get_child_filter(prefix.size(), record.preemption_count);
      for (ChildCursor child(record.switch_points, filter); child.is_valid();
           child.advance_cursor()) {
        queues_[record.preemption_count + child.is_preemption()].emplace_back(prefix).push_back(
            child.get_switch());
        peak_queue_length_ = std::max(peak_queue_length_, ++queue_length_);
      }
    }
    idle_workers_.push_back(worker_index);
    dispatch_batches();
  }

  const Workload& workload_;
  const SimulatedProgram& program_;
  size_t max_batch_size_;
  Simulation simulation_;
  std::vector<std::deque<Prefix>> queues_;  // By preemption count.
  std::vector<bool> is_warm_;
  std::vector<size_t> idle_workers_;
  size_t queue_length_ = 1;
  size_t peak_queue_length_ = 1;
  int64_t server_idle_time_us_ = 0;
  Measurement result_;
};

}  // namespace

// Each pass is cut once, by the size model applied to the root's record. Passes have no barrier.
Measurement measure_static_split(const Workload& workload) {
  const SimulatedProgram& program = workload.programs.front();
  SyntheticExecutor executor(program.model);
  Measurement result;
  std::vector<int64_t> times_us(workload.worker_count, program.startup_time_us);
  for (uint32_t pass = 0; pass <= program.limits.bound; ++pass) {
    TreeWalk root_walk(pass, program.limits.max_switches, {});
    Measurement ignored;
    run_schedule(root_walk, executor, pass, ignored);
    std::vector<RangePiece> pieces = root_walk.propose_pieces(workload.worker_count);
    pieces.at(0).range.begin.clear();
    result.call_count += pieces.size();
    for (size_t index = 0; index < pieces.size(); ++index) {
      for (TreeWalk walk(pass, program.limits.max_switches, pieces[index].range);
           !walk.is_finished();) {
        run_schedule(walk, executor, pass, result);
        times_us[index] += program.schedule_time_us * get_slowdown(index);
      }
    }
  }
  result.wall_seconds = std::ranges::max(times_us) / 1e6;
  return result;
}

Measurement measure_stealing(const Workload& workload) {
  return StealingModel(workload).run_model();
}

Measurement measure_central_queue(const Workload& workload, size_t max_batch_size) {
  return QueueModel(workload, max_batch_size).run_model();
}

}  // namespace heddle
