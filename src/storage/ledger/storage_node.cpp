// The RPCs of a storage node, and the life of its store. recovery_state.h has the overview.
#include "storage/ledger/storage_node.h"

#include <fmt/core.h>

#include <algorithm>
#include <list>

#include "base/disk_watchdog.h"
#include "base/log.h"
#include "storage/ledger/chunk_copy.h"
#include "storage/ledger/origin_check.h"
#include "storage/ledger/peer_merger.h"
#include "storage/ledger/storage_methods.h"
#include "storage/ledger/write_access.h"

namespace heddle {
namespace {

constexpr int64_t kReopenDelayMs = 1'000;
constexpr int64_t kErasureIntervalMs = 500;
// A coordinator's write times out after 4 s.
constexpr int64_t kHungWriteTimeoutMs = 5'000;
constexpr size_t kMaxDeferredRequests = 256;
constexpr char kUncheckedOriginMessage[] =
    "its directory has no cluster mark, so it waits for the answers of its peers";

Error make_deleted_run_error(const std::string& run_id) {
  return {ErrorCode::kNotFound, fmt::format("run {} has been deleted", run_id)};
}

Error make_disk_full_error() {
  return {ErrorCode::kUnavailable, "the disk is full; delete runs or add space"};
}

}  // namespace

class StorageNode::Service {
 public:
  Service(EventLoop& loop, Transport& transport, std::shared_ptr<Disk> disk,
          StorageNodeOptions options)
      : transport_(transport),
        options_(std::move(options)),
        names_(options_.storage_node_names),
        node_index_(std::ranges::find(names_, options_.node_name) - names_.begin()),
        store_(std::make_shared<ObjectStore>(std::move(disk))),
        watchdog_(
            loop, [store = store_] { store->probe_disk(); }, kHungWriteTimeoutMs),
        scope_(loop) {
    check_storage_node_count(names_.size());
    if (node_index_ == names_.size()) {
      throw Error(ErrorCode::kInvalidInput, options_.node_name + " is not a storage node");
    }
    register_method(storage_methods::kPutChunk, &Service::put_object<true>);
    register_method(storage_methods::kPutBlock, &Service::put_object<false>);
    register_method(storage_methods::kGetChunks, &Service::get_objects<true>);
    register_method(storage_methods::kGetBlocks, &Service::get_objects<false>);
    register_method(storage_methods::kListChunks,
                    &Service::list_entries<&ObjectStore::list_chunks, v1::ListChunksResponse>);
    register_method(storage_methods::kListObjects,
                    &Service::list_entries<&ObjectStore::list_objects, v1::ListEntriesResponse>);
    register_method(storage_methods::kExchangeEpoch, &Service::exchange_epoch);
    register_method(storage_methods::kCopyChunks, &Service::copy_chunks);
    register_method(storage_methods::kDeleteRun, &Service::delete_run);
    register_method(storage_methods::kGetStatus, &Service::report_status);
    register_method(storage_methods::kPutCatalog, &Service::put_catalog);
    register_method(storage_methods::kListCatalog, &Service::list_catalog);
    open_store(/*is_damaged=*/false);
    if (options_.group_number != kFirstGroupNumber) erase_runs_periodically();
  }

  StorageStatus get_status() const {
    StorageStatus status{.node_name = options_.node_name, .group_number = options_.group_number};
    storage_methods::copy_status(make_status_response(), status);
    return status;
  }

  void check_free_space() const {
    if (incarnation_ && store_->is_full()) throw make_disk_full_error();
  }

  bool is_caught_up() const { return incarnation_ && incarnation_->recovery.is_caught_up(); }

 private:
  // Everything that is discarded when the store is reopened.
  struct Incarnation {
    LocalReplica replica;
    TransferQueues transfers;
    RecoveryState recovery;
    std::optional<CatalogReplica> catalog;
    std::list<PeerMerger> mergers;
    std::optional<OriginCheck> origin_check;
    bool is_erasing = false;
  };

  // What an incarnation had synced when its disk failed.
  struct FailedIncarnation {
    StoreContents contents;
    RecoveryState recovery;
  };

