// Predicts the core time of a suite on separate one-core workers, from samples of its full-size
// trees. docs/contributors/night-benchmark.md has the method.

#include <fmt/core.h>
#include <fnmatch.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <mutex>
#include <numeric>

#include "base/clock.h"
#include "base/file.h"
#include "base/parallel.h"
#include "base/subprocess.h"
#include "execution/executor/factory.h"
#include "frontend/suite/suite.h"
#include "schedule_sampler.h"
#include "search/explorer/tree_walk.h"

namespace heddle {
namespace {

struct Options {
  std::string suite_path;
  std::string pattern = "*";
  size_t job_count = get_available_core_count();
  size_t sample_count = 32;
  uint64_t seed = 0;
  std::filesystem::path sample_directory;
  // A sample is a chain of windows. The first windows, and the start of each, only fill the cache.
  uint32_t window_count = 4;
  uint32_t warm_up_window_count = 2;
  // In schedules per thread of the program. Half as many come first, as the window's warm-up.
  uint64_t window_size = 4;
  // Whether each window of a chain is a whole subtree, which may not fit into the cache.
  bool runs_whole_subtrees = false;
  bool prints_samples = false;
  bool uses_replay = false;
};

struct Measurement {
  uint64_t schedule_count = 0;
  uint64_t fallback_count = 0;
  double core_seconds = 0;
  uint64_t record_hash = 0;  // A sum, so that it does not depend on the order of the samples.

  void add_measurement(const Measurement& other) {
    schedule_count += other.schedule_count;
    fallback_count += other.fallback_count;
    core_seconds += other.core_seconds;
    record_hash += other.record_hash;
  }
  double get_core_ms_per_schedule() const { return 1000 * core_seconds / schedule_count; }
};

struct ProgramTask {
  std::string name;
  Program program;
  TreeLimits limits;
  TreeSample sample;
  size_t started_count = 0;
  size_t finished_count = 0;
  double elapsed_seconds = 0;  // Of the finished samples, with their warm-up.
  Measurement total;

  double estimate_unstarted_seconds() const {
    constexpr double kUnknownSampleSeconds = 1e6;
    const auto count = static_cast<double>(sample.schedules.size() - started_count);
    if (started_count == 0) return count * kUnknownSampleSeconds;
    return count * (elapsed_seconds + 1) / (finished_count + 1);
  }
};

uint64_t hash_record(const Record& record) {
  uint64_t hash = record.fingerprint + record.findings.size();
  for (const SwitchPointSpan& span : record.switch_points) {
    hash = 31 * hash + (uint64_t{span.first_step} + 1) * span.step_count * span.alternatives.size();
  }
  return hash;
}

// A production executor with a cache of its own.
class Job {
 public:
  Job(const ProgramTask& task, ExecutorKind kind)
      : limits_(task.limits),
        executor_(create_executor(task.program, kind, directory_.get_path())) {}

  Executor& get_executor() { return *executor_; }

  // Each window starts at the same key, but with the entries from the first preemption on one step
  // earlier. Where a coordinator would form no chain, a window continues the previous one.
  Measurement run_chain(const SampledSchedule& schedule, uint64_t window_size,
                        const Options& options) {
    const size_t chain_index = schedule.first_preemption_index;
    const bool is_chain = chain_index + 1 < schedule.prefix.size() &&
                          !schedule.prefix[chain_index].choice.is_deviation();
    const uint32_t total_count = options.warm_up_window_count + options.window_count;
    const bool is_whole = is_chain && options.runs_whole_subtrees;
    Measurement total;
    std::optional<TreeWalk> walk;
    for (uint32_t window = 0; window < total_count; ++window) {
      if (is_chain || window == 0) {
        Prefix key = schedule.prefix;
        for (PrefixEntry& entry : std::span(key).subspan(is_chain ? chain_index : key.size()))
          entry.step = std::max(entry.step + total_count / 2, window) - window;
        if (is_whole) key.resize(chain_index + 1);
        record_hashes_.clear();
        walk.emplace(schedule.preemption_count, limits_.max_switches,
                     is_whole ? get_subtree_range(key) : KeyRange{key});
      }
      if (!is_whole) run_window(*walk, window_size / 2);
      const Measurement measurement = run_window(*walk, is_whole ? UINT64_MAX : window_size);
      if (window >= options.warm_up_window_count) total.add_measurement(measurement);
    }
    return total;
  }

 private:
  double get_core_seconds() const {
    return executor_->get_cpu_seconds() + 1e-6 * get_thread_cpu_time_us();
  }

  // Which schedules a window has depends on no clock, so two builds run the same ones.
  Measurement run_window(TreeWalk& walk, uint64_t schedule_count) {
    constexpr size_t kBatchSize = 32;
    constexpr uint32_t kBatchTimeMs = 3'600'000;
    Measurement measurement{.core_seconds = -get_core_seconds()};
    while (record_hashes_.size() < schedule_count && !walk.is_finished()) {
      walk.plan_batch(std::min(kBatchSize, schedule_count - record_hashes_.size()));
      walk.accept_executions(walk.execute_batch(*executor_, kBatchTimeMs),
                             [&](Execution& execution) {
                               ++measurement.schedule_count;
                               measurement.fallback_count += execution.fallback_reason.has_value();
                               record_hashes_.push_back(hash_record(execution.record));
                             });
    }
    const auto end = record_hashes_.begin() + std::min(record_hashes_.size(), schedule_count);
    measurement.record_hash = std::accumulate(record_hashes_.begin(), end, uint64_t{0});
    record_hashes_.erase(record_hashes_.begin(), end);
    measurement.core_seconds += get_core_seconds();
    return measurement;
  }

