#include "cluster/worker/batch_execution.h"

#include <algorithm>

#include "base/log.h"

namespace heddle {

BatchExecution::BatchExecution(v1::BatchCommand command, const WorkerOptions& options,
                               std::shared_ptr<WorkerEnvironment> environment,
                               std::shared_ptr<SlotTimer> timer, ArtifactCache& artifacts,
                               EventLoop& loop)
    : command_(std::move(command)),
      options_(options),
      environment_(std::move(environment)),
      timer_(std::move(timer)),
      artifacts_(artifacts),
      start_time_ms_(loop.get_monotonic_time_ms()),
      scope_(loop) {
  *result_.report.mutable_program() = command_.batch().program();
  fetch_next_program();
}

bool BatchExecution::is_finished() const {
  return is_stopped_ || next_index_ == command_.items_size() ||
         (next_index_ > 0 && scope_.get_time_ms() - start_time_ms_ > command_.time_limit_ms());
}

void BatchExecution::stop_batch() {
  is_stopped_ = true;
  if (running_item_) running_item_->cancel_item();
}

void BatchExecution::fetch_next_program() {
  next_manifest_.reset();
  if (next_index_ == command_.items_size()) return;
  const v1::AssignCommand& assignment = command_.items(next_index_).assignment();
  artifacts_.fetch_program(assignment.manifest_id(), assignment.manifest_patch(),
                           scope_.bind_callback([this](Result<PinnedManifest> manifest) {
                             next_manifest_ = std::move(manifest);
                             start_item_if_fetched();
                           }));
}

void BatchExecution::run_next_item(EventLoop::Task on_done) {
  on_item_done_ = std::move(on_done);
  start_item_if_fetched();
}

void BatchExecution::start_item_if_fetched() {
  if (!on_item_done_ || running_item_ || !next_manifest_) return;
  Result<PinnedManifest> manifest = std::move(*next_manifest_);
  if (!manifest.is_ok() && manifest.get_error().get_code() == ErrorCode::kUnavailable) {
    result_.download_error = manifest.get_error();
    is_stopped_ = true;
  }
  if (is_stopped_) return scope_.post_task(0, std::exchange(on_item_done_, nullptr));

  running_item_ = std::make_shared<BatchItemExecution>(
      std::move(*command_.mutable_items(next_index_++)), options_,
      ExecutorSession{environment_, timer_}, scope_.get_loop().generate_random_number());
  has_item_timed_out_ = false;
  scope_.post_task(command_.item_timeout_ms(), [this, index = next_index_] {
    if (!running_item_ || next_index_ != index) return;
    has_item_timed_out_ = true;
    running_item_->cancel_item();
  });
  scope_.run_blocking_task<BatchItemResult>(
      [item = running_item_, manifest = std::move(manifest)] { return item->run_item(manifest); },
      std::bind_front(&BatchExecution::finish_item, this));
  fetch_next_program();
}

void BatchExecution::finish_item(Result<BatchItemResult> result) {
  running_item_.reset();
  if (!result.is_ok()) {
    log_warning("cannot run a batch item", {{"cause", result.get_error().what()}});
    v1::BatchItemReport report;
    *report.mutable_program() = command_.batch().program();
    report.mutable_program()->set_program_index(command_.batch().program_indexes(next_index_ - 1));
    report.set_has_failed(true);
    result = BatchItemResult{std::move(report)};
  }
  BatchItemResult& item = result.get_value();
  if (has_item_timed_out_) item.report.set_has_failed(true);
  if (item.suspects_files) artifacts_.invalidate_files();
  // The other items would probably fail too, and another worker may be able to run them.
  is_stopped_ |= std::ranges::any_of(item.report.leases(), &v1::LeaseReport::has_transient_failure);
  std::ranges::move(item.chunks, std::back_inserter(result_.chunks));
  *result_.report.add_items() = std::move(item.report);
  std::exchange(on_item_done_, nullptr)();
}

}  // namespace heddle