  // Requests that arrive before the first attempt to open the store has ended wait for it.
  template <typename Request, typename Response>
  void register_method(const Method<Request, Response>& method,
                       void (Service::*handler)(Request&, const Callback<Response>&)) {
    const auto dispatch = [this, handler](Request& request, const Callback<Response>& respond) {
      try {
        (this->*handler)(request, respond);
      } catch (const Error& error) {
        respond(error);
      }
    };
    serve_method(
        transport_, method,
        scope_.bind_callback([this, dispatch](Request request, Callback<Response> respond) {
          if constexpr (requires { restrict_request(Caller(), request); }) {
            const Result<> access =
                capture_result([&] { restrict_request(transport_.get_caller(), request); });
            if (!access.is_ok()) return respond(access.get_error());
          }
          if (!is_starting_ || deferred_requests_.size() == kMaxDeferredRequests) {
            return dispatch(request, respond);
          }
          deferred_requests_.emplace_back([=]() mutable { dispatch(request, respond); });
        }));
  }

  void open_store(bool is_damaged) {
    scope_.run_blocking_task<StoreContents>(
        [store = store_, is_damaged, has_peers = names_.size() > 1] {
          StoreContents contents = store->open_store(is_damaged);
          // Recovery skips the runs whose totals equal a peer's.
          if (has_peers) store->verify_totals();
          return contents;
        },
        [this](Result<StoreContents> contents) {
          contents.is_ok() ? start_incarnation(std::move(contents.get_value()))
                           : handle_disk_failure(contents.get_error());
          is_starting_ = false;
          for (const EventLoop::Task& dispatch : std::exchange(deferred_requests_, {})) dispatch();
        });
  }

  void start_incarnation(StoreContents contents) {
    EventLoop& loop = scope_.get_loop();
    log_info("store opened", {{"run_count", contents.runs.size()}});
    disk_error_.clear();
    incarnation_.reset(
        new Incarnation{LocalReplica(loop, options_, node_index_, store_, std::move(contents.runs),
                                     [this](const Error& error) { handle_disk_failure(error); }),
                        TransferQueues(loop), RecoveryState(names_.size() - 1)});
    incarnation_->catalog.emplace(loop, incarnation_->replica, std::move(contents.catalog_records));
    if (const auto previous = std::exchange(failed_incarnation_, {});
        previous && contents.is_exhausted) {
      inherit_recovery_state(*previous);
    }
    if (is_origin_accepted_) return start_mergers();
    incarnation_->origin_check.emplace(loop, transport_, options_, node_index_,
                                       incarnation_->replica.get_runs(), [this](bool is_foreign) {
                                         is_origin_accepted_ = !is_foreign;
                                         if (is_origin_accepted_) start_mergers();
                                         options_.on_origin_verdict(is_foreign);
                                       });
  }

  // An exhausted store can copy nothing from its peers. It needs no recovery if it still has every
  // write that `previous` had synced.
  void inherit_recovery_state(const FailedIncarnation& previous) {
    for (const auto& [run_id, run] : previous.contents.runs) {
      if (incarnation_->replica.get_run(run_id).last_sequence() < run.last_sequence()) return;
    }
    for (const v1::CatalogRecord& record : previous.contents.catalog_records) {
      if (incarnation_->catalog->supersedes_stored_record(record)) return;
    }
    incarnation_->recovery.inherit_state(previous.recovery);
  }

  void start_mergers() {
    auto progress = incarnation_->recovery.get_peers().begin();
    for (size_t peer_index = 0; peer_index < names_.size(); ++peer_index) {
      if (peer_index == node_index_) continue;
      incarnation_->mergers.emplace_back(scope_.get_loop(), transport_, options_,
                                         incarnation_->replica, *incarnation_->catalog,
                                         incarnation_->transfers, peer_index, *progress++);
    }
  }

