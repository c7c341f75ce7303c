#include "execution/executor/factory.h"

#include <unistd.h>

#include <mutex>
#include <set>

#include "base/error.h"
#include "execution/executor/auto_executor.h"
#include "execution/executor/image_cache.h"
#include "execution/executor/memory_budget.h"
#include "execution/executor/monitoring_executor.h"
#include "execution/executor/replay_executor.h"
#include "execution/executor/shrinking_executor.h"

namespace heddle {
namespace {

constexpr size_t kMaxLoadErrorBytes = 2'000;

// Builds the image on first use, and reports every failure but a refusal as kUnavailable.
class LazyExecutor final : public Executor {
 public:
  // Without an `image_cache`, the image is a private one in `work_directory`.
  LazyExecutor(Program program, ExecutorKind kind, std::filesystem::path work_directory,
               std::shared_ptr<ImageCache> image_cache)
      : program_(std::move(program)),
        kind_(kind),
        work_directory_(std::move(work_directory)),
        image_cache_(std::move(image_cache)) {}

  ~LazyExecutor() override {
    executor_.reset();
    // It fails while another executor has a lane.
    if (image_cache_ && entry_) rmdir(entry_->lane_directory.c_str());
  }

  std::vector<Execution> execute_schedules(std::span<const Prefix> prefixes,
                                           uint32_t time_budget_ms) override {
    if (prefixes.empty()) return {};
    std::vector<Execution> executions =
        call_executor(&Executor::execute_schedules, prefixes, time_budget_ms);
    for (const Execution& execution : executions) record_record(execution.record);
    return executions;
  }

  Execution sample_schedule(uint64_t seed, uint32_t depth) override {
    Execution execution = call_executor(&Executor::sample_schedule, seed, depth);
    record_record(execution.record);
    return execution;
  }

  void reset_examples(const KeyRange& range) override {
    if (executor_) executor_->reset_examples(range);
  }

  void swap_examples() override {
    if (executor_) executor_->swap_examples();
  }

  void verify_files() override {
    if (!program_.manifest.load_error.empty()) return;
    if (!entry_) return create_image();
    const VerificationDepth depth = std::exchange(has_new_problem_, false)
                                        ? VerificationDepth::kAllFiles
                                        : VerificationDepth::kRateLimitedFiles;
    image_cache_ ? image_cache_->verify_image(*entry_, depth) : entry_->image.verify_files(depth);
  }

  double get_cpu_seconds() const override { return executor_ ? executor_->get_cpu_seconds() : 0; }
  ActivityTimes get_memoizer_times() const override {
    return executor_ ? executor_->get_memoizer_times() : ActivityTimes();
  }

  void cancel_execution() override {
    const std::lock_guard lock(mutex_);
    is_cancelled_ = true;
    if (executor_) executor_->cancel_execution();
  }

 private:
  template <typename Value, typename... Arguments>
  Value call_executor(Value (Executor::*method)(Arguments...), Arguments... arguments) {
    try {
      return (get_executor().*method)(arguments...);
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::kPermissionDenied) throw;
      throw Error(ErrorCode::kUnavailable, error.what());
    } catch (const std::exception& error) {
      throw Error(ErrorCode::kUnavailable, error.what());
    }
  }

  // A damaged file must never cause a reported bug or divergence, whatever reading it costs.
  void record_record(const Record& record) {
    has_new_problem_ |= record.divergence.has_value();
    for (const Finding& finding : record.findings) {
      if (seen_bugs_.contains(std::tie(finding.kind, finding.location))) continue;
      seen_bugs_.emplace(finding.kind, finding.location);
      has_new_problem_ = true;
    }
  }

  void create_image() {
    check_machine_support();
    if (image_cache_) {
      entry_ = image_cache_->get_image(program_);
    } else {
      std::filesystem::create_directories(work_directory_);
      entry_ = {ProgramImage(program_, work_directory_), work_directory_};
    }
  }

  Executor& get_executor() {
    if (const std::string& cause = program_.manifest.load_error; !cause.empty()) {
      throw Error(ErrorCode::kPermissionDenied,
                  make_record_text("the program cannot be loaded: " + cause, kMaxLoadErrorBytes));
    }
    if (!entry_) create_image();
    const ProgramImage& image = entry_->image;
    const std::lock_guard lock(mutex_);
    if (is_cancelled_) throw Error(ErrorCode::kUnavailable, "the execution was cancelled");
    if (executor_) return *executor_;
    std::unique_ptr<Executor> executor;
    if (kind_ == ExecutorKind::kAuto) {
      executor = std::make_unique<AutoExecutor>(image, entry_->lane_directory);
    } else {
      executor = std::make_unique<ReplayExecutor>(image);
    }
    if (!program_.manifest.monitored_code.empty()) {
      executor =
          std::make_unique<MonitoringExecutor>(image, entry_->lane_directory, std::move(executor));
    }
    executor_ = std::make_unique<ShrinkingExecutor>(image, std::move(executor));
    return *executor_;
  }

  const Program program_;
  const ExecutorKind kind_;
  const std::filesystem::path work_directory_;
  const std::shared_ptr<ImageCache> image_cache_;
  std::optional<ImageCache::Entry> entry_;
  std::set<std::tuple<Outcome, std::string>, std::less<>> seen_bugs_;
  bool has_new_problem_ = false;  // Since the last verification.

  std::mutex mutex_;  // Guards is_cancelled_, and executor_ against cancel_execution.
  bool is_cancelled_ = false;
  std::unique_ptr<Executor> executor_;
};

}  // namespace

std::unique_ptr<Executor> create_executor(const Program& program, ExecutorKind kind,
                                          const std::filesystem::path& work_directory) {
  return std::make_unique<LazyExecutor>(program, kind, work_directory, nullptr);
}

std::unique_ptr<Executor> create_executor(const Program& program, ExecutorKind kind,
                                          std::shared_ptr<ImageCache> image_cache) {
  return std::make_unique<LazyExecutor>(program, kind, "", std::move(image_cache));
}

void check_machine_support() {
  if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("bmi2") ||
      !__builtin_cpu_supports("fma")) {
    throw Error(ErrorCode::kUnavailable,
                "this CPU lacks AVX2, BMI2 or FMA, so glibc would run other code than on the other "
                "workers; use an x86-64-v3 CPU");
  }
  get_job_memory_budget_bytes();
  check_sandbox_support();
}

}  // namespace heddle
