// Runs the schedules of a suite's programs on memoizing processes alone, without workers or
// storage, and prints where their time goes.
//
//   executed             The share of the program's accesses that ran
//   steps, hits, misses  Per schedule, like parts (of divided segments) and fused (steps)
//   imports              Hits from another process, per schedule
//   run, record, share, evict, predict, align
//                        Shares of the time; the rest is hits, the scheduler and the detector
//   predicted            Schedules whose prediction was confirmed
//   followed, late       Hits that a tape supplied, and those whose writes were needed later
//   ahead, ahead_used    Schedules that were run ahead, and results that were used
//   failed_speculations  Runs that fusion or an omitted stack hash made repeat
//
// Usage: profile_executor SUITE NAME_PATTERN JOBS SECONDS_PER_PROGRAM

#include <fmt/core.h>
#include <fnmatch.h>

#include <atomic>
#include <chrono>
#include <cstdio>
#include <future>
#include <map>
#include <string>
#include <vector>

#include "execution/executor/shared_cache_lane.h"
#include "execution/executor/test_process.h"
#include "frontend/suite/program_loading.h"
#include "runtime_api/counters.h"
#include "search/schedule/tree.h"

namespace heddle {
namespace {

using enum runtime_api::Counter;
using Deadline = std::chrono::steady_clock::time_point;

struct Profile {
  runtime_api::Counters counters{};
  double cpu_seconds = 0;
  std::map<std::string, uint64_t> counts_by_problem;

  void add_profile(const Profile& other) {
    for (size_t index = 0; index < counters.size(); ++index)
      counters[index] += other.counters[index];
    cpu_seconds += other.cpu_seconds;
    for (const auto& [problem, count] : other.counts_by_problem)
      counts_by_problem[problem] += count;
  }
};

class Job {
 public:
  Job(const ProgramImage& image, TreeLimits limits, Deadline deadline)
      : lane_(image.get_directory().parent_path(), compute_program_identity(image.get_manifest())),
        process_(image, runtime_api::Mode::kMemoize, lane_.get_descriptor()),
        limits_(limits),
        deadline_(deadline) {}

  // Takes subtrees of the root in key order, starting at the fraction `start` of them.
  Profile explore_subtrees(double start, std::span<std::atomic_flag> are_taken) {
    const std::vector<Prefix> children =
        list_children({}, process_.run_batch({{Prefix{}}}).front());
    for (size_t offset = 0; offset < children.size(); ++offset) {
      const size_t index =
          (static_cast<size_t>(start * children.size()) + offset) % children.size();
      if (!are_taken[index % are_taken.size()].test_and_set())
        explore_schedules({&children[index], 1});
    }
    std::ranges::copy(process_.get_counters(), profile_.counters.begin());
    profile_.cpu_seconds = process_.get_cpu_seconds();
    return profile_;
  }

 private:
  std::vector<Prefix> list_children(const Prefix& prefix,
                                    const runtime_api::ScheduleResult& result) {
    if (result.summary.status != runtime_api::ScheduleStatus::kExecuted) {
      ++profile_.counts_by_problem[result.detail];
    } else if (!result.findings.empty()) {
      ++profile_.counts_by_problem[result.findings.front().message];
    }
    std::vector<Prefix> children;
    const ChildFilter filter =
        limits_.get_child_filter(prefix.size(), result.summary.preemption_count);
    for (ChildCursor cursor(result.switch_points, filter); cursor.is_valid();
         cursor.advance_cursor()) {
      children.emplace_back(prefix).push_back(cursor.get_switch());
    }
    return children;
  }

  void explore_schedules(std::span<const Prefix> prefixes) {
    constexpr size_t kMaxBatchSize = 128;
    constexpr uint32_t kBatchTimeMs = 20;
    while (!prefixes.empty() && std::chrono::steady_clock::now() < deadline_) {
      const auto batch = prefixes.first(std::min(prefixes.size(), kMaxBatchSize));
      for (const auto& result : process_.run_batch({{batch.begin(), batch.end()}, kBatchTimeMs})) {
        explore_schedules(list_children(prefixes.front(), result));
        prefixes = prefixes.subspan(1);
      }
    }
  }

