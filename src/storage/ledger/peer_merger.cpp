#include "storage/ledger/peer_merger.h"

#include "base/log.h"
#include "storage/ledger/storage_methods.h"

namespace heddle {
namespace {

constexpr int64_t kRecoveryRetryMs = 100;
// A page or a batch of objects may take this many times the peer timeout.
constexpr int64_t kTransferTimeoutFactor = 3;

bool is_chunk_entry(const v1::LedgerEntry& entry) {
  return static_cast<ObjectKind>(entry.kind()) == ObjectKind::kChunk;
}

void record_merge(MergeState& state, bool is_peer_caught_up) {
  state.has_merged = true;
  state.has_merged_caught_up_peer |= is_peer_caught_up;
}

}  // namespace

PeerMerger::PeerMerger(EventLoop& loop, Transport& transport, const StorageNodeOptions& options,
                       LocalReplica& replica, CatalogReplica& catalog, OperationQueue& transfers,
                       size_t peer_index)
    : transport_(transport),
      options_(options),
      replica_(replica),
      catalog_(catalog),
      transfers_(transfers),
      peer_index_(peer_index),
      peer_name_(options.storage_node_names[peer_index]),
      peer_epoch_(options.storage_node_names.size()),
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
  remaining_runs_.clear();
  for (const v1::StoredRunState& run : response.runs()) {
    round_sequence_ = std::max(round_sequence_, run.last_sequence());
    // Deletions go first: they succeed on a full disk, and release space.
    run.is_deleted() ? remaining_runs_.push_front(run) : remaining_runs_.push_back(run);
  }
  catalog_cursor_ < response.catalog_sequence() ? merge_catalog() : merge_runs();
}

bool PeerMerger::check_incarnation(const auto& page) {
  if (std::cmp_equal(page.epoch_size(), peer_epoch_.size()) &&
      page.epoch(static_cast<int>(peer_index_)) == peer_epoch_[peer_index_]) {
    return true;
  }
  finish_round(Error(ErrorCode::kUnavailable, "the peer restarted during the merge"));
  return false;
}

