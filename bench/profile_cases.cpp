// Explores the cases of a suite one after another, as a worker's slot does but without storage, and
// prints the mean CPU time of each phase, with that of the test processes.
//
// Usage: profile_cases SUITE WORK_DIRECTORY

#include <fmt/core.h>
#include <sys/resource.h>

#include <map>
#include <string>

#include "execution/executor/factory.h"
#include "execution/executor/image_cache.h"
#include "frontend/suite/submission.h"
#include "search/schedule/tree.h"

namespace heddle {
namespace {

// A child counts once it has been reaped.
double get_cpu_time_ms(int scope) {
  rusage usage{};
  getrusage(scope, &usage);
  return 1e3 * static_cast<double>(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
         1e-3 * static_cast<double>(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec);
}

class PhaseTimer {
 public:
  // The time of test processes counts only in the phases that pass their `executor`.
  void finish_phase(const std::string& name, const Executor* executor = nullptr) {
    const Times now{get_cpu_time_ms(RUSAGE_SELF), executor ? 1e3 * executor->get_cpu_seconds() : 0};
    if (executor == nullptr) start_.child_ms = 0;
    totals_[name].own_ms += now.own_ms - start_.own_ms;
    totals_[name].child_ms += now.child_ms - start_.child_ms;
    start_ = now;
  }

  void print_means(double case_count) const {
    for (const auto& [name, times] : totals_) {
      fmt::print("{:16} {:7.2f} ms own {:7.2f} ms in test processes\n", name,
                 times.own_ms / case_count, times.child_ms / case_count);
    }
  }

 private:
  struct Times {
    double own_ms = 0;
    double child_ms = 0;
  };

  Times start_;
  std::map<std::string, Times> totals_;
};

// Returns the number of schedules below `parent`.
size_t explore_children(Executor& executor, const TreeLimits& limits, const Record& parent) {
  constexpr uint32_t kTimeBudgetMs = 20;
  std::vector<Prefix> children;
  for (ChildCursor cursor(parent.switch_points,
                          limits.get_child_filter(parent.prefix.size(), parent.preemption_count));
       cursor.is_valid(); cursor.advance_cursor()) {
    children.emplace_back(parent.prefix).push_back(cursor.get_switch());
  }
  size_t count = children.size();
  for (std::span<const Prefix> rest = children; !rest.empty();) {
    for (const Execution& execution : executor.execute_schedules(rest, kTimeBudgetMs)) {
      count += explore_children(executor, limits, execution.record);
      rest = rest.subspan(1);
    }
  }
  return count;
}

void profile_suite(const Suite& suite, const std::filesystem::path& work_directory) {
  PhaseTimer timer;
  const Submission submission = load_submission(suite);
  timer.finish_phase("1 load and split");
  size_t schedule_count = 0;
  auto image_cache = std::make_shared<ImageCache>(work_directory, "");
  for (const auto& entry : submission.programs) {
    auto executor = create_executor(entry.program, ExecutorKind::kAuto, image_cache);
    executor->verify_files();
    timer.finish_phase("2 create");
    const Prefix root;
    const Record record = executor->execute_schedules({&root, 1}, 0).front().record;
    timer.finish_phase("3 root", executor.get());
    schedule_count += 1 + explore_children(*executor, entry.limits, record);
    timer.finish_phase("4 other schedules", executor.get());
    executor->verify_files();
    timer.finish_phase("5 verify files", executor.get());
    executor.reset();
    timer.finish_phase("6 destroy");
  }
  image_cache.reset();
  timer.finish_phase("6 destroy");
  fmt::print("total {:.2f} core-ms per case\n",
             (get_cpu_time_ms(RUSAGE_SELF) + get_cpu_time_ms(RUSAGE_CHILDREN)) /
                 static_cast<double>(submission.programs.size()));
  fmt::print("{} cases, {} schedules\n", submission.programs.size(), schedule_count);
  timer.print_means(static_cast<double>(submission.programs.size()));
}

}  // namespace
}  // namespace heddle

int main(int argument_count, char** arguments) {
  if (argument_count != 3) {
    fmt::print(stderr, "usage: profile_cases SUITE WORK_DIRECTORY\n");
    return 2;
  }
  heddle::profile_suite(heddle::read_suite_file(arguments[1], {}), arguments[2]);
}
