#include "cluster/worker/check_runner.h"

#include <algorithm>

#include "search/chunk/chunk_reader.h"

namespace heddle {
namespace {

constexpr size_t kMaxQueuedCheckCount = 4;
constexpr uint64_t kMinMemoryForCheckBytes = uint64_t{512} << 20;
// With this many, one check finds 1% of wrong records with a probability of 92%.
constexpr uint64_t kCheckedScheduleCount = 256;
constexpr int kMaxReportedHashCount = 1'024;
constexpr int64_t kCheckSliceUs = 5'000;
// A check of slow schedules ends after this time. A trial must get at least as far.
constexpr int64_t kMaxCheckTimeUs = 2'000'000;
constexpr int64_t kMaxTrialTimeUs = 2 * kMaxCheckTimeUs;

// Each chunk repeats the ancestors of its first key, so only ascending prefixes count.
void add_record_hashes(CheckResult& result) {
  std::optional<Prefix> last_prefix;
  for (const std::string& chunk : result.chunks) {
    for (ChunkReader reader(chunk); reader.read_record();) {
      if (result.report.record_hashes_size() == kMaxReportedHashCount) return;
      if (last_prefix && reader.get_record().prefix <= *last_prefix) continue;
      last_prefix = reader.get_record().prefix;
      result.report.add_record_hashes(reader.get_record().compute_hash());
    }
  }
}

}  // namespace

class CheckRunner::CheckExecution {
 public:
  CheckExecution(const v1::CheckCommand& command, const WorkerOptions& options,
                 const std::shared_ptr<WorkerEnvironment>& environment)
      : command_(command),
        range_(command.assignment(), command.lease(), options),
        session_{environment, std::make_shared<SlotTimer>(environment, options.node_name, 0)} {}

  // Blocks.
  CheckResult run_check(const Manifest& manifest) {
    const int64_t start_time_us = get_time_us();
    CheckResult result;
    const Result<> outcome = capture_result([&] { run_range(manifest, result); });
    std::unique_lock lock(mutex_);
    std::unique_ptr<Executor> executor = std::move(session_.executor);
    lock.unlock();
    executor.reset();
    if (!outcome.is_ok() || range_.build_report().blocked_count() > 0 || result.chunks.empty()) {
      result = {};
      result.report.set_has_failed(true);
    }
    if (command_.is_trial()) add_record_hashes(result);
    if (!command_.stores_records()) result.chunks.clear();
    result.report.set_busy_time_us(get_time_us() - start_time_us);
    return result;
  }

  // Callable from any thread.
  void cancel_check() {
    const std::lock_guard lock(mutex_);
    range_.truncate_range({});
    if (session_.executor) session_.executor->cancel_execution();
  }

 private:
  int64_t get_time_us() const { return session_.environment->get_monotonic_time_us(); }

  // A check lasts at least as long as its executor took to start, which halves that overhead.
  void run_range(const Manifest& manifest, CheckResult& result) {
    const int64_t creation_time_us = get_time_us();
    std::unique_ptr<Executor> executor = session_.environment->create_executor(
        manifest, command_.assignment().use_replay_executor());
    {
      const std::lock_guard lock(mutex_);
      session_.executor = std::move(executor);
    }
    session_.warm_up_executor();
    const int64_t start_time_us = get_time_us();
    const int64_t min_time_us = command_.is_trial() ? 0 : start_time_us - creation_time_us;
    const int64_t max_time_us = command_.is_trial() ? kMaxTrialTimeUs : kMaxCheckTimeUs;
    uint64_t executed_count = 0;
    for (bool is_finished = false; !is_finished;) {
      SliceResult slice = range_.run_slice(session_, kCheckSliceUs);
      std::ranges::move(slice.chunks, std::back_inserter(result.chunks));
      is_finished = slice.is_finished;
      executed_count += slice.executed_count;
      const int64_t elapsed_us = get_time_us() - start_time_us;
      if (!range_.is_seeking() &&
          (elapsed_us >= max_time_us ||
           (elapsed_us >= min_time_us && executed_count >= kCheckedScheduleCount))) {
        range_.truncate_range({});
      }
    }
  }

  const v1::CheckCommand command_;
  RangeExecution range_;
  std::mutex mutex_;  // For session_.executor.
  ExecutorSession session_;
};

CheckRunner::CheckRunner(EventLoop& loop, const WorkerOptions& options,
                         std::shared_ptr<WorkerEnvironment> environment, ArtifactCache& artifacts,
                         std::function<void(CheckResult)> on_result)
    : options_(options),
      environment_(std::move(environment)),
      artifacts_(artifacts),
      on_result_(std::move(on_result)),
      scope_(loop) {}

CheckRunner::~CheckRunner() { cancel_checks(); }

void CheckRunner::add_check(const v1::CheckCommand& command) {
  if (commands_.size() == kMaxQueuedCheckCount ||
      environment_->get_available_memory_bytes() < kMinMemoryForCheckBytes) {
    CheckResult result;
    result.report.set_has_failed(true);
    return report_result(command, std::move(result));
  }
  commands_.push_back(command);
  if (commands_.size() == 1) start_check();
}

void CheckRunner::cancel_checks() {
  if (!execution_) return;
  commands_.resize(1);
  execution_->cancel_check();
}

void CheckRunner::start_check() {
  execution_ = std::make_shared<CheckExecution>(commands_.front(), options_, environment_);
  scope_.post_task(kCheckTimeoutMs, [execution = std::weak_ptr(execution_)] {
    if (const auto running = execution.lock()) running->cancel_check();
  });
  const Callback<CheckResult> on_done = std::bind_front(&CheckRunner::finish_check, this);
  const auto run_check = [this, on_done](const PinnedManifest& manifest) {
    scope_.run_blocking_task<CheckResult>(
        [execution = execution_, manifest] { return execution->run_check(*manifest); }, on_done);
  };
  const v1::AssignCommand& assignment = commands_.front().assignment();
  artifacts_.fetch_program(
      assignment.manifest_id(), assignment.manifest_patch(),
      scope_.bind_callback(chain_callback<PinnedManifest>(on_done, run_check)));
}

void CheckRunner::finish_check(Result<CheckResult> result) {
  if (!result.is_ok()) {
    result = CheckResult();
    result.get_value().report.set_has_failed(true);
  }
  report_result(commands_.front(), std::move(result.get_value()));
  execution_.reset();
  commands_.pop_front();
  if (!commands_.empty()) start_check();
}

void CheckRunner::report_result(const v1::CheckCommand& command, CheckResult result) const {
  result.report.set_check_id(command.check_id());
  *result.report.mutable_program() = command.assignment().program();
  on_result_(std::move(result));
}

}  // namespace heddle
