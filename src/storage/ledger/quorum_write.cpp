#include <bit>

#include "storage/ledger/replica_set.h"
#include "storage/ledger/storage_methods.h"

namespace heddle {
namespace {

// A node that is this far behind gets no more writes until it answers. Repair supplies the rest.
constexpr uint64_t kMaxUnansweredWriteBytes = uint64_t{32} << 20;
constexpr uint64_t kRequestOverheadBytes = 8192;
// A write that some nodes have taken is stored twice if it moves to another group, so a short
// overload is waited out.
constexpr int64_t kMinFailoverAgeMs = 500;
constexpr int64_t kRefusalTimeoutMs = 1'000;

class QuorumWrite : public std::enable_shared_from_this<QuorumWrite> {
 public:
  QuorumWrite(ReplicaSet& replicas, std::shared_ptr<const QuorumRequest> request,
              std::function<bool()> has_alternative, Callback<> on_done)
      : replicas_(replicas),
        request_(std::move(request)),
        has_alternative_(std::move(has_alternative)),
        on_done_(std::move(on_done)),
        start_time_ms_(replicas.get_time_ms()),
        deadline_ms_(start_time_ms_ + replicas.timeout_ms),
        epochs_(replicas.get_node_count()),
        errors_(replicas.get_node_count()) {}

  void send_round() {
    is_retry_scheduled_ = false;
    if (!on_done_) return;
    if (has_timed_out()) return finish_write(replicas_.make_quorum_error("write to", errors_));
    // If a majority has acknowledged, then in different epochs, and all must acknowledge again.
    const bool repeats_all = is_majority(acknowledged_nodes_);
    const NodeMask skipped_nodes = pending_nodes_ | (repeats_all ? 0 : acknowledged_nodes_);
    for (size_t node = 0; node < epochs_.size(); ++node) {
      if ((skipped_nodes >> node & 1) == 0) send_message(node, request_->message);
    }
  }

 private:
  bool is_majority(NodeMask nodes) const {
    return std::cmp_greater_equal(std::popcount(nodes), get_majority_count(epochs_.size()));
  }

  bool has_timed_out() const {
    if (waiting_nodes_ != 0) return false;
    const int64_t now_ms = replicas_.get_time_ms();
    if (now_ms >= deadline_ms_) return true;
    const int64_t age_ms = now_ms - start_time_ms_;
    return is_majority(failed_nodes_) &&
           (age_ms >= request_->error_timeout_ms ||
            (age_ms >= kMinFailoverAgeMs && has_alternative_ && has_alternative_()));
  }

  void send_message(size_t node, const std::string& message) {
    if (replicas_.unanswered_write_bytes[node] >= kMaxUnansweredWriteBytes) {
      errors_[node] = "too many unanswered writes";
      return schedule_retry();
    }
    if (const auto entry = replicas_.upload_refusals.find({node, request_->upload_run_id});
        entry != replicas_.upload_refusals.end()) {
      UploadRefusal& refusal = entry->second;
      if (replicas_.get_time_ms() < refusal.retry_time_ms) {
        errors_[node] = refusal.error;
        failed_nodes_ |= 1U << node;
        return schedule_retry();
      }
      refusal.retry_time_ms = replicas_.get_time_ms() + kRefusalTimeoutMs;
    }
    const uint64_t byte_count = message.size() + kRequestOverheadBytes;
    replicas_.unanswered_write_bytes[node] += byte_count;
    pending_nodes_ |= 1U << node;
    if (errors_[node].empty()) errors_[node] = "no response";
    replicas_.transport.send_request(
        replicas_.node_names[node], request_->path, message,
        std::max<int64_t>(deadline_ms_ - replicas_.get_time_ms(), replicas_.timeout_ms / 10),
        replicas_.scope.bind_callback(
            [self = shared_from_this(), node, byte_count](Result<std::string> bytes) {
              self->replicas_.unanswered_write_bytes[node] -= byte_count;
              self->pending_nodes_ &= ~(1U << node);
              if (!bytes.is_ok()) return self->handle_response(node, bytes.get_error());
              self->handle_response(node, parse_message<v1::PutObjectResponse>(bytes.get_value()));
            }));
  }

  void handle_response(size_t node, Result<v1::PutObjectResponse> result) {
    if (!request_->upload_run_id.empty()) record_refusal(node, result);
    if (!result.is_ok()) {
      errors_[node] = result.get_error().what();
      failed_nodes_ |= 1U << node;
      record_overload();
      return replicas_.is_permanent_error(result.get_error(), node, denying_nodes_)
                 ? finish_write(result.get_error())
                 : schedule_retry();
    }
    failed_nodes_ &= ~(1U << node);
    const v1::PutObjectResponse& response = result.get_value();
    if (response.has_available_bytes())
      replicas_.available_bytes[node] = response.available_bytes();
    if (response.needs_content()) return send_content(node);
    errors_[node].clear();
    epochs_[node].assign(response.epoch().begin(), response.epoch().end());
    acknowledged_nodes_ |= 1U << node;
    if (contains_quorum(epochs_, acknowledged_nodes_)) return finish_write(std::monostate());
    record_overload();
    if (is_majority(acknowledged_nodes_)) {
      errors_[node] = "acknowledged in another epoch";
      schedule_retry();
    }
  }