  // A damaged store is replaced and recovered from the peers, unless it is the only copy.
  void handle_disk_failure(const Error& error) {
    if (options_.on_store_failure &&
        (!incarnation_ || error.get_code() == ErrorCode::kCorruptData)) {
      options_.on_store_failure(error);
    }
    const bool is_damaged = error.get_code() == ErrorCode::kCorruptData && names_.size() > 1;
    if (disk_error_ != error.what()) {
      log_error(is_damaged ? "store is damaged; recovering from peers" : "disk failure",
                {{"error", error.what()}});
    }
    disk_error_ = error.what();
    if (error.get_code() == ErrorCode::kCorruptData) {
      failed_incarnation_.reset();
    } else if (incarnation_) {
      failed_incarnation_ = FailedIncarnation{
          {incarnation_->replica.get_runs(), incarnation_->catalog->copy_records()},
          incarnation_->recovery};
    }
    incarnation_.reset();
    scope_.post_task(kReopenDelayMs, [this, is_damaged] { open_store(is_damaged); });
  }

  // Until it has caught up, a node of a further group may lack the state that a drain gave it.
  bool is_serving() const {
    return incarnation_ && incarnation_->recovery.is_serving() &&
           (options_.group_number == kFirstGroupNumber || is_catalog_caught_up());
  }

  GroupState get_group_state() const {
    const v1::CatalogRecord* record =
        incarnation_ ? incarnation_->catalog->find_record(storage_methods::kGroupStateKey)
                     : nullptr;
    return record == nullptr ? GroupState::kActive
                             : static_cast<GroupState>(record->write_number());
  }

  bool is_retired() const { return get_group_state() >= GroupState::kRetired; }

  Error make_drained_group_error() const {
    return {ErrorCode::kUnavailable,
            fmt::format("storage group {} is drained", options_.group_number)};
  }

  // A merge from a peer that has not yet erased can bring further runs, so this is repeated.
  void erase_runs_periodically() {
    scope_.post_task(kErasureIntervalMs, [this] { erase_runs_periodically(); });
    if (get_group_state() != GroupState::kErased || !is_origin_accepted_ ||
        incarnation_->is_erasing)
      return;
    std::vector<StoreWrite> deletions;
    for (const auto& [run_id, run] : incarnation_->replica.get_runs()) {
      if (!run.is_deleted()) deletions.push_back({.run_id = run_id});
    }
    if (deletions.empty()) return;
    incarnation_->is_erasing = true;
    incarnation_->replica.write_objects(std::move(deletions), [this](const Result<WriteStatus>&) {
      incarnation_->is_erasing = false;
    });
  }

  bool is_catalog_caught_up() const {
    return incarnation_ && incarnation_->recovery.is_catalog_caught_up();
  }

  LocalReplica& get_unchecked_replica() {
    if (incarnation_) return incarnation_->replica;
    throw Error(ErrorCode::kUnavailable, is_starting_ ? "the store is being opened" : disk_error_);
  }

  LocalReplica& get_open_replica() {
    LocalReplica& replica = get_unchecked_replica();
    if (is_origin_accepted_) return replica;
    throw Error(ErrorCode::kUnavailable, kUncheckedOriginMessage);
  }

  LocalReplica& get_serving_replica() {
    LocalReplica& replica = get_open_replica();
    if (!is_serving()) throw Error(ErrorCode::kUnavailable, "recovering from its peers");
    return replica;
  }

  void set_epoch(auto& response) const {
    const Epoch& epoch = incarnation_->replica.get_epoch();
    response.mutable_epoch()->Assign(epoch.begin(), epoch.end());
  }

  v1::PutObjectResponse make_acknowledgement() const {
    v1::PutObjectResponse response;
    set_epoch(response);
    return response;
  }

  void commit_write(StoreWrite write, const Callback<v1::PutObjectResponse>& respond) {
    std::vector<StoreWrite> writes;
    writes.push_back(std::move(write));
    commit_writes(std::move(writes), respond);
  }

