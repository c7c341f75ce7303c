#include "storage/ledger/group_drain.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>

#include "base/log.h"
#include "storage/ledger/storage_methods.h"

namespace heddle {
namespace {

// Each run holds the keys of its objects in memory, and each batch one response of about 4 MiB.
constexpr size_t kMaxConcurrentMovedRuns = 4;
constexpr size_t kMaxConcurrentMovedBatches = 8;
constexpr int kMovedBatchObjectCount = 64;

}  // namespace

// Copies the objects of one run that the `sources` have and no majority of another group has.
class GroupDrain::RunMove : public std::enable_shared_from_this<RunMove> {
 public:
  struct NodeAddress {
    ReplicaSet* replicas = nullptr;
    size_t node_index = 0;

    const std::string& get_name() const { return replicas->node_names[node_index]; }
  };

  RunMove(GroupDrain& drain, std::string run_id, bool may_use_reserve) : drain_(drain) {
    write_.set_run_id(std::move(run_id));
    write_.set_may_use_reserve(may_use_reserve);
  }

  void move_objects(const Callback<>& on_done) {
    const auto self = shared_from_this();
    const Callback<> on_target =
        join_callbacks(targets.size() + 1, [self, on_done](const Result<>&) {
          self->collect_stored_keys();
          self->copy_next_source(on_done);
        });
    for (const NodeAddress& node : targets) list_target(node, on_target);
    on_target(std::monostate());
  }

  std::vector<NodeAddress> sources;
  std::vector<NodeAddress> targets;  // The nodes of other groups that have objects of the run.

 private:
  using PageHandler = std::function<void(const v1::ListEntriesResponse&, const Callback<>&)>;

  struct TargetListing {
    std::vector<Epoch> epochs;
    absl::flat_hash_map<ObjectKey, NodeMask> holders;
  };

  // Lists one incarnation of a caught-up node to its end.
  void list_pages(const NodeAddress& node, const v1::ListEntriesRequest& request,
                  const PageHandler& on_page, const Callback<>& on_done) {
    const auto on_response = [=, self = shared_from_this()](const v1::ListEntriesResponse& page) {
      const auto index = static_cast<int>(node.node_index);
      if (!page.is_caught_up() ||
          std::cmp_not_equal(page.epoch_size(), node.replicas->get_node_count()) ||
          (request.incarnation() != 0 && request.incarnation() != page.epoch(index))) {
        return on_done(Error(ErrorCode::kUnavailable, node.get_name() + " has restarted"));
      }
      v1::ListEntriesRequest next = request;
      next.set_incarnation(page.epoch(index));
      next.set_after_sequence(page.last_sequence());
      on_page(page, chain_callback(on_done, [=, is_end = page.is_end()](std::monostate) {
                is_end ? on_done(std::monostate()) : self->list_pages(node, next, on_page, on_done);
              }));
    };
    call_method(
        node.replicas->transport, node.get_name(), storage_methods::kListObjects, request,
        node.replicas->timeout_ms,
        drain_.scope_.bind_callback(chain_callback<v1::ListEntriesResponse>(on_done, on_response)));
  }

  void list_node(const NodeAddress& node, const PageHandler& on_page, const Callback<>& on_done) {
    v1::ListEntriesRequest request;
    request.set_run_id(write_.run_id());
    list_pages(node, request, on_page, on_done);
  }

  // A failed listing only makes the move copy more.
  void list_target(const NodeAddress& node, const Callback<>& on_done) {
    TargetListing& listing = listings_by_group_[node.replicas->group_number];
    listing.epochs.resize(node.replicas->get_node_count());
    const auto add_page = [&listing, node](const v1::ListEntriesResponse& page,
                                           const Callback<>& on_added) {
      // The first epoch is kept, since a later one would validate the earlier pages too.
      Epoch& epoch = listing.epochs[node.node_index];
      const Epoch page_epoch(page.epoch().begin(), page.epoch().end());
      if (epoch.empty()) epoch = page_epoch;
      if (epoch != page_epoch)
        return on_added(Error(ErrorCode::kUnavailable, "the epoch has changed"));
      for (const v1::LedgerEntry& entry : page.entries()) {
        listing.holders[parse_object_key(entry.id())] |= 1U << node.node_index;
      }
      on_added(std::monostate());
    };
    list_node(node, add_page, on_done);
  }

  void collect_stored_keys() {
    for (const auto& [number, listing] : std::exchange(listings_by_group_, {})) {
      for (const auto& [key, holders] : listing.holders) {
        if (contains_quorum(listing.epochs, holders)) stored_keys_.insert(key);
      }
    }
  }

