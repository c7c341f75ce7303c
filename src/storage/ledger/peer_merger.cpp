#include "storage/ledger/peer_merger.h"

#include "base/log.h"
#include "storage/ledger/storage_methods.h"

namespace heddle {
namespace {

constexpr int64_t kRecoveryRetryMs = 100;
// A small run costs several round trips and syncs, which concurrent runs share.
constexpr size_t kMaxConcurrentRuns = 32;

}  // namespace

PeerMerger::PeerMerger(EventLoop& loop, Transport& transport, const StorageNodeOptions& options,
                       LocalReplica& replica, CatalogReplica& catalog, TransferQueues& transfers,
                       size_t peer_index, PeerProgress& progress)
    : transport_(transport),
      options_(options),
      replica_(replica),
      catalog_(catalog),
      transfers_(transfers),
      peer_index_(peer_index),
      peer_name_(options.storage_node_names[peer_index]),
      progress_(progress),
      peer_epoch_(options.storage_node_names.size()),
      run_queue_(loop, kMaxConcurrentRuns),
      scope_(loop) {
  start_round();
}

void PeerMerger::start_round() {
  v1::ExchangeEpochRequest request;
  for (const std::string& name : options_.storage_node_names) request.add_storage_node_names(name);
  request.set_node_index(replica_.get_node_index());
  request.set_incarnation(replica_.get_incarnation());
  request.set_expected_peer_incarnation(peer_epoch_[peer_index_]);
  request.set_expected_own_incarnation(peer_epoch_[replica_.get_node_index()]);
  request.set_merged_sequence(merged_sequence_);
  call_method(transport_, peer_name_, storage_methods::kExchangeEpoch, request,
              options_.peer_timeout_ms,
              scope_.bind_callback([this](Result<v1::ExchangeEpochResponse> response) {
                if (!response.is_ok()) return finish_round(response.get_error());
                handle_epoch(response.get_value());
              }));
}

void PeerMerger::handle_epoch(const v1::ExchangeEpochResponse& response) {
  const Epoch epoch(response.epoch().begin(), response.epoch().end());
  if (epoch.size() != peer_epoch_.size()) {
    return finish_round(Error(ErrorCode::kCorruptData, "the peer's epoch has the wrong size"));
  }
  const bool has_restarted = epoch[peer_index_] != peer_epoch_[peer_index_];
  peer_epoch_ = epoch;
  // A delayed response can name an earlier incarnation, so it never replaces an adopted one.
  if (replica_.get_epoch()[peer_index_] == 0) {
    replica_.adopt_incarnation(peer_index_, epoch[peer_index_]);
  }
  if (has_restarted) {
    merged_sequence_ = catalog_cursor_ = 0;
    run_cursors_.clear();
  }
  if (has_restarted || epoch[replica_.get_node_index()] != replica_.get_incarnation()) {
    return start_round();
  }
  round_sequence_ = merged_sequence_;
  is_peer_caught_up_ = response.is_caught_up();
  is_peer_catalog_caught_up_ = is_peer_caught_up_ || response.is_catalog_caught_up();
  changed_runs_.assign(response.runs().begin(), response.runs().end());
  for (const v1::StoredRunState& run : response.runs()) {
    round_sequence_ = std::max(round_sequence_, run.last_sequence());
  }
  catalog_cursor_ < response.catalog_sequence() ? merge_catalog() : merge_runs();
}

RunCopyContext PeerMerger::make_copy_context() {
  return {transport_,
          replica_,
          transfers_,
          scope_,
          peer_name_,
          peer_index_,
          peer_epoch_[peer_index_],
          kTransferTimeoutFactor * options_.peer_timeout_ms,
          std::bind_front(&PeerMerger::store_writes, this)};
}

void PeerMerger::merge_catalog() {
  v1::ListCatalogRequest request;
  request.set_incarnation(peer_epoch_[peer_index_]);
  request.set_after_sequence(catalog_cursor_);
  const auto on_page = [this](Result<v1::ListCatalogResponse> response) {
    if (!response.is_ok()) return finish_round(response.get_error());
    const v1::ListCatalogResponse& page = response.get_value();
    const Result<> checked = check_peer_incarnation(make_copy_context(), page);
    if (!checked.is_ok()) return finish_round(checked);
    std::vector<v1::CatalogRecord> records(page.records().begin(), page.records().end());
    for (v1::CatalogRecord& record : records) record.set_is_copy(true);
    catalog_.store_records(std::move(records), [this, cursor = page.last_sequence(),
                                                is_end = page.is_end()](const Result<>& result) {
      if (!result.is_ok()) return finish_round(result);
      catalog_cursor_ = cursor;
      is_end ? merge_runs() : merge_catalog();
    });
  };
  call_method(transport_, peer_name_, storage_methods::kListCatalog, request,
              kTransferTimeoutFactor * options_.peer_timeout_ms, scope_.bind_callback(on_page));
}

// Disks do not fill at the same byte, and no run is sealed without a caught-up majority. So
// recovery may use the reserve, unless it would only waste the space that a deletion needs.
void PeerMerger::merge_runs() {
  may_use_reserve_ = false;
  // Only a round that ended at a full disk merges the catalog without the objects.
  if (progress_.objects.has_merged || !progress_.catalog.has_merged) return merge_deletions();
  replica_.read_store<DiskUsage>(&ObjectStore::get_usage, [this](Result<DiskUsage> usage) {
    if (!usage.is_ok()) return finish_round(usage.get_error());
    uint64_t missing_bytes = 0;
    for (const v1::StoredRunState& remote : changed_runs_) {
      const v1::StoredRunState& local = replica_.get_run(remote.run_id());
      if (local.is_deleted() || local.stored_bytes() >= remote.stored_bytes()) continue;
      missing_bytes += remote.stored_bytes() - local.stored_bytes();
    }
    may_use_reserve_ = missing_bytes <= usage.get_value().free_space.reserve_bytes / 4;
    merge_deletions();
  });
}

// Deletions go first: they succeed on a full disk, and release space.
void PeerMerger::merge_deletions() {
  std::vector<std::string> run_ids;
  for (const v1::StoredRunState& remote : changed_runs_) {
    if (remote.is_deleted() && !replica_.get_run(remote.run_id()).is_deleted())
      run_ids.push_back(remote.run_id());
  }
  const auto shared_ids = std::make_shared<std::vector<std::string>>(std::move(run_ids));
  run_operations(
      run_queue_, shared_ids->size(),
      [this, shared_ids](size_t index, const Callback<>& on_done) {
        store_writes({{.run_id = (*shared_ids)[index]}}, on_done);
      },
      [this](const Result<>& result) { result.is_ok() ? copy_runs() : finish_round(result); });
}

void PeerMerger::copy_runs() {
  std::erase_if(changed_runs_, [](const v1::StoredRunState& run) { return run.is_deleted(); });
  run_operations(
      run_queue_, changed_runs_.size(),
      [this](size_t index, const Callback<>& on_done) {
        const v1::StoredRunState& remote = changed_runs_[index];
        copy_run(make_copy_context(), remote, run_cursors_[remote.run_id()], on_done);
      },
      [this](const Result<>& result) {
        if (result.is_ok()) merged_sequence_ = round_sequence_;
        finish_round(result);
      });
}

void PeerMerger::store_writes(std::vector<StoreWrite> writes, const Callback<>& on_done) {
  for (StoreWrite& write : writes) {
    write.may_use_reserve = may_use_reserve_;
    write.is_repair = true;
  }
  replica_.write_objects(std::move(writes), [this, on_done](Result<WriteStatus> status) {
    if (!status.is_ok()) return on_done(status.get_error());
    if (status.get_value() == WriteStatus::kDiskFull) {
      is_disk_full_ = true;
      return on_done(Error(ErrorCode::kUnavailable, "the local disk is full"));
    }
    on_done(std::monostate());
  });
}

void PeerMerger::finish_round(const Result<>& result) {
  if (!result.is_ok() && !is_failing_) {
    log_warning("merge from peer failed",
                {{"peer", peer_name_}, {"error", result.get_error().what()}});
  } else if (result.is_ok() && (is_failing_ || !progress_.objects.has_merged)) {
    log_info("merged from peer", {{"peer", peer_name_}});
  }
  is_failing_ = !result.is_ok();
  progress_.has_finished_round = true;
  const bool is_disk_full = std::exchange(is_disk_full_, false);
  if (result.is_ok()) progress_.objects.record_merge(is_peer_caught_up_);
  if (result.is_ok() || is_disk_full) progress_.catalog.record_merge(is_peer_catalog_caught_up_);
  scope_.post_task(
      progress_.objects.has_merged || is_disk_full ? options_.repair_interval_ms : kRecoveryRetryMs,
      [this] { start_round(); });
}

}  // namespace heddle