  const SharedCacheLane lane_;
  TestProcess process_;
  const TreeLimits limits_;
  const Deadline deadline_;
  Profile profile_;
};

Profile profile_program(const ProgramImage& image, TreeLimits limits, int job_count, int seconds) {
  constexpr size_t kMaxSubtreeCount = 1 << 24;
  std::vector<std::atomic_flag> are_taken(kMaxSubtreeCount);
  const Deadline deadline = std::chrono::steady_clock::now() + std::chrono::seconds(seconds);
  std::vector<std::future<Profile>> jobs;
  for (int index = 0; index < job_count; ++index) {
    jobs.push_back(std::async(std::launch::async, [&, index] {
      return Job(image, limits, deadline).explore_subtrees((index + 0.5) / job_count, are_taken);
    }));
  }
  Profile total;
  for (std::future<Profile>& job : jobs) total.add_profile(job.get());
  return total;
}

void print_profile(const std::string& name, const Profile& profile, int job_count) {
  const auto divide = [&](runtime_api::Counter dividend, runtime_api::Counter divisor) {
    return static_cast<double>(profile.counters[dividend]) / profile.counters[divisor];
  };
  const auto get_mean = [&](runtime_api::Counter counter) {
    return divide(counter, kScheduleCount);
  };
  const auto get_percent = [&](runtime_api::Counter phase) {
    return 100 * divide(phase, kTotalTicks);
  };
  const uint64_t schedule_count = profile.counters[kScheduleCount];
  fmt::print(
      "{}: schedules={} core_ms={:.3f} executed={:.2f}% steps={:.0f} hits={:.0f} "
      "imports={:.2f} misses={:.2f} evictions={} run={:.0f}% record={:.0f}% share={:.0f}% "
      "evict={:.0f}% predicted={:.1f}% predict={:.0f}% followed={:.1f}% late={:.1f}% align={:.0f}% "
      "ahead={:.0f}% ahead_used={:.0f}% "
      "parts={:.2f} fused={:.0f} failed_speculations={}\n",
      name, schedule_count, 1000 * profile.cpu_seconds / schedule_count,
      100 * get_mean(kMissAccessCount) * job_count / profile.counters[kRootAccessCount],
      get_mean(kStepCount), get_mean(kHitCount), get_mean(kImportCount), get_mean(kMissCount),
      profile.counters[kEvictionCount], get_percent(kRunTicks), get_percent(kRecordTicks),
      get_percent(kShareTicks), get_percent(kEvictionTicks), 100 * get_mean(kPredictedCount),
      get_percent(kPredictionTicks), 100 * divide(kFollowedCount, kHitCount),
      100 * divide(kLateWriteCount, kHitCount), get_percent(kAlignmentTicks),
      100 * get_mean(kRunAheadCount), 100 * get_mean(kRunAheadUseCount), get_mean(kPartCount),
      get_mean(kFusedStepCount), profile.counters[kFailedSpeculationCount]);
  for (const auto& [problem, count] : profile.counts_by_problem)
    fmt::print("  {} x {}\n", count, problem);
  std::fflush(stdout);
}

}  // namespace
}  // namespace heddle

int main(int argument_count, char** arguments) {
  using namespace heddle;
  if (argument_count != 5) {
    fmt::print(stderr, "usage: profile_executor SUITE NAME_PATTERN JOBS SECONDS_PER_PROGRAM\n");
    return 2;
  }
  const int job_count = std::stoi(arguments[3]);
  for (const SuiteProgram& program : read_suite_file(arguments[1], {}).programs) {
    if (fnmatch(arguments[2], program.name.c_str(), FNM_EXTMATCH) != 0) continue;
    const ProgramImage image(load_entries({program}).front().get_value(),
                             std::filesystem::temp_directory_path());
    const TreeLimits limits{static_cast<uint32_t>(*program.options.bound),
                            program.options.max_switches};
    print_profile(program.name, profile_program(image, limits, job_count, std::stoi(arguments[4])),
                  job_count);
  }
}