  void copy_next_source(const Callback<>& on_done) {
    if (sources.empty()) return on_done(std::monostate());
    const auto self = shared_from_this();
    listed_totals_ = {};
    list_node(sources.back(), std::bind_front(&RunMove::copy_page, self),
              [self, on_done](const Result<>& copied) {
                // Only a deleted run gives kNotFound.
                if (!copied.is_ok()) {
                  return on_done(copied.get_error().get_code() == ErrorCode::kNotFound
                                     ? std::monostate()
                                     : copied);
                }
                self->drain_.copied_totals_[self->write_.run_id()].insert(self->listed_totals_);
                self->sources.pop_back();
                self->copy_next_source(on_done);
              });
  }

  void copy_page(const v1::ListEntriesResponse& page, const Callback<>& on_done) {
    const auto requests = std::make_shared<std::vector<v1::GetObjectsRequest>>();
    for (const v1::LedgerEntry& entry : page.entries()) {
      const ObjectKey key = parse_object_key(entry.id());
      ++listed_totals_.first;
      listed_totals_.second += key.first;
      // After a failure, this object is discarded together with stored_keys_.
      if (!stored_keys_.insert(key).second) continue;
      const bool is_chunk = static_cast<ObjectKind>(entry.kind()) == ObjectKind::kChunk;
      if (!is_chunk || requests->empty() || requests->back().run_id().empty() ||
          requests->back().ids_size() == kMovedBatchObjectCount) {
        requests->emplace_back().set_run_id(is_chunk ? write_.run_id() : "");
      }
      requests->back().add_ids(entry.id());
    }
    run_operations(
        drain_.batches_, requests->size(),
        [self = shared_from_this(), requests](size_t index, const Callback<>& on_batch) {
          self->copy_batch((*requests)[index], on_batch);
        },
        on_done);
  }

  // It reads from the node that has listed the objects, which may be the only one with them.
  void copy_batch(const v1::GetObjectsRequest& request, const Callback<>& on_done) {
    if (request.ids().empty()) return on_done(std::monostate());
    const NodeAddress& node = sources.back();
    const bool has_chunks = !request.run_id().empty();
    const auto store_objects = [=, self = shared_from_this()](v1::GetObjectsResponse response) {
      auto& objects = *response.mutable_objects();
      if (objects.empty() || objects.size() > request.ids_size()) {
        return on_done(Error(ErrorCode::kUnavailable,
                             node.get_name() + " no longer has object " + request.ids(0)));
      }
      v1::GetObjectsRequest remainder = request;
      remainder.mutable_ids()->DeleteSubrange(0, objects.size());
      write_to_any_group(
          self->drain_.groups_, choose_any_group(self->drain_.groups_, has_chunks),
          has_chunks ? make_chunk_write(self->write_, {std::make_move_iterator(objects.begin()),
                                                       std::make_move_iterator(objects.end())})
                     : make_block_write(self->write_, std::move(objects[0])),
          self->drain_.scope_.bind_callback(chain_callback(
              on_done, [=](std::monostate) { self->copy_batch(remainder, on_done); })));
    };
    call_method(node.replicas->transport, node.get_name(),
                has_chunks ? storage_methods::kGetChunks : storage_methods::kGetBlocks, request,
                node.replicas->timeout_ms,
                drain_.scope_.bind_callback(
                    chain_callback<v1::GetObjectsResponse>(on_done, store_objects)));
  }

