#include "storage/ledger/origin_check.h"

#include <algorithm>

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
  // The store of a single node is merged with nothing.
  runs_.empty() || options.storage_node_names.size() == 1 ? report_verdict(/*is_foreign=*/false)
                                                          : start_round();
}

void OriginCheck::start_round() {
  v1::ExchangeEpochRequest request;
  for (const std::string& name : options_.storage_node_names) request.add_storage_node_names(name);
  request.set_node_index(node_index_);
  pending_peer_count_ = options_.storage_node_names.size() - 1;
  evidence_ = {};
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
    const v1::ExchangeEpochResponse& peer = response.get_value();
    ++evidence_.response_count;
    if (std::ranges::any_of(peer.runs(),
                            [&](const auto& run) { return runs_.contains(run.run_id()); })) {
      if (peer.is_origin_accepted()) return report_verdict(/*is_foreign=*/false);
      evidence_.has_related_peer = true;
    } else {
      const bool has_results = std::ranges::any_of(
          peer.runs(), [](const auto& run) { return run.chunk_count() > 0 || run.is_deleted(); });
      evidence_.has_unrelated_results |= has_results;
      evidence_.has_unrelated_accepted_results |= has_results && peer.is_origin_accepted();
      evidence_.has_unrelated_established_peer |= peer.is_established();
    }
  }
  if (--pending_peer_count_ > 0) return;
  if (evidence_.has_unrelated_established_peer) return report_verdict(/*is_foreign=*/true);
  if (evidence_.response_count + 1 == options_.storage_node_names.size()) {
    return report_verdict(evidence_.has_related_peer ? evidence_.has_unrelated_accepted_results
                                                     : evidence_.has_unrelated_results);
  }
  scope_.post_task(kOriginCheckRetryMs, [this] { start_round(); });
}

void OriginCheck::report_verdict(bool is_foreign) {
  scope_.post_task(0, std::bind_front(std::exchange(on_verdict_, nullptr), is_foreign));
}

}  // namespace heddle
