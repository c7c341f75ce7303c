#include "execution/executor/factory.h"

#include <unistd.h>

#include <atomic>
#include <mutex>

#include "base/error.h"
#include "execution/executor/auto_executor.h"
#include "execution/executor/memory_budget.h"
#include "execution/executor/monitoring_executor.h"
#include "execution/executor/replay_executor.h"
#include "execution/executor/shrinking_executor.h"

namespace heddle {
namespace {

// Counts the executors of this process whose files were damaged. They may have shared wrong
// segments, so all executors that existed then are invalid, and later ones share a new cache.
std::atomic<uint64_t> damaged_image_count = 0;

// Builds the image on first use, and reports every failure but a refusal as kUnavailable.
class LazyExecutor final : public Executor {
 public:
  LazyExecutor(Program program, ExecutorKind kind, std::filesystem::path work_directory,
               std::filesystem::path shared_cache_directory)
      : program_(std::move(program)),
        kind_(kind),
        work_directory_(std::move(work_directory)),
        shared_cache_directory_(
            damage_count_ == 0 ? std::move(shared_cache_directory)
                               : work_directory_ / ("shared-" + std::to_string(damage_count_))) {}

  ~LazyExecutor() override {
    executor_.reset();
    image_.reset();
    if (lane_directory_ == shared_cache_directory_) return;
    rmdir(lane_directory_.c_str());  // It fails while another executor has a lane.
    remove_unused_pool_files(pool_directory_);
  }

  std::vector<Execution> execute_schedules(std::span<const Prefix> prefixes,
                                           uint32_t time_budget_ms) override {
    if (prefixes.empty()) return {};
    return call_executor(&Executor::execute_schedules, prefixes, time_budget_ms);
  }

  Execution sample_schedule(uint64_t seed, uint32_t depth) override {
    return call_executor(&Executor::sample_schedule, seed, depth);
  }

  void reset_examples() override {
    if (executor_) executor_->reset_examples();
  }

  void verify_files() override {
    if (!image_) {
      create_image();
      // An executor must use only the segments of those whose files it verifies.
      lane_directory_ /= image_->get_file_verifier().share_files(pool_directory_);
      return;
    }
    if (damage_count_ != damaged_image_count) {
      throw Error(ErrorCode::kCorruptData, "a file of this worker has changed while it was in use");
    }
    try {
      image_->get_file_verifier().verify_files();
    } catch (const Error&) {
      ++damaged_image_count;
      throw;
    }
  }

  double get_cpu_seconds() const override { return executor_ ? executor_->get_cpu_seconds() : 0; }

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

  void create_image() {
    check_machine_support();
    std::filesystem::create_directories(work_directory_);
    image_.emplace(program_, work_directory_);
  }

  Executor& get_executor() {
    if (!image_) create_image();
    const std::lock_guard lock(mutex_);
    if (is_cancelled_) throw Error(ErrorCode::kUnavailable, "the execution was cancelled");
    if (executor_) return *executor_;
    std::unique_ptr<Executor> executor;
    if (kind_ == ExecutorKind::kAuto) {
      executor = std::make_unique<AutoExecutor>(*image_, lane_directory_);
    } else {
      executor = std::make_unique<ReplayExecutor>(*image_);
    }
    if (!program_.manifest.monitored_code.empty()) {
      executor =
          std::make_unique<MonitoringExecutor>(*image_, lane_directory_, std::move(executor));
    }
    executor_ = std::make_unique<ShrinkingExecutor>(*image_, std::move(executor));
    return *executor_;
  }

  const Program program_;
  const ExecutorKind kind_;
  const std::filesystem::path work_directory_;
  const uint64_t damage_count_ = damaged_image_count;
  const std::filesystem::path shared_cache_directory_;
  const std::filesystem::path pool_directory_ = shared_cache_directory_ / "files";
  std::filesystem::path lane_directory_ = shared_cache_directory_;
  std::optional<ProgramImage> image_;

  std::mutex mutex_;  // Guards is_cancelled_, and executor_ against cancel_execution.
  bool is_cancelled_ = false;
  std::unique_ptr<Executor> executor_;
};

}  // namespace

std::unique_ptr<Executor> create_executor(const Program& program, ExecutorKind kind,
                                          const std::filesystem::path& work_directory,
                                          const std::filesystem::path& shared_cache_directory) {
  return std::make_unique<LazyExecutor>(
      program, kind, work_directory,
      shared_cache_directory.empty() ? work_directory : shared_cache_directory);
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
