#include "storage/ledger/group_feed.h"

#include "storage/ledger/chunk_write.h"
#include "storage/ledger/storage_methods.h"
#include "storage/ledger/summary_codec.h"

namespace heddle {
namespace {

constexpr size_t kMaxConcurrentWriteBacks = 32;
constexpr uint64_t kWriteBackBytes = uint64_t{512} << 10;
constexpr size_t kMaxWriteBackChunkCount = 64;
// A node beyond the majority is awaited until its request has this age.
constexpr int64_t kSlowNodeTimeoutMs = 500;
constexpr size_t kPrefetchDistance = 8;

}  // namespace

// A response whose entries share one buffer, so that the loop has almost nothing to free.
struct GroupFeed::Page {
  struct Chunk {
    ObjectKey key;
    std::string_view id;
    std::string_view summary;
  };

  v1::ListChunksResponse response;
  std::shared_ptr<std::string> entry_bytes = std::make_shared<std::string>();
  std::vector<Chunk> chunks;
};

GroupFeed::GroupFeed(ReplicaGroups& groups, uint32_t group_number, std::string run_id,
                     DeliveredChunks& delivered, EventLoop::Task on_page)
    : groups_(groups),
      replicas_(groups.get_replicas(group_number)),
      run_id_(std::move(run_id)),
      delivered_(delivered),
      on_page_(std::move(on_page)),
      listings_(replicas_.get_node_count()),
      epochs_(listings_.size(), Epoch(listings_.size())),
      errors_(listings_.size()),
      write_backs_(groups.scope.get_loop(), kMaxConcurrentWriteBacks),
      scope_(groups.scope.get_loop()) {}

GroupFeed::Page GroupFeed::parse_page(const std::string& response_bytes) {
  const auto response =
      std::move(parse_message<v1::ListEntriesResponse>(response_bytes).get_value());
  Page page;
  *page.response.mutable_epoch() = response.epoch();
  page.response.set_last_sequence(response.last_sequence());
  page.response.set_is_end(response.is_end());
  page.response.set_is_caught_up(response.is_caught_up());
  page.response.set_is_retired(response.is_retired());
  page.entry_bytes->reserve(response_bytes.size());  // Appending must not move the buffer.
  const auto copy_bytes = [&buffer = *page.entry_bytes](const std::string& bytes) {
    const size_t offset = buffer.size();
    return std::string_view(buffer.append(bytes)).substr(offset);
  };
  for (const v1::LedgerEntry& entry : response.entries()) {
    page.chunks.push_back(
        {parse_object_key(entry.id()), copy_bytes(entry.id()), copy_bytes(entry.summary())});
  }
  return page;
}

void GroupFeed::refresh_entries(GroupNumbers run_numbers, const Callback<bool>& on_done) {
  run_numbers_ = std::move(run_numbers);
  const auto on_majority = [this, on_done](bool is_caught_up) {
    const auto ids = std::make_shared<std::vector<ObjectId>>(list_minority_chunks());
    if (ids->empty()) return on_done(is_caught_up);
    // Overloaded nodes delay or refuse write-backs. A listing of all nodes makes those unnecessary,
    // because a majority then either has or lacks each chunk.
    list_nodes(/*awaits_all_nodes=*/true, [=, this](const Result<bool>&) {
      auto planned = capture_result<std::vector<WriteBack>>([&] { return plan_write_backs(*ids); });
      if (!planned.is_ok()) return on_done(planned.get_error());
      const auto batches = std::make_shared<std::vector<WriteBack>>(std::move(planned.get_value()));
      run_operations(
          write_backs_, batches->size(),
          [=, this](size_t index, const Callback<>& on_batch) {
            write_back_chunks((*batches)[index], on_batch);
          },
          chain_callback(on_done, [=](std::monostate) { on_done(is_caught_up); }));
    });
  };
  list_nodes(/*awaits_all_nodes=*/false, chain_callback<bool>(on_done, on_majority));
}

void GroupFeed::list_nodes(bool awaits_all_nodes, Callback<bool> on_done) {
  awaits_all_nodes_ = awaits_all_nodes;
  on_listed_ = std::move(on_done);
  retry_count_ = 0;
  denying_nodes_ = 0;
  deadline_ms_ = replicas_.get_time_ms() + replicas_.timeout_ms;
  start_round();
}

void GroupFeed::start_round() {
  ++round_number_;
  for (size_t node = 0; node < listings_.size(); ++node) {
    listings_[node].state = ListingState::kRunning;
    if (!listings_[node].has_pending_request) request_page(node);
  }
}

void GroupFeed::request_page(size_t node) {
  v1::ListEntriesRequest request;
  request.set_run_id(run_id_);
  request.set_incarnation(epochs_[node][node]);
  request.set_after_sequence(listings_[node].cursor);
  listings_[node].has_pending_request = true;
  listings_[node].request_time_ms = replicas_.get_time_ms();
  const auto on_response = [this, node, round_number = round_number_](Result<std::string> bytes) {
    scope_.run_blocking_task<Page>(
        [bytes = std::move(bytes)]() mutable { return parse_page(bytes.get_value()); },
        std::bind_front(&GroupFeed::handle_page, this, node, round_number));
  };
  replicas_.transport.send_request(replicas_.node_names[node], storage_methods::kListChunks.path,
                                   request.SerializeAsString(), replicas_.timeout_ms / 2,
                                   scope_.bind_callback(on_response));
}

void GroupFeed::handle_page(size_t node, uint64_t round_number, Result<Page> page) {
  NodeListing& listing = listings_[node];
  listing.has_pending_request = false;
  if (page.is_ok() &&
      std::cmp_not_equal(page.get_value().response.epoch_size(), listings_.size())) {
    page =
        Error(ErrorCode::kInvalidInput,
              replicas_.node_names[node] +
                  " has another number of storage nodes; use the same cluster file on all nodes");
  }
  if (page.is_ok() && page.get_value().response.is_retired()) {
    if (on_listed_) std::exchange(on_listed_, nullptr)(make_moved_objects_error(replicas_));
    return;
  }
  errors_[node] = page.is_ok() ? "" : page.get_error().what();
  if (page.is_ok()) {
    const v1::ListChunksResponse& response = page.get_value().response;
    advance_cursor(node, response);
    // A request of an earlier round may predate a chunk that this refresh must include.
    const bool needs_next_page = round_number != round_number_ || !response.is_end();
    if (on_listed_ && needs_next_page) request_page(node);
    add_entries(node, page.get_value());
    if (!on_listed_) return;
    if (needs_next_page) return on_page_();
    listing.state =
        response.is_caught_up() ? ListingState::kFinishedCaughtUp : ListingState::kFinished;
  } else {
    if (!on_listed_) return;
    if (replicas_.is_permanent_error(page.get_error(), node, denying_nodes_)) {
      return std::exchange(on_listed_, nullptr)(page.get_error());
    }
    listing.state = ListingState::kFailed;
  }
  evaluate_round();
}

void GroupFeed::advance_cursor(size_t node, const v1::ListChunksResponse& page) {
  if (page.epoch(static_cast<int>(node)) != epochs_[node][node]) {
    // A new incarnation may have lost what the previous one listed.
    for (auto& [key, chunk] : minority_chunks_) chunk.holders &= ~(1U << node);
  }
  epochs_[node].assign(page.epoch().begin(), page.epoch().end());
  listings_[node].cursor = page.last_sequence();
}

void GroupFeed::add_entries(size_t node, const Page& page) {
  for (size_t index = 0; index < page.chunks.size(); ++index) {
    if (index + kPrefetchDistance < page.chunks.size()) {
      delivered_.keys.prefetch(page.chunks[index + kPrefetchDistance].key);
      minority_chunks_.prefetch(page.chunks[index + kPrefetchDistance].key);
    }
    const auto& [key, id, summary] = page.chunks[index];
    if (delivered_.keys.contains(key)) continue;
    MinorityChunk& chunk = minority_chunks_[key];
    if (!chunk.entry.page_bytes) chunk.entry = {id, summary, page.entry_bytes};
    chunk.holders |= 1U << node;
    if (contains_quorum(epochs_, chunk.holders)) deliver_chunk(key);
  }
}

void GroupFeed::evaluate_round() {
  const auto count_nodes = [this](ListingState state) -> size_t {
    return std::ranges::count(listings_, state, &NodeListing::state);
  };
  const size_t majority_count = get_majority_count(listings_.size());
  const size_t caught_up_count = count_nodes(ListingState::kFinishedCaughtUp);
  if (caught_up_count < majority_count && count_nodes(ListingState::kRunning) > 0) return;
  if (caught_up_count + count_nodes(ListingState::kFinished) >= majority_count) {
    if (const int64_t wait_ms = get_remaining_wait_ms(); wait_ms > 0) {
      return scope_.post_task(wait_ms, [this, round_number = round_number_] {
        if (on_listed_ && round_number == round_number_) evaluate_round();
      });
    }
    return std::exchange(on_listed_, nullptr)(caught_up_count >= majority_count);
  }
  if (replicas_.get_time_ms() >= deadline_ms_) {
    return std::exchange(on_listed_, nullptr)(replicas_.make_quorum_error("read from", errors_));
  }
  scope_.post_task(replicas_.choose_listing_delay_ms(retry_count_++),
                   [this, round_number = round_number_] {
                     if (on_listed_ && round_number == round_number_) start_round();
                   });
}

int64_t GroupFeed::get_remaining_wait_ms() const {
  int64_t wait_ms = 0;
  for (size_t node = 0; awaits_all_nodes_ && node < listings_.size(); ++node) {
    if (listings_[node].state != ListingState::kRunning || !errors_[node].empty()) continue;
    wait_ms = std::max(
        wait_ms, listings_[node].request_time_ms + kSlowNodeTimeoutMs - replicas_.get_time_ms());
  }
  return wait_ms;
}

bool GroupFeed::is_absent_from_majority(const MinorityChunk& chunk) const {
  size_t lacking_count = 0;
  for (size_t node = 0; node < listings_.size(); ++node) {
    lacking_count += (chunk.holders >> node & 1) == 0 &&
                     listings_[node].state == ListingState::kFinishedCaughtUp;
  }
  return lacking_count >= get_majority_count(listings_.size());
}

std::vector<ObjectId> GroupFeed::list_minority_chunks() const {
  NodeMask listed_nodes = 0;
  for (size_t node = 0; node < listings_.size(); ++node) {
    if (listings_[node].state >= ListingState::kFinished) listed_nodes |= 1U << node;
  }
  std::vector<ObjectId> ids;
  for (const auto& [key, chunk] : minority_chunks_) {
    if ((chunk.holders & listed_nodes) != 0) ids.emplace_back(chunk.entry.id);
  }
  std::ranges::sort(ids);
  return ids;
}

std::vector<GroupFeed::WriteBack> GroupFeed::plan_write_backs(const std::vector<ObjectId>& ids) {
  std::vector<WriteBack> batches;
  std::map<size_t, size_t> open_indexes_by_node;
  ChunkSummary summary;
  for (const ObjectId& id : ids) {
    const auto chunk = minority_chunks_.find(parse_object_key(id));
    if (chunk == minority_chunks_.end() || is_absent_from_majority(chunk->second)) continue;
    if (delivered_.keys.contains(chunk->first)) {  // Another group has it on a majority.
      minority_chunks_.erase(chunk);
      continue;
    }
    // The read starts at a node that has the chunk, so that it does not wait for a lost one.
    size_t holder = replicas_.preferred_node_index;
    for (size_t node = 0; node < listings_.size(); ++node) {
      if ((chunk->second.holders >> node & 1) != 0 &&
          listings_[node].state >= ListingState::kFinished) {
        holder = node;
      }
    }
    const auto [open_index, is_new] = open_indexes_by_node.try_emplace(holder, batches.size());
    if (is_new) batches.push_back({holder});
    WriteBack& batch = batches[open_index->second];
    batch.ids.push_back(id);
    decode_summary(chunk->second.entry.summary, summary);
    batch.size_bytes += summary.size_bytes;
    if (batch.size_bytes >= kWriteBackBytes || batch.ids.size() == kMaxWriteBackChunkCount) {
      open_indexes_by_node.erase(open_index);
    }
  }
  return batches;
}

void GroupFeed::write_back_chunks(const WriteBack& batch, const Callback<>& on_done) {
  const Callback<> on_written = chain_callback(on_done, [this, batch, on_done](std::monostate) {
    for (const ObjectId& id : batch.ids) deliver_chunk(parse_object_key(id));
    on_done(std::monostate());
  });
  const auto on_fetched = [=, this](Result<std::vector<FetchedObject>> objects) {
    if (objects.is_ok()) {
      std::vector<std::string> chunks;
      for (FetchedObject& object : objects.get_value()) chunks.push_back(std::move(object.content));
      return write_chunks(groups_, std::move(chunks),
                          choose_write_back_group(groups_, replicas_.group_number, run_numbers_),
                          scope_.bind_callback(on_written));
    }
    if (objects.get_error().get_code() != ErrorCode::kNotFound) return on_done(objects.get_error());
    // A chunk that a caught-up majority lacks has not been acknowledged.
    if (batch.ids.size() == 1) return on_done(std::monostate());
    const Callback<> on_chunk = join_callbacks(batch.ids.size(), on_done);
    for (const ObjectId& id : batch.ids) write_back_chunks({batch.holder, {id}}, on_chunk);
  };
  replicas_.preferred_node_index = batch.holder;
  fetch_objects(replicas_, run_id_, batch.ids, scope_.bind_callback(on_fetched));
}

void GroupFeed::deliver_chunk(const ObjectKey& key) {
  const auto chunk = minority_chunks_.find(key);
  if (chunk == minority_chunks_.end()) return;
  if (delivered_.keys.insert(key).second)
    delivered_.new_entries.push_back(std::move(chunk->second.entry));
  minority_chunks_.erase(chunk);
}

}  // namespace heddle