  const TreeLimits limits_;
  const TemporaryDirectory directory_;
  const std::unique_ptr<Executor> executor_;
  // A batch may end a few records after its window. They count for the next window's hash.
  std::vector<uint64_t> record_hashes_;
};

// A job stays with its program while that has samples left, as a worker does.
void run_samples(std::vector<ProgramTask>& tasks, std::mutex& mutex, const Options& options) {
  std::unique_lock lock(mutex);
  while (true) {
    ProgramTask& task =
        *std::ranges::max_element(tasks, {}, &ProgramTask::estimate_unstarted_seconds);
    if (task.estimate_unstarted_seconds() == 0) return;
    Job job(task, options.uses_replay ? ExecutorKind::kReplay : ExecutorKind::kAuto);
    while (task.started_count < task.sample.schedules.size()) {
      const SampledSchedule& schedule = task.sample.schedules[task.started_count++];
      lock.unlock();
      const int64_t start_us = get_steady_time_us();
      const Measurement measurement =
          job.run_chain(schedule, options.window_size * task.sample.thread_count, options);
      lock.lock();
      ++task.finished_count;
      task.elapsed_seconds += 1e-6 * (get_steady_time_us() - start_us);
      task.total.add_measurement(measurement);
      if (options.prints_samples) {
        fmt::print(stderr, "{} {}: {} schedules, {:.3f} core-ms each\n", task.name,
                   format_prefix(schedule.prefix), measurement.schedule_count,
                   measurement.get_core_ms_per_schedule());
      }
    }
  }
}

TreeSample load_or_draw_sample(const ProgramTask& task, const Options& options) {
  const bool is_stored = !options.sample_directory.empty();
  const std::filesystem::path path =
      options.sample_directory /
      fmt::format("{}.{}.{}.txt", task.name, options.sample_count, options.seed);
  if (is_stored && std::filesystem::exists(path)) return parse_tree_sample(read_file(path), path);
  TreeSample sample = sample_tree(Job(task, ExecutorKind::kAuto).get_executor(), task.limits,
                                  options.sample_count, options.seed);
  if (is_stored) {
    std::filesystem::create_directories(options.sample_directory);
    write_file_atomically(path, format_tree_sample(sample));
  }
  return sample;
}

void print_prediction(const std::vector<ProgramTask>& tasks) {
  fmt::print("{:24} {:>10} {:>9} {:>10} {:>9} {:>9}  record hash\n", "program", "schedules",
             "core-ms", "core-hours", "measured", "replayed");
  double total_hours = 0;
  double log_sum = 0;
  for (const ProgramTask& task : tasks) {
    const double core_ms = task.total.get_core_ms_per_schedule();
    const double hours = core_ms * task.sample.estimated_schedule_count / 3.6e6;
    fmt::print("{:24} {:10.3g} {:9.3f} {:10.1f} {:9} {:9}  {:016x}\n", task.name,
               task.sample.estimated_schedule_count, core_ms, hours, task.total.schedule_count,
               task.total.fallback_count, task.total.record_hash);
    total_hours += hours;
    log_sum += std::log(core_ms);
  }
  fmt::print("geometric mean: {:.3f} core-ms\ntotal: {:.1f} core-hours\n",
             std::exp(log_sum / tasks.size()), total_hours);
}

void predict_suite(const Options& options) {
  std::vector<SuiteProgram> entries = read_suite_file(options.suite_path, {}).programs;
  std::erase_if(entries, [&](const SuiteProgram& entry) {
    return fnmatch(options.pattern.c_str(), entry.name.c_str(), FNM_EXTMATCH) != 0;
  });
  if (entries.empty()) throw std::runtime_error("no program matches " + options.pattern);
  std::vector<ProgramTask> tasks(entries.size());
  run_in_parallel(tasks.size(), options.job_count, [&](size_t index) {
    const SuiteProgram& entry = entries[index];
    ProgramTask& task = tasks[index];
    task.name = entry.name;
    task.program = load_program(
        {entry.base_directory, entry.command, entry.options.files, entry.options.environment});
    task.limits = {static_cast<uint32_t>(*entry.options.bound), entry.options.max_switches};
    task.sample = load_or_draw_sample(task, options);
  });
  std::mutex mutex;
  run_in_parallel(options.job_count, options.job_count,
                  [&](size_t) { run_samples(tasks, mutex, options); });
  print_prediction(tasks);
}

}  // namespace
}  // namespace heddle

int main(int argument_count, char** arguments) try {
  heddle::Options options;
  CLI::App app("Predicts a suite's core time. Of its settings, only bound and max_switches apply.");
  app.option_defaults()->always_capture_default()->take_last();
  app.add_option("suite", options.suite_path)->required();
  app.add_option("--program", options.pattern, "A shell pattern of program names");
  app.add_option("--jobs", options.job_count)->check(CLI::PositiveNumber);
  app.add_option("--samples", options.sample_count, "Chains per program")
      ->check(CLI::PositiveNumber);
  app.add_option("--seed", options.seed);
  app.add_option(
      "--sample-directory", options.sample_directory,
      "Stores the keys and tree sizes of one suite, so that two builds run equal chains");
  app.add_option("--windows", options.window_count, "Measured windows per chain");
  app.add_option("--warm-up-windows", options.warm_up_window_count);
  app.add_option("--window-size", options.window_size, "Measured schedules per window and thread");
  app.add_flag("--whole-subtrees", options.runs_whole_subtrees,
               "Run each window of a chain from the start to the end of its subtree");
  app.add_flag("--print-samples", options.prints_samples);
  app.add_flag("--replay", options.uses_replay,
               "Use the reference executor, for its record hashes");
  CLI11_PARSE(app, argument_count, arguments);
  heddle::predict_suite(options);
} catch (const std::exception& error) {
  fmt::print(stderr, "predict_suite: {}\n", error.what());
  return 2;
}
