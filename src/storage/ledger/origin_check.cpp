#include "storage/ledger/origin_check.h"

#include <algorithm>

#include "storage/ledger/epoch.h"
#include "storage/ledger/storage_methods.h"

namespace heddle {
namespace {

constexpr int64_t kOriginCheckRetryMs = 100;

}  // namespace

OriginCheck::OriginCheck(EventLoop& loop, Transport& transport, const StorageNodeOptions& options,
                         size_t node_index, RunStates runs, std::function<void(bool)> on_verdict)
    : transport_(transport),
      options_(options),
      node_index_(node_index),
      runs_(std::move(runs)),
      on_verdict_(std::move(on_verdict)),
      scope_(loop) {
  const size_t node_count = options.storage_node_names.size();
  const bool has_chunks =
      std::ranges::any_of(runs_, [](const auto& run) { return run.second.chunk_count() > 0; });
  has_chunks&& node_count > get_majority_count(node_count) ? start_round()
                                                           : report_verdict(/*is_foreign=*/false);
}

void OriginCheck::start_round() {
  v1::ExchangeEpochRequest request;
  for (const std::string& name : options_.storage_node_names) request.add_storage_node_names(name);
  request.set_node_index(node_index_);
  pending_peer_count_ = options_.storage_node_names.size() - 1;
  unrelated_peer_count_ = 0;
  has_peer_results_ = false;
  for (const std::string& name : options_.storage_node_names) {
    if (name == options_.node_name) continue;
    call_method(transport_, name, storage_methods::kExchangeEpoch, request,
                options_.peer_timeout_ms,
                scope_.bind_callback(std::bind_front(&OriginCheck::handle_response, this)));
  }
}

void OriginCheck::handle_response(Result<v1::ExchangeEpochResponse> response) {
  if (!on_verdict_) return;
  if (response.is_ok()) {
    for (const v1::StoredRunState& run : response.get_value().runs()) {
      if (runs_.contains(run.run_id())) return report_verdict(/*is_foreign=*/false);
      has_peer_results_ |= run.chunk_count() > 0 || run.is_deleted();
    }
    ++unrelated_peer_count_;
  }
  if (--pending_peer_count_ > 0) return;
  if (unrelated_peer_count_ >= get_majority_count(options_.storage_node_names.size())) {
    // An empty peer may have missed every run or lost its disk.
    return report_verdict(/*is_foreign=*/has_peer_results_);
  }
  scope_.post_task(kOriginCheckRetryMs, [this] { start_round(); });
}

void OriginCheck::report_verdict(bool is_foreign) {
  scope_.post_task(0, std::bind_front(std::exchange(on_verdict_, nullptr), is_foreign));
}

}  // namespace heddle
