// Reads objects by their IDs. No reader knows which group has an object, so all groups are asked at
// once, and each supplies those that it has.
#include <fmt/core.h>

#include "search/schedule/binary_codec.h"
#include "storage/ledger/replica_groups.h"
#include "storage/ledger/storage_methods.h"

namespace heddle {
namespace {

// Limits of the time without a response after which the next node is asked too.
constexpr int64_t kMinHedgeDelayMs = 15;
constexpr int64_t kMaxHedgeDelayMs = 3'000;
// The lower limit for the first read, and before a third node is asked.
constexpr int64_t kDefaultHedgeDelayMs = 250;

struct FetchedBatch {
  std::vector<std::pair<ObjectId, FetchedObject>> objects;
  bool is_caught_up = false;
  bool is_retired = false;
};

FetchedBatch verify_batch(const v1::GetObjectsRequest& request, const std::string& response_bytes) {
  auto response = std::move(parse_message<v1::GetObjectsResponse>(response_bytes).get_value());
  FetchedBatch batch{.is_caught_up = response.is_caught_up(), .is_retired = response.is_retired()};
  auto next_id = request.ids().begin();
  for (v1::StorageObject& object : *response.mutable_objects()) {
    next_id = std::find(next_id, request.ids().end(), object.id());
    require_valid(next_id != request.ids().end(),
                  "a response has an object that was not requested");
    const auto kind = static_cast<ObjectKind>(object.kind());
    require_valid(is_object_intact(kind, object.id(), object.content()),
                  "a received object does not match its ID");
    batch.objects.push_back({object.id(), {kind, std::move(*object.mutable_content())}});
  }
  return batch;
}

// What the fetches of the groups share.
struct FetchState {
  std::string run_id;
  std::vector<ObjectId> ids;  // An ID may occur repeatedly.
  bool is_bulk = false;
  Callback<std::vector<FetchedObject>> on_objects;  // Null once the fetch has finished.
  std::set<ObjectId> missing_ids{ids.begin(), ids.end()};
  std::map<ObjectId, FetchedObject> objects_by_id;
  size_t running_group_count = 0;
  std::optional<Error> error;  // Why a group could not tell that it lacks the missing objects.

  void finish_group() {
    if (!on_objects || (--running_group_count > 0 && !missing_ids.empty())) return;
    const auto on_result = std::exchange(on_objects, nullptr);
    if (!missing_ids.empty())
      return on_result(error.value_or(make_absence_error(*missing_ids.begin())));
    std::vector<FetchedObject> objects;
    std::map<std::string_view, size_t> first_indexes;
    for (const ObjectId& id : ids) {
      const auto [first, is_first] = first_indexes.emplace(id, objects.size());
      objects.push_back(is_first ? std::move(objects_by_id.at(id)) : objects[first->second]);
    }
    on_result(std::move(objects));
  }

  static Error make_absence_error(const ObjectId& id) {
    return {ErrorCode::kNotFound,
            fmt::format("object {} is not stored; its run may have just been deleted, and "
                        "`heddle list` shows the runs",
                        id)};
  }
};

// Each round asks the nodes of one group in turn for the missing objects, until one supplies some.
class ObjectFetch : public std::enable_shared_from_this<ObjectFetch> {
 public:
  ObjectFetch(ReplicaSet& replicas, std::shared_ptr<FetchState> state)
      : replicas_(replicas), state_(std::move(state)), errors_(replicas.get_node_count()) {}

  void fetch_remainder() {
    deadline_ms_ = replicas_.get_time_ms() + replicas_.timeout_ms;
    start_round();
  }

 private:
  struct Round {
    uint64_t number = 0;
    size_t first_node = 0;
    int64_t start_time_ms = 0;
    std::shared_ptr<const v1::GetObjectsRequest> request;
    size_t request_count = 0;
    size_t failed_count = 0;
    size_t absent_count = 0;  // Caught-up nodes that lack all requested objects.
    bool has_retired_node = false;
  };

  // A node that hangs accumulates unanswered reads, so it is rarely chosen.
  size_t choose_first_node() const {
    const std::vector<size_t>& counts = replicas_.unanswered_read_counts;
    const auto least_busy = std::ranges::min_element(counts);
    const size_t preferred = replicas_.preferred_node_index;
    return state_->is_bulk && *least_busy < counts[preferred] ? least_busy - counts.begin()
                                                              : preferred;
  }

  void start_round() {
    const auto request = std::make_shared<v1::GetObjectsRequest>();
    request->set_run_id(state_->run_id);
    request->set_skips_absent(true);
    request->set_is_bulk(state_->is_bulk);
    for (auto id = state_->missing_ids.upper_bound(last_absent_id_);
         id != state_->missing_ids.end() &&
         request->ids_size() < storage_methods::kMaxRequestedObjectCount;
         ++id) {
      request->add_ids(*id);
    }
    if (request->ids().empty()) return finish_fetch(std::nullopt);
    round_ = {round_.number + 1, choose_first_node(), replicas_.get_time_ms(), request};
    query_next_node();
  }

