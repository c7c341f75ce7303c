#include "storage/ledger/run_copy.h"

#include <algorithm>

#include "storage/ledger/storage_methods.h"

namespace heddle {
namespace {

constexpr size_t kMaxConcurrentBatches = 8;
constexpr uint64_t kCopyBatchBytes = uint64_t{3} << 20;

bool is_chunk_entry(const v1::LedgerEntry& entry) {
  return static_cast<ObjectKind>(entry.kind()) == ObjectKind::kChunk;
}

using BatchRequests = std::vector<v1::GetObjectsRequest>;

// Returns the requests for the entries of `page` that `store` lacks.
BatchRequests plan_batches(const ObjectStore& store, const v1::StoredRunState& remote,
                           const v1::ListEntriesResponse& page) {
  const uint64_t mean_bytes = remote.stored_bytes() / std::max<uint64_t>(remote.object_count(), 1);
  const auto max_id_count = static_cast<int>(std::clamp<uint64_t>(
      kCopyBatchBytes / (mean_bytes + 1), 1, storage_methods::kMaxRequestedObjectCount));
  BatchRequests requests;
  for (const bool has_chunks : {false, true}) {
    const size_t first_index = requests.size();
    for (const v1::LedgerEntry& entry : page.entries()) {
      if (is_chunk_entry(entry) != has_chunks ||
          store.has_object(remote.run_id(), static_cast<ObjectKind>(entry.kind()), entry.id())) {
        continue;
      }
      if (requests.size() == first_index || requests.back().ids_size() == max_id_count) {
        requests.emplace_back().set_includes_summaries(has_chunks);
        if (has_chunks) requests.back().set_run_id(remote.run_id());
      }
      requests.back().add_ids(entry.id());
    }
  }
  return requests;
}

class RunCopy : public std::enable_shared_from_this<RunCopy> {
 public:
  RunCopy(RunCopyContext context, v1::StoredRunState remote, uint64_t& cursor, Callback<> on_done)
      : context_(std::move(context)),
        remote_(std::move(remote)),
        cursor_(cursor),
        on_done_(std::move(on_done)) {}

  void copy_next_page() {
    const v1::StoredRunState& local = context_.replica.get_run(remote_.run_id());
    if (local.object_count() == remote_.object_count() && local.digest() == remote_.digest()) {
      cursor_ = remote_.last_sequence();
    }
    if (local.is_deleted() || cursor_ >= remote_.last_sequence()) return on_done_(std::monostate());
    v1::ListEntriesRequest request;
    request.set_run_id(remote_.run_id());
    request.set_incarnation(context_.peer_incarnation);
    request.set_after_sequence(cursor_);
    call_method(context_.transport, context_.peer_name, storage_methods::kListObjects, request,
                context_.timeout_ms,
                context_.scope.bind_callback(chain_callback<v1::ListEntriesResponse>(
                    on_done_, std::bind_front(&RunCopy::reference_blocks, shared_from_this()))));
  }

 private:
  // Runs share most of their artifacts. A write without content references the local copy, if any.
  void reference_blocks(const v1::ListEntriesResponse& page) {
    if (const Result<> checked = check_peer_incarnation(context_, page); !checked.is_ok())
      return on_done_(checked);
    std::vector<StoreWrite> references;
    for (const v1::LedgerEntry& entry : page.entries()) {
      if (is_chunk_entry(entry)) continue;
      v1::StorageObject object;
      object.set_kind(entry.kind());
      object.set_id(entry.id());
      references.push_back({remote_.run_id(), std::move(object)});
    }
    if (references.empty()) return copy_page(page);
    context_.store_writes(std::move(references),
                          chain_callback(on_done_, [self = shared_from_this(), page](
                                                       std::monostate) { self->copy_page(page); }));
  }

  void copy_page(const v1::ListEntriesResponse& page) {
    const auto self = shared_from_this();
    context_.transfers.lock_run(remote_.run_id(), [self, page](const EventLoop::Task& release) {
      const Callback<> on_copied = [self, release,
                                    cursor = page.last_sequence()](const Result<>& result) {
        release();
        if (!result.is_ok()) return self->on_done_(result);
        self->cursor_ = cursor;
        self->copy_next_page();
      };
      self->context_.replica.read_store<BatchRequests>(
          [remote = self->remote_, page](const ObjectStore& store) {
            return plan_batches(store, remote, page);
          },
          chain_callback<BatchRequests>(on_copied, [self, on_copied](BatchRequests requests) {
            self->copy_batches(std::move(requests), on_copied);
          }));
    });
  }

  void copy_batches(BatchRequests requests, const Callback<>& on_copied) {
    requests_ = std::move(requests);
    const auto self = shared_from_this();
    // has_object also sees the writes of a running commit. The empty write waits for their sync.
    run_operations(
        context_.transfers.get_batch_queue(), requests_.size(),
        [self](size_t index, const Callback<>& on_stored) {
          self->copy_batch(self->requests_[index], on_stored);
        },
        chain_callback(on_copied, [self, on_copied](std::monostate) {
          self->context_.store_writes({}, on_copied);
        }));
  }

  // A response may have only a leading part of the objects, which is removed from `request`.
  void copy_batch(v1::GetObjectsRequest& request, const Callback<>& on_stored) {
    if (request.ids().empty()) return on_stored(std::monostate());
    const auto store_objects = [self = shared_from_this(), &request,
                                on_stored](v1::GetObjectsResponse response) {
      const int object_count = response.objects_size();
      if (object_count == 0 || object_count > request.ids_size()) {
        return on_stored(
            Error(ErrorCode::kUnavailable, "the peer no longer has object " + request.ids(0)));
      }
      request.mutable_ids()->DeleteSubrange(0, object_count);
      std::vector<StoreWrite> writes;
      for (int index = 0; index < object_count; ++index) {
        writes.push_back({self->remote_.run_id(), std::move(*response.mutable_objects(index))});
        if (index < response.summaries_size())
          writes.back().summary = std::move(*response.mutable_summaries(index));
      }
      self->context_.store_writes(
          std::move(writes), chain_callback(on_stored, [self, &request, on_stored](std::monostate) {
            self->copy_batch(request, on_stored);
          }));
    };
    call_method(
        context_.transport, context_.peer_name,
        request.run_id().empty() ? storage_methods::kGetBlocks : storage_methods::kGetChunks,
        request, context_.timeout_ms,
        context_.scope.bind_callback(
            chain_callback<v1::GetObjectsResponse>(on_stored, store_objects)));
  }

  const RunCopyContext context_;
  const v1::StoredRunState remote_;
  uint64_t& cursor_;
  const Callback<> on_done_;
  BatchRequests requests_;  // Of the current page.
};

}  // namespace

TransferQueues::TransferQueues(EventLoop& loop)
    : loop_(loop), batches_(loop, kMaxConcurrentBatches) {}

void TransferQueues::lock_run(const std::string& run_id, OperationQueue::Operation operation) {
  const auto lock = locks_by_run_.try_emplace(run_id, loop_).first;
  ++lock->second.user_count;
  lock->second.queue.add_operation(
      [this, lock, operation = std::move(operation)](const EventLoop::Task& release) {
        operation([this, lock, release] {
          release();
          if (--lock->second.user_count == 0) locks_by_run_.erase(lock);
        });
      });
}

void copy_run(const RunCopyContext& context, const v1::StoredRunState& remote, uint64_t& cursor,
              Callback<> on_done) {
  std::make_shared<RunCopy>(context, remote, cursor, std::move(on_done))->copy_next_page();
}

}  // namespace heddle
