#include <fmt/core.h>

#include "search/schedule/binary_codec.h"
#include "storage/ledger/replica_set.h"
#include "storage/ledger/storage_methods.h"

namespace heddle {
namespace {

// Limits of the time without a response after which the next node is asked too.
constexpr int64_t kMinHedgeDelayMs = 15;
constexpr int64_t kMaxHedgeDelayMs = 3'000;
// The lower limit for the first read, and before a third node is asked.
constexpr int64_t kDefaultHedgeDelayMs = 250;

struct FetchedBatch {
  std::vector<FetchedObject> objects;
  bool is_caught_up = false;
};

FetchedBatch verify_batch(const v1::GetObjectsRequest& request, const std::string& response_bytes) {
  auto response = std::move(parse_message<v1::GetObjectsResponse>(response_bytes).get_value());
  require_valid(response.objects_size() <= request.ids_size(), "a response has too many objects");
  FetchedBatch batch{.is_caught_up = response.is_caught_up()};
  for (int index = 0; index < response.objects_size(); ++index) {
    v1::StorageObject& object = *response.mutable_objects(index);
    const auto kind = static_cast<ObjectKind>(object.kind());
    require_valid(is_object_intact(kind, request.ids(index), object.content()),
                  "a received object does not match its ID");
    batch.objects.push_back({kind, std::move(*object.mutable_content())});
  }
  return batch;
}

// Each round asks the nodes in turn for the remaining objects, until one supplies some.
class ObjectFetch : public std::enable_shared_from_this<ObjectFetch> {
 public:
  ObjectFetch(ReplicaSet& replicas, std::string run_id, std::vector<ObjectId> ids,
              Callback<std::vector<FetchedObject>> on_objects, bool spreads_load)
      : replicas_(replicas),
        run_id_(std::move(run_id)),
        ids_(std::move(ids)),
        on_objects_(std::move(on_objects)),
        spreads_load_(spreads_load),
        errors_(replicas.get_node_count()) {}

  void fetch_remainder() {
    if (objects_.size() == ids_.size()) return finish_fetch(std::move(objects_));
    deadline_ms_ = replicas_.get_time_ms() + replicas_.timeout_ms;
    start_round();
  }

 private:
  struct Round {
    uint64_t number = 0;
    size_t first_node = 0;
    int64_t start_time_ms = 0;
    size_t asked_count = 0;
    size_t failed_count = 0;
    size_t absent_count = 0;  // Caught-up nodes that lack the next object.
  };

  // A node that hangs accumulates unanswered reads, so it is rarely chosen.
  size_t choose_first_node() const {
    const std::vector<size_t>& counts = replicas_.unanswered_read_counts;
    const auto least_busy = std::ranges::min_element(counts);
    const size_t preferred = replicas_.preferred_node_index;
    return spreads_load_ && *least_busy < counts[preferred] ? least_busy - counts.begin()
                                                            : preferred;
  }

  void start_round() {
    round_ = {round_.number + 1, choose_first_node(), replicas_.get_time_ms()};
    ask_next_node();
  }

  void ask_next_node() {
    if (round_.asked_count == replicas_.get_node_count()) return;
    const size_t node = (round_.first_node + round_.asked_count++) % replicas_.get_node_count();
    const auto request = std::make_shared<v1::GetObjectsRequest>();
    request->set_run_id(run_id_);
    for (size_t index = objects_.size();
         index < ids_.size() && request->ids_size() < storage_methods::kMaxRequestedObjectCount;
         ++index) {
      request->add_ids(ids_[index]);
    }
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
        (run_id_.empty() ? storage_methods::kGetBlocks : storage_methods::kGetChunks).path,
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
          fetch->round_.asked_count == round.asked_count) {
        fetch->ask_next_node();
      }
    });
  }

  // The delay follows the recent reads. A dead host resets no connection, and a core is idle until
  // it has its program. But when all workers download at once, early hedges would triple the load.
  int64_t choose_hedge_delay_ms() const {
    if (!replicas_.peak_read_time_ms) return kDefaultHedgeDelayMs;
    const int64_t min_delay_ms = round_.asked_count > 1 ? kDefaultHedgeDelayMs : kMinHedgeDelayMs;
    return std::clamp(8 * *replicas_.peak_read_time_ms, min_delay_ms, kMaxHedgeDelayMs);
  }

  void record_read_time(int64_t duration_ms) {
    replicas_.peak_read_time_ms =
        std::max(duration_ms, replicas_.peak_read_time_ms.value_or(0) * 7 / 8);
  }

  void handle_batch(size_t node, Result<FetchedBatch> batch) {
    if (batch.is_ok() && !batch.get_value().objects.empty()) {
      replicas_.preferred_node_index = node;
      std::ranges::move(batch.get_value().objects, std::back_inserter(objects_));
      return fetch_remainder();
    }
    if (!batch.is_ok() && replicas_.is_permanent_error(batch.get_error(), node, denying_nodes_)) {
      return finish_fetch(batch.get_error());
    }
    const std::string absence = fmt::format("object {} is not stored", ids_[objects_.size()]);
    errors_[node] = batch.is_ok() ? absence : batch.get_error().what();
    if (batch.is_ok() && batch.get_value().is_caught_up &&
        ++round_.absent_count == get_majority_count(replicas_.get_node_count())) {
      return finish_fetch(Error(ErrorCode::kNotFound, absence));
    }
    if (++round_.failed_count < replicas_.get_node_count()) return ask_next_node();
    if (replicas_.get_time_ms() >= deadline_ms_) {
      return finish_fetch(replicas_.make_quorum_error("read from", errors_));
    }
    replicas_.scope.post_task(replicas_.choose_retry_delay_ms(retry_count_++),
                              [self = shared_from_this()] { self->start_round(); });
  }

  void finish_fetch(Result<std::vector<FetchedObject>> result) {
    ++round_.number;
    std::exchange(on_objects_, nullptr)(std::move(result));
  }

  ReplicaSet& replicas_;
  const std::string run_id_;
  const std::vector<ObjectId> ids_;
  Callback<std::vector<FetchedObject>> on_objects_;
  const bool spreads_load_;
  std::vector<FetchedObject> objects_;
  std::vector<std::string> errors_;
  NodeMask denying_nodes_ = 0;
  Round round_;
  int64_t deadline_ms_ = 0;
  uint32_t retry_count_ = 0;
};

}  // namespace

void fetch_objects(ReplicaSet& replicas, const std::string& run_id, std::vector<ObjectId> ids,
                   Callback<std::vector<FetchedObject>> on_objects, bool spreads_load) {
  replicas.scope.post_task(0, [fetch = std::make_shared<ObjectFetch>(
                                   replicas, run_id, std::move(ids), std::move(on_objects),
                                   spreads_load)] { fetch->fetch_remainder(); });
}

}  // namespace heddle