  void query_next_node() {
    if (round_.request_count == replicas_.get_node_count() || !state_->on_objects) return;
    const size_t node = (round_.first_node + round_.request_count++) % replicas_.get_node_count();
    const std::shared_ptr<const v1::GetObjectsRequest> request = round_.request;
    const auto self = shared_from_this();
    const Callback<FetchedBatch> on_batch = [self, node,
                                             round = round_](Result<FetchedBatch> batch) {
      if (self->round_.number != round.number) return;
      if (batch.is_ok())
        self->record_read_time(self->replicas_.get_time_ms() - round.start_time_ms);
      self->handle_batch(node, std::move(batch));
    };
    ++replicas_.unanswered_read_counts[node];
    replicas_.transport.send_request(
        replicas_.node_names[node],
        (state_->run_id.empty() ? storage_methods::kGetBlocks : storage_methods::kGetChunks).path,
        request->SerializeAsString(), replicas_.timeout_ms,
        replicas_.scope.bind_callback([self, node, request, on_batch](Result<std::string> bytes) {
          --self->replicas_.unanswered_read_counts[node];
          if (!bytes.is_ok()) return on_batch(bytes.get_error());
          self->replicas_.scope.run_blocking_task<FetchedBatch>(
              [request, bytes = std::move(bytes.get_value())] {
                return verify_batch(*request, bytes);
              },
              on_batch);
        }));
    replicas_.scope.post_task(choose_hedge_delay_ms(), [weak = weak_from_this(), round = round_] {
      const auto fetch = weak.lock();
      if (fetch && fetch->round_.number == round.number &&
          fetch->round_.request_count == round.request_count) {
        fetch->query_next_node();
      }
    });
  }

  // The delay follows the recent reads. A dead host resets no connection, and a core is idle until
  // it has its program. But when all workers download at once, early hedges would triple the load.
  int64_t choose_hedge_delay_ms() const {
    if (!replicas_.peak_read_time_ms) return kDefaultHedgeDelayMs;
    const int64_t min_delay_ms = round_.request_count > 1 ? kDefaultHedgeDelayMs : kMinHedgeDelayMs;
    return std::clamp(8 * *replicas_.peak_read_time_ms, min_delay_ms, kMaxHedgeDelayMs);
  }

  void record_read_time(int64_t duration_ms) {
    replicas_.peak_read_time_ms =
        std::max(duration_ms, replicas_.peak_read_time_ms.value_or(0) * 7 / 8);
  }

  void handle_batch(size_t node, Result<FetchedBatch> batch) {
    if (batch.is_ok() && !batch.get_value().objects.empty()) {
      replicas_.preferred_node_index = node;
      for (auto& [id, object] : batch.get_value().objects) {
        if (state_->missing_ids.erase(id) > 0) state_->objects_by_id[id] = std::move(object);
      }
      return fetch_remainder();
    }
    if (!batch.is_ok() && replicas_.is_permanent_error(batch.get_error(), node, denying_nodes_)) {
      return finish_fetch(batch.get_error());
    }
    errors_[node] =
        (batch.is_ok() ? FetchState::make_absence_error(round_.request->ids(0)) : batch.get_error())
            .what();
    if (batch.is_ok() && batch.get_value().is_caught_up) {
      round_.has_retired_node |= batch.get_value().is_retired;
      if (++round_.absent_count == get_majority_count(replicas_.get_node_count())) {
        if (round_.has_retired_node) state_->error = make_moved_objects_error(replicas_);
        last_absent_id_ = *round_.request->ids().rbegin();
        return fetch_remainder();
      }
    }
    if (++round_.failed_count < replicas_.get_node_count()) return query_next_node();
    if (replicas_.get_time_ms() >= deadline_ms_) {
      return finish_fetch(replicas_.make_quorum_error("read from", errors_));
    }
    replicas_.scope.post_task(replicas_.choose_retry_delay_ms(retry_count_++),
                              [self = shared_from_this()] { self->start_round(); });
  }

  void finish_fetch(std::optional<Error> error) {
    ++round_.number;
    if (error) state_->error = std::move(error);
    state_->finish_group();
  }

  ReplicaSet& replicas_;
  const std::shared_ptr<FetchState> state_;
  ObjectId last_absent_id_;  // The group lacks the missing objects up to this ID.
  std::vector<std::string> errors_;
  NodeMask denying_nodes_ = 0;
  Round round_;
  int64_t deadline_ms_ = 0;
  uint32_t retry_count_ = 0;
};

void fetch_from_groups(const std::vector<ReplicaSet*>& groups, FetchState request) {
  const auto state = std::make_shared<FetchState>(std::move(request));
  state->running_group_count = groups.size();
  for (ReplicaSet* replicas : groups) {
    replicas->scope.post_task(
        0, [fetch = std::make_shared<ObjectFetch>(*replicas, state)] { fetch->fetch_remainder(); });
  }
}

}  // namespace

void fetch_objects(ReplicaSet& replicas, const std::string& run_id, std::vector<ObjectId> ids,
                   Callback<std::vector<FetchedObject>> on_objects) {
  fetch_from_groups({&replicas}, {run_id, std::move(ids), false, std::move(on_objects)});
}

// An absence counts only under the current map, since a newer one may have a further group.
void fetch_objects(ReplicaGroups& groups, const std::string& run_id, std::vector<ObjectId> ids,
                   Callback<std::vector<FetchedObject>> on_objects, bool is_bulk) {
  std::vector<ReplicaSet*> holders;
  for (const uint32_t number : groups.list_groups(GroupState::kClosed)) {
    holders.push_back(&groups.get_replicas(number));
  }
  const auto on_result =
      [&groups, run_id, ids, on_objects = std::move(on_objects), is_bulk,
       version = groups.get_map().version](Result<std::vector<FetchedObject>> objects) {
        const bool is_absent =
            !objects.is_ok() && objects.get_error().get_code() == ErrorCode::kNotFound;
        if (objects.is_ok() || (!is_absent && version == 0)) return on_objects(std::move(objects));
        groups.refresh_map([=, &groups, error = objects.get_error()](const Result<>& refreshed) {
          if (groups.get_map().version != version)
            return fetch_objects(groups, run_id, ids, on_objects, is_bulk);
          on_objects(is_absent && !refreshed.is_ok() ? refreshed.get_error() : error);
        });
      };
  fetch_from_groups(holders, {run_id, std::move(ids), is_bulk, on_result});
}

}  // namespace heddle
