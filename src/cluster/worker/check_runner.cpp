#include "cluster/worker/check_runner.h"

namespace heddle {
namespace {

constexpr size_t kMaxQueuedCheckCount = 4;
constexpr uint64_t kMinMemoryForCheckBytes = uint64_t{512} << 20;

}  // namespace

CheckRunner::CheckRunner(EventLoop& loop, const WorkerOptions& options,
                         std::shared_ptr<WorkerEnvironment> environment, ArtifactCache& artifacts,
                         std::deque<ExecutionSlot>& slots,
                         std::function<void(CheckResult)> on_result)
    : options_(options),
      environment_(std::move(environment)),
      artifacts_(artifacts),
      slots_(slots),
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
  execution_ = std::make_shared<CheckExecution>(commands_.front(), options_);
  scope_.post_task(kCheckTimeoutMs, [execution = std::weak_ptr(execution_)] {
    if (const auto running = execution.lock()) running->cancel_check();
  });
  const Callback<CheckResult> on_done =
      scope_.bind_callback(std::bind_front(&CheckRunner::finish_check, this));
  for (ExecutionSlot& slot : slots_) {
    if (!commands_.front().is_trial() && slot.start_check(execution_, on_done)) return;
  }
  const auto run_check = [this, on_done](const PinnedManifest& manifest) {
    scope_.run_blocking_task<CheckResult>(
        [execution = execution_, environment = environment_, manifest] {
          return execution->run_on_new_executor({environment}, *manifest);
        },
        on_done);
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