  // All of `writes` are of one run and one kind.
  void commit_writes(std::vector<StoreWrite> writes,
                     const Callback<v1::PutObjectResponse>& respond) {
    const StoreWrite& write = writes.front();
    if (write.object &&
        get_group_state() > (write.is_write_back ? GroupState::kClosed : GroupState::kActive)) {
      return respond(make_drained_group_error());
    }
    const auto on_status = [this, respond, run_id = write.run_id,
                            has_object = write.object.has_value()](Result<WriteStatus> status) {
      if (!status.is_ok()) return respond(status.get_error());
      // The drain may have listed this node during the commit.
      if (has_object && is_retired()) return respond(make_drained_group_error());
      if (status.get_value() == WriteStatus::kRunDeleted) {
        return respond(make_deleted_run_error(run_id));
      }
      if (status.get_value() == WriteStatus::kDiskFull) {
        return respond(make_disk_full_error());
      }
      if (status.get_value() == WriteStatus::kNeedsRepair) {
        return respond(Error(ErrorCode::kUnavailable,
                             "it lacks a chunk, and has not yet copied that from a peer"));
      }
      v1::PutObjectResponse response = make_acknowledgement();
      response.set_available_bytes(incarnation_->replica.get_available_bytes());
      response.set_needs_content(status.get_value() == WriteStatus::kNeedsContent);
      respond(std::move(response));
    };
    // A full disk can stall recovery, so a recovering node takes deletions.
    LocalReplica& replica = write.object ? get_serving_replica() : get_open_replica();
    replica.write_objects(std::move(writes), on_status);
  }

  template <bool kIsChunk>
  void put_object(v1::PutObjectRequest& request, const Callback<v1::PutObjectResponse>& respond) {
    std::vector<StoreWrite> writes;
    const auto add_write = [&](v1::StorageObject& object) {
      if (kIsChunk != (static_cast<ObjectKind>(object.kind()) == ObjectKind::kChunk)) {
        throw Error(ErrorCode::kInvalidInput, "the object's kind does not match the method");
      }
      writes.push_back({.run_id = request.run_id(),
                        .object = std::move(object),
                        .may_use_reserve = request.may_use_reserve(),
                        .is_write_back = request.is_write_back()});
    };
    add_write(*request.mutable_object());
    std::ranges::for_each(*request.mutable_further_chunks(), add_write);
    commit_writes(std::move(writes), respond);
  }

  void copy_chunks(v1::CopyChunksRequest& request, const Callback<v1::PutObjectResponse>& respond) {
    if (request.source_run_id().empty() || request.chunk_ids().empty() ||
        request.chunk_ids_size() > storage_methods::kMaxRequestedObjectCount) {
      throw Error(ErrorCode::kInvalidInput, "the request has no source run, or no or too many IDs");
    }
    LocalReplica& replica = get_serving_replica();
    if (get_group_state() != GroupState::kActive) throw make_drained_group_error();
    if (replica.get_run(request.source_run_id()).is_deleted()) {
      throw make_deleted_run_error(request.source_run_id());
    }
    const auto on_writes = [this, respond, count = request.chunk_ids_size(),
                            skips_absent = request.skips_absent()](std::vector<StoreWrite> writes) {
      if (skips_absent && writes.empty()) return respond(make_acknowledgement());
      if (skips_absent || std::cmp_equal(writes.size(), count))
        return commit_writes(std::move(writes), respond);
      // Only a node with peers may still receive the chunk.
      respond(Error(names_.size() > 1 ? ErrorCode::kUnavailable : ErrorCode::kNotFound,
                    "a chunk of the baseline is not stored here"));
    };
    replica.read_store<std::vector<StoreWrite>>(
        [request](const ObjectStore& store) { return prepare_chunk_copies(store, request); },
        chain_callback<std::vector<StoreWrite>>(respond, on_writes));
  }

  void delete_run(v1::DeleteStoredRunRequest& request,
                  const Callback<v1::PutObjectResponse>& respond) {
    commit_write({.run_id = request.run_id()}, respond);
  }