  GroupDrain& drain_;
  v1::PutObjectRequest write_;  // Without objects.
  std::map<uint32_t, TargetListing> listings_by_group_;
  absl::flat_hash_set<ObjectKey> stored_keys_;   // In other groups, or on their way there.
  std::pair<uint64_t, uint64_t> listed_totals_;  // Of the last source, as in StoredRunState.
};

GroupDrain::GroupDrain(LedgerClient& ledger, uint32_t group_number)
    : groups_(*ledger.groups_),
      source_(groups_.get_replicas(group_number)),
      runs_(ledger.get_loop(), kMaxConcurrentMovedRuns),
      batches_(ledger.get_loop(), kMaxConcurrentMovedBatches),
      scope_(ledger.get_loop()) {}

void GroupDrain::move_objects(const Callback<>& on_done) {
  copy_objects(GroupState::kClosed, chain_callback(on_done, [this, on_done](std::monostate) {
                 copy_objects(GroupState::kRetired, on_done);
               }));
}

void GroupDrain::erase_objects(const Callback<>& on_done) {
  const auto check_nodes = [this, on_done](const std::vector<NodeRuns>& nodes) {
    const size_t empty_count = std::ranges::count_if(
        nodes, [](const NodeRuns& node) { return node.status.runs().empty(); });
    if (empty_count >= get_majority_count(source_.get_node_count()))
      return on_done(std::monostate());
    on_done(Error(ErrorCode::kUnavailable, "the nodes are still deleting their objects"));
  };
  store_state(GroupState::kErased, chain_callback(on_done, [=, this](std::monostate) {
                query_source_majority(GroupState::kErased,
                                      chain_callback<std::vector<NodeRuns>>(on_done, check_nodes));
              }));
}

void GroupDrain::store_state(GroupState state, const Callback<>& on_done) {
  v1::PutCatalogRequest request;
  v1::CatalogRecord& record = *request.add_records();
  record.set_key(storage_methods::kGroupStateKey);
  record.set_write_number(static_cast<uint64_t>(state));
  write_to_quorum(source_, {storage_methods::kPutCatalog.path, request.SerializeAsString()},
                  scope_.bind_callback(on_done));
}

void GroupDrain::query_nodes(const GroupNumbers& numbers,
                             const Callback<std::vector<NodeRuns>>& on_nodes) {
  const auto nodes = std::make_shared<std::vector<NodeRuns>>();
  size_t node_count = 0;
  for (const uint32_t number : numbers) node_count += groups_.get_replicas(number).get_node_count();
  const Callback<> on_node =
      join_callbacks(node_count, [=](const Result<>&) { on_nodes(std::move(*nodes)); });
  for (const uint32_t number : numbers) {
    ReplicaSet& replicas = groups_.get_replicas(number);
    for (size_t index = 0; index < replicas.get_node_count(); ++index) {
      const auto add_node = [=, &replicas](Result<v1::StorageStatusResponse> status) {
        if (status.is_ok()) nodes->push_back({&replicas, index, std::move(status.get_value())});
        on_node(std::monostate());
      };
      call_method(groups_.transport, replicas.node_names[index], storage_methods::kGetStatus, {},
                  replicas.timeout_ms / 2, scope_.bind_callback(add_node));
    }
  }
}

void GroupDrain::query_source_majority(GroupState state,
                                       const Callback<std::vector<NodeRuns>>& on_nodes) {
  query_nodes({source_.group_number}, [=, this](Result<std::vector<NodeRuns>> responses) {
    std::vector<NodeRuns>& nodes = responses.get_value();
    std::erase_if(nodes, [=](const NodeRuns& node) {
      return !node.status.is_caught_up() || node.status.has_disk_fault() ||
             node.status.group_state() < static_cast<uint32_t>(state);
    });
    if (nodes.size() >= get_majority_count(source_.get_node_count()))
      return on_nodes(std::move(nodes));
    on_nodes(Error(ErrorCode::kUnavailable,
                   fmt::format("no majority of storage group {} is up and has caught up",
                               source_.group_number)));
  });
}

void GroupDrain::copy_objects(GroupState state, const Callback<>& on_done) {
  const auto on_sources = [=, this](const std::vector<NodeRuns>& sources) {
    query_nodes(groups_.list_groups(GroupState::kActive),
                [=, this](Result<std::vector<NodeRuns>> targets) {
                  move_runs(state, sources, targets.get_value(), on_done);
                });
  };
  store_state(state, chain_callback(on_done, [=, this](std::monostate) {
                query_source_majority(state,
                                      chain_callback<std::vector<NodeRuns>>(on_done, on_sources));
              }));
}

void GroupDrain::move_runs(GroupState state, const std::vector<NodeRuns>& sources,
                           const std::vector<NodeRuns>& targets, const Callback<>& on_done) {
  std::map<std::string, std::shared_ptr<RunMove>> moves_by_run;
  for (const NodeRuns& node : sources) {
    // Readers wait for a retired group, so its last objects may use the reserve of a full disk.
    const bool is_retired =
        node.status.group_state() >= static_cast<uint32_t>(GroupState::kRetired);
    for (const v1::StoredRunState& run : node.status.runs()) {
      if (copied_totals_[run.run_id()].contains({run.object_count(), run.digest()})) continue;
      std::shared_ptr<RunMove>& move = moves_by_run[run.run_id()];
      if (!move) move = std::make_shared<RunMove>(*this, run.run_id(), is_retired);
      move->sources.push_back({node.replicas, node.node_index});
    }
  }
  for (const NodeRuns& node : targets) {
    for (const v1::StoredRunState& run : node.status.runs()) {
      const auto move = moves_by_run.find(run.run_id());
      if (move != moves_by_run.end())
        move->second->targets.push_back({node.replicas, node.node_index});
    }
  }
  log_info("copying the objects of a storage group", {{"group", source_.group_number},
                                                      {"state", static_cast<int>(state)},
                                                      {"run_count", moves_by_run.size()}});
  const auto moves = std::make_shared<std::vector<std::shared_ptr<RunMove>>>();
  for (auto& [run_id, move] : moves_by_run) moves->push_back(std::move(move));
  run_operations(
      runs_, moves->size(),
      [moves](size_t index, const Callback<>& on_moved) {
        std::exchange((*moves)[index], nullptr)->move_objects(on_moved);
      },
      on_done);
}

}  // namespace heddle
