// Prints the simulated utilization of one distribution strategy; see README.md.
#include <fmt/core.h>

#include "strategies.h"

namespace heddle {
namespace {

constexpr int64_t kScheduleTimeUs = 12'500;
constexpr int64_t kStartupTimeUs = 300'000;

SimulatedProgram make_program(const SyntheticProgram& model, const TreeLimits& limits) {
  return {model, limits, kScheduleTimeUs, kStartupTimeUs};
}

std::map<std::string, Workload> make_workloads() {
  const SimulatedProgram skewed =
      make_program({.operation_count = 1, .slow_path_operation_count = 1'800}, {2});
  std::vector<SimulatedProgram> suite;
  for (uint32_t index = 0; index < 50; ++index) {
    suite.push_back(index % 3 == 0 ? make_program({4, 4 + index % 7, index, 3}, {2})
                                   : make_program({8 + index % 8, 6, index, 3}, {2, 2}));
  }
  return {{"skewed", {{skewed}}},
          {"skewed-small",
           {{make_program({.operation_count = 1, .slow_path_operation_count = 320}, {2})}}},
          {"skewed-faults", {.programs = {skewed}, .inject_faults = true}},
          {"suite", {suite}}};
}

void print_measurement(const Workload& workload, const Measurement& result) {
  double speed = 0;
  for (size_t index = 0; index < workload.worker_count; ++index) speed += 1.0 / get_slowdown(index);
  const double useful_core_seconds =
      static_cast<double>(result.schedule_count) * kScheduleTimeUs / 1e6;
  fmt::print("schedules={} wall_seconds={:.1f} utilization={:.1f}% calls={} {}\n",
             result.schedule_count, result.wall_seconds,
             100 * useful_core_seconds / (speed * result.wall_seconds - result.lost_core_seconds),
             result.call_count, result.details);
}

}  // namespace
}  // namespace heddle

int main(int argc, char** argv) {
  using namespace heddle;
  const std::map<std::string, Measurement (*)(const Workload&)> strategies{
      {"splitting", measure_splitting},
      {"static", measure_static_split},
      {"stealing", measure_stealing},
      {"queue", [](const Workload& workload) { return measure_central_queue(workload, 1); }},
      {"batched-queue",
       [](const Workload& workload) { return measure_central_queue(workload, 32); }}};
  std::map<std::string, Workload> workloads = make_workloads();
  if (argc != 5 || !strategies.contains(argv[1]) || !workloads.contains(argv[2]) ||
      std::atoi(argv[3]) < 1) {
    fmt::print(
        stderr,
        "usage: {} STRATEGY WORKLOAD WORKER_COUNT SEED; see experiments/distribution/README.md\n",
        argv[0]);
    return 2;
  }
  Workload& workload = workloads.at(argv[2]);
  workload.worker_count = std::atoi(argv[3]);
  workload.seed = std::atoi(argv[4]);
  print_measurement(workload, strategies.at(argv[1])(workload));
}