  // A recovering node answers too, since an object is verified by its ID.
  template <bool kIsChunk>
  void get_objects(v1::GetObjectsRequest& request,
                   const Callback<v1::GetObjectsResponse>& respond) {
    if (kIsChunk == request.run_id().empty() ||
        request.ids_size() > storage_methods::kMaxRequestedObjectCount) {
      throw Error(ErrorCode::kInvalidInput,
                  "run_id does not match the method, or the request has too many IDs");
    }
    const bool is_bulk = request.is_bulk();
    get_open_replica().read_store<v1::GetObjectsResponse>(
        [request = std::move(request), is_caught_up = is_caught_up()](const ObjectStore& store) {
          v1::GetObjectsResponse response = store.read_objects(request);
          response.set_is_caught_up(is_caught_up);
          return response;
        },
        [this, respond](Result<v1::GetObjectsResponse> response) {
          if (response.is_ok()) response.get_value().set_is_retired(is_retired());
          respond(std::move(response));
        },
        is_bulk);
  }

  template <auto kListPage, typename Response>
  void list_entries(v1::ListEntriesRequest& request, const Callback<Response>& respond) {
    constexpr bool kListsSummaries = std::is_same_v<Response, v1::ListChunksResponse>;
    LocalReplica& replica = kListsSummaries ? get_serving_replica() : get_open_replica();
    if (kListsSummaries && is_retired()) request.set_run_id("");  // No run has this ID.
    const v1::StoredRunState& run = replica.get_run(request.run_id());
    if (run.is_deleted()) throw make_deleted_run_error(request.run_id());
    if (request.incarnation() != replica.get_incarnation()) request.set_after_sequence(0);
    replica.read_store<Response>(
        [request, last_sequence = run.last_sequence()](const ObjectStore& store) {
          return (store.*kListPage)(request.run_id(), request.after_sequence(), last_sequence);
        },
        [this, respond, is_caught_up = is_caught_up()](Result<Response> response) {
          if (response.is_ok()) {
            response.get_value().set_is_caught_up(is_caught_up);
            response.get_value().set_is_retired(is_retired());
            set_epoch(response.get_value());
          }
          respond(std::move(response));
        });
  }

  // Until it has caught up, the node may lack a promise that it gave before its start.
  void put_catalog(v1::PutCatalogRequest& request, const Callback<v1::PutObjectResponse>& respond) {
    get_open_replica();
    if (!is_catalog_caught_up()) throw Error(ErrorCode::kUnavailable, "it has not caught up");
    incarnation_->catalog->store_records({request.records().begin(), request.records().end()},
                                         chain_callback(respond, [this, respond](std::monostate) {
                                           respond(make_acknowledgement());
                                         }));
  }

  void list_catalog(v1::ListCatalogRequest& request,
                    const Callback<v1::ListCatalogResponse>& respond) {
    const bool is_continued = request.incarnation() == get_open_replica().get_incarnation();
    v1::ListCatalogResponse response =
        incarnation_->catalog->list_records(is_continued ? request.after_sequence() : 0);
    response.set_is_caught_up(is_catalog_caught_up());
    set_epoch(response);
    respond(std::move(response));
  }

  void exchange_epoch(v1::ExchangeEpochRequest& request,
                      const Callback<v1::ExchangeEpochResponse>& respond) {
    const size_t peer_index = request.node_index();
    if (!std::ranges::equal(request.storage_node_names(), names_) || peer_index >= names_.size() ||
        peer_index == node_index_) {
      throw Error(ErrorCode::kInvalidInput,
                  "the lists of storage nodes differ; use the same cluster file on all nodes");
    }
    LocalReplica& replica =
        OriginCheck::is_check_request(request) ? get_unchecked_replica() : get_open_replica();
    if (request.expected_peer_incarnation() == replica.get_incarnation() &&
        request.expected_own_incarnation() == replica.get_epoch()[peer_index]) {
      replica.adopt_incarnation(peer_index, request.incarnation());
    }
    v1::ExchangeEpochResponse response;
    response.set_is_caught_up(is_caught_up());
    response.set_is_catalog_caught_up(is_catalog_caught_up());
    response.set_is_origin_accepted(is_origin_accepted_);
    response.set_is_established(options_.is_established || is_caught_up());
    response.set_catalog_sequence(incarnation_->catalog->get_last_sequence());
    set_epoch(response);
    for (const auto& [run_id, run] : replica.get_runs()) {
      if (run.last_sequence() > request.merged_sequence()) *response.add_runs() = run;
    }
    respond(std::move(response));
  }