void PeerMerger::merge_catalog() {
  v1::ListCatalogRequest request;
  request.set_incarnation(peer_epoch_[peer_index_]);
  request.set_after_sequence(catalog_cursor_);
  const auto on_page = [this](Result<v1::ListCatalogResponse> response) {
    if (!response.is_ok()) return finish_round(response.get_error());
    const v1::ListCatalogResponse& page = response.get_value();
    if (!check_incarnation(page)) return;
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
  if (object_state_.has_merged || !catalog_state_.has_merged) return merge_next_run();
  replica_.read_store<DiskUsage>(&ObjectStore::get_usage, [this](Result<DiskUsage> usage) {
    if (!usage.is_ok()) return finish_round(usage.get_error());
    uint64_t missing_bytes = 0;
    for (const v1::StoredRunState& remote : remaining_runs_) {
      const v1::StoredRunState& local = replica_.get_run(remote.run_id());
      if (local.is_deleted() || local.stored_bytes() >= remote.stored_bytes()) continue;
      missing_bytes += remote.stored_bytes() - local.stored_bytes();
    }
    may_use_reserve_ = missing_bytes <= usage.get_value().free_space.reserve_bytes / 4;
    merge_next_run();
  });
}

void PeerMerger::merge_next_run() {
  for (; !remaining_runs_.empty(); remaining_runs_.pop_front()) {
    const v1::StoredRunState& remote = remaining_runs_.front();
    const v1::StoredRunState& local = replica_.get_run(remote.run_id());
    if (local.is_deleted()) continue;
    if (remote.is_deleted()) {
      return store_writes({{.run_id = remote.run_id()}}, [this](const Result<>& result) {
        result.is_ok() ? merge_next_run() : finish_round(result);
      });
    }
    uint64_t& cursor = run_cursors_[remote.run_id()];
    if (local.object_count() == remote.object_count() && local.digest() == remote.digest()) {
      cursor = remote.last_sequence();
    }
    if (cursor >= remote.last_sequence()) continue;

    v1::ListEntriesRequest request;
    request.set_run_id(remote.run_id());
    request.set_incarnation(peer_epoch_[peer_index_]);
    request.set_after_sequence(cursor);
    return call_method(transport_, peer_name_, storage_methods::kListObjects, request,
                       kTransferTimeoutFactor * options_.peer_timeout_ms,
                       scope_.bind_callback([this](Result<v1::ListEntriesResponse> page) {
                         if (!page.is_ok()) return finish_round(page.get_error());
                         handle_page(page.get_value());
                       }));
  }
  merged_sequence_ = round_sequence_;
  finish_round(std::monostate());
}

void PeerMerger::handle_page(const v1::ListEntriesResponse& page) {
  if (!check_incarnation(page)) return;
  // Runs share most of their artifacts. A write without content references the local copy, if any.
  std::vector<StoreWrite> references;
  for (const v1::LedgerEntry& entry : page.entries()) {
    if (is_chunk_entry(entry)) continue;
    v1::StorageObject object;
    object.set_kind(entry.kind());
    object.set_id(entry.id());
    references.push_back({remaining_runs_.front().run_id(), std::move(object)});
  }
  if (references.empty()) return merge_page(page);
  store_writes(std::move(references), [this, page](const Result<>& result) {
    result.is_ok() ? merge_page(page) : finish_round(result);
  });
}

void PeerMerger::merge_page(const v1::ListEntriesResponse& page) {
  const std::string run_id = remaining_runs_.front().run_id();
  const auto find_missing_entries = [run_id, page](const ObjectStore& store) {
    std::deque<v1::LedgerEntry> entries;
    for (const v1::LedgerEntry& entry : page.entries()) {
      if (!store.has_object(run_id, static_cast<ObjectKind>(entry.kind()), entry.id())) {
        entries.push_back(entry);
      }
    }
    return entries;
  };
  transfers_.add_operation(
      [=, this, cursor = page.last_sequence()](const EventLoop::Task& release) {
        const Callback<> on_done = [=, this](const Result<>& result) {
          release();
          if (!result.is_ok()) return finish_round(result);
          run_cursors_[run_id] = cursor;
          merge_next_run();
        };
        replica_.read_store<std::deque<v1::LedgerEntry>>(
            find_missing_entries, [this, on_done](Result<std::deque<v1::LedgerEntry>> entries) {
              if (!entries.is_ok()) return on_done(entries.get_error());
              missing_entries_ = std::move(entries.get_value());
              copy_missing_objects(on_done);
            });
      });
}

void PeerMerger::copy_missing_objects(const Callback<>& on_done) {
  // has_object also sees the writes of a running commit. The empty write waits for their sync.
  if (missing_entries_.empty()) return store_writes({}, on_done);
  const std::string run_id = remaining_runs_.front().run_id();
  const bool copies_chunks = is_chunk_entry(missing_entries_.front());
  v1::GetObjectsRequest request;
  if (copies_chunks) request.set_run_id(run_id);
  for (const v1::LedgerEntry& entry : missing_entries_) {
    if (is_chunk_entry(entry) != copies_chunks) break;
    request.add_ids(entry.id());
    if (request.ids_size() == storage_methods::kMaxRequestedObjectCount) break;
  }
  const auto store_objects = [this, run_id, on_done](Result<v1::GetObjectsResponse> response) {
    if (!response.is_ok()) return on_done(response.get_error());
    auto& objects = *response.get_value().mutable_objects();
    if (objects.empty() || std::cmp_greater(objects.size(), missing_entries_.size())) {
      return on_done(Error(ErrorCode::kUnavailable,
                           "the peer no longer has object " + missing_entries_.front().id()));
    }
    missing_entries_.erase(missing_entries_.begin(), missing_entries_.begin() + objects.size());
    const Callback<> on_stored =
        join_callbacks(objects.size(), [this, on_done](const Result<>& result) {
          result.is_ok() ? copy_missing_objects(on_done) : on_done(result);
        });
    // Separate writes are validated in parallel.
    for (v1::StorageObject& object : objects)
      store_writes({{run_id, std::move(object)}}, on_stored);
  };
  call_method(transport_, peer_name_,
              copies_chunks ? storage_methods::kGetChunks : storage_methods::kGetBlocks, request,
              kTransferTimeoutFactor * options_.peer_timeout_ms,
              scope_.bind_callback(store_objects));
}

void PeerMerger::store_writes(std::vector<StoreWrite> writes, const Callback<>& on_done) {
  for (StoreWrite& write : writes) write.may_use_reserve = may_use_reserve_;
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
  } else if (result.is_ok() && (is_failing_ || !object_state_.has_merged)) {
    log_info("merged from peer", {{"peer", peer_name_}});
  }
  is_failing_ = !result.is_ok();
  has_finished_round_ = true;
  const bool is_disk_full = std::exchange(is_disk_full_, false);
  if (result.is_ok()) record_merge(object_state_, is_peer_caught_up_);
  if (result.is_ok() || is_disk_full) record_merge(catalog_state_, is_peer_catalog_caught_up_);
  scope_.post_task(
      object_state_.has_merged || is_disk_full ? options_.repair_interval_ms : kRecoveryRetryMs,
      [this] { start_round(); });
}

}  // namespace heddle