  void record_refusal(size_t node, const Result<v1::PutObjectResponse>& result) {
    const std::pair key(node, request_->upload_run_id);
    if (!result.is_ok() && result.get_error().get_code() == ErrorCode::kUnavailable) {
      replicas_.upload_refusals[key].error = result.get_error().what();
    } else {
      replicas_.upload_refusals.erase(key);
    }
  }

  void record_overload() {
    if (is_majority(acknowledged_nodes_)) return;
    NodeMask nodes = acknowledged_nodes_;
    for (size_t node = 0; node < errors_.size(); ++node) {
      if (errors_[node].find(kOverloadMessage) != std::string::npos) nodes |= 1U << node;
    }
    if (is_majority(nodes)) replicas_.overload_time_ms = replicas_.get_time_ms();
  }

  void send_content(size_t node) {
    if (is_uploading_ || !on_done_) return send_message(node, request_->message_with_content);
    pending_nodes_ |= 1U << node;
    if (std::exchange(waiting_nodes_, waiting_nodes_ | 1U << node) != 0) return;
    replicas_.content_uploads.add_upload(
        request_->message_with_content.size(),
        [self = shared_from_this()](bool follows_failure) { self->start_upload(follows_failure); });
  }

  // The wait for earlier uploads does not count toward the timeout if they have succeeded.
  void start_upload(bool follows_failure) {
    is_uploading_ = true;
    if (!follows_failure) {
      start_time_ms_ = replicas_.get_time_ms();
      deadline_ms_ = start_time_ms_ + replicas_.timeout_ms;
    }
    const NodeMask nodes = std::exchange(waiting_nodes_, 0);
    pending_nodes_ &= ~nodes;
    for (size_t node = 0; node < epochs_.size(); ++node) {
      if ((nodes >> node & 1) != 0) send_content(node);
    }
    if (!on_done_) finish_upload(/*has_failed=*/false);
  }

  void finish_upload(bool has_failed) {
    const bool was_fast = replicas_.get_time_ms() - start_time_ms_ < replicas_.timeout_ms / 5;
    replicas_.content_uploads.finish_upload(request_->message_with_content.size(), was_fast,
                                            has_failed);
  }

  void schedule_retry() {
    if (!on_done_ || std::exchange(is_retry_scheduled_, true)) return;
    const int64_t remaining_ms = std::max<int64_t>(deadline_ms_ - replicas_.get_time_ms(), 0);
    replicas_.scope.post_task(
        std::min(replicas_.choose_retry_delay_ms(retry_count_++), remaining_ms),
        [self = shared_from_this()] { self->send_round(); });
  }

  void finish_write(Result<> result) {
    if (!on_done_) return;
    if (is_uploading_) finish_upload(!result.is_ok());
    std::exchange(on_done_, nullptr)(std::move(result));
  }

  ReplicaSet& replicas_;
  const std::shared_ptr<const QuorumRequest> request_;
  const std::function<bool()> has_alternative_;  // May be null.
  Callback<> on_done_;                           // Null once the write has finished.
  int64_t start_time_ms_;
  int64_t deadline_ms_;
  NodeMask waiting_nodes_ = 0;  // They need the content, which waits for room in the window.
  bool is_uploading_ = false;
  std::vector<Epoch> epochs_;
  std::vector<std::string> errors_;
  NodeMask pending_nodes_ = 0;
  NodeMask acknowledged_nodes_ = 0;
  NodeMask failed_nodes_ = 0;
  NodeMask denying_nodes_ = 0;
  uint32_t retry_count_ = 0;
  bool is_retry_scheduled_ = false;
};

}  // namespace

void write_to_quorum(ReplicaSet& replicas, QuorumRequest request, Callback<> on_done) {
  write_to_quorum(replicas, std::make_shared<const QuorumRequest>(std::move(request)), nullptr,
                  std::move(on_done));
}

void write_to_quorum(ReplicaSet& replicas, std::shared_ptr<const QuorumRequest> request,
                     std::function<bool()> has_alternative, Callback<> on_done) {
  std::make_shared<QuorumWrite>(replicas, std::move(request), std::move(has_alternative),
                                std::move(on_done))
      ->send_round();
}

}  // namespace heddle