  std::string get_disk_fault() const {
    const int64_t commit_ms = incarnation_ ? incarnation_->replica.get_commit_duration_ms() : 0;
    return commit_ms > kHungWriteTimeoutMs ? describe_hung_disk(commit_ms) : watchdog_.get_fault();
  }

  v1::StorageStatusResponse make_status_response(bool omits_runs = false) const {
    v1::StorageStatusResponse response;
    const std::string disk_fault = get_disk_fault();
    response.set_is_serving(is_serving() && disk_fault.empty());
    response.set_is_caught_up(is_caught_up());
    response.set_has_disk_fault(!disk_fault.empty());
    response.set_error(disk_fault.empty() ? disk_error_ : disk_fault);
    if (response.error().empty() && !is_origin_accepted_)
      response.set_error(kUncheckedOriginMessage);
    response.set_group_state(static_cast<uint32_t>(get_group_state()));
    if (!incarnation_ || !is_origin_accepted_ || omits_runs) return response;
    for (const auto& [run_id, run] : incarnation_->replica.get_runs()) {
      if (!run.is_deleted()) *response.add_runs() = run;
    }
    return response;
  }

  void report_status(v1::StorageStatusRequest& request,
                     const Callback<v1::StorageStatusResponse>& respond) {
    // The measurement would wait for a hung disk.
    if (!incarnation_ || !is_origin_accepted_ || !get_disk_fault().empty()) {
      return respond(make_status_response(request.omits_runs()));
    }
    LocalReplica& replica = incarnation_->replica;
    using Measurement = std::pair<DiskUsage, bool>;
    const auto on_usage = [this, &replica, respond, omits_runs = request.omits_runs(),
                           compaction_count =
                               replica.get_compaction_count()](Result<Measurement> result) {
      v1::StorageStatusResponse response = make_status_response(omits_runs);
      if (!result.is_ok()) return respond(std::move(response));
      const auto& [usage, is_full] = result.get_value();
      response.set_used_bytes(usage.used_bytes);
      response.set_available_bytes(usage.free_space.available_bytes);
      response.set_is_full(is_full);
      if (is_full) response.set_error(make_disk_full_error().what());
      // The measurement must not include a run that the response omits as deleted.
      if (compaction_count && compaction_count == replica.get_compaction_count()) {
        response.set_retained_bytes(usage.live_bytes);
      }
      respond(std::move(response));
    };
    replica.read_store<Measurement>(
        [max_bytes = request.max_retained_bytes()](const ObjectStore& store) {
          if (max_bytes > 0) store.flush_excess_buffers(max_bytes);
          return Measurement(store.get_usage(), store.is_full());
        },
        on_usage);
  }

  Transport& transport_;
  const StorageNodeOptions options_;
  const std::vector<std::string>& names_;
  const size_t node_index_;
  const std::shared_ptr<ObjectStore> store_;
  DiskWatchdog watchdog_;
  std::unique_ptr<Incarnation> incarnation_;  // Null while the store is not open.
  std::optional<FailedIncarnation> failed_incarnation_;
  bool is_starting_ = true;
  bool is_origin_accepted_ = !options_.on_origin_verdict;
  std::vector<EventLoop::Task> deferred_requests_;
  std::string disk_error_;
  TaskScope scope_;
};

StorageNode::StorageNode(EventLoop& loop, Transport& transport, std::shared_ptr<Disk> disk,
                         StorageNodeOptions options)
    : service_(std::make_unique<Service>(loop, transport, std::move(disk), std::move(options))) {}

StorageNode::~StorageNode() = default;

bool StorageNode::is_caught_up() const { return service_->is_caught_up(); }

StorageStatus StorageNode::get_status() const { return service_->get_status(); }

void StorageNode::check_free_space() const { service_->check_free_space(); }

}  // namespace heddle
