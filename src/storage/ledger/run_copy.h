#pragma once

#include <map>
#include <memory>
#include <string>

#include "rpc/transport.h"
#include "storage/ledger/local_replica.h"

namespace heddle {

// A page or a batch of objects may take this many times the peer timeout.
inline constexpr int64_t kTransferTimeoutFactor = 3;

// The limits on copying from peers, which all mergers of one replica share.
class TransferQueues {
 public:
  explicit TransferQueues(EventLoop& loop);

  // Runs `operation` alone among those of `run_id`, so that no object is fetched from two peers.
  void lock_run(const std::string& run_id, OperationQueue::Operation operation);
  // Each operation holds one response in memory until that is committed.
  OperationQueue& get_batch_queue() { return batches_; }

 private:
  struct RunLock {
    explicit RunLock(EventLoop& loop) : queue(loop, 1) {}

    OperationQueue queue;
    size_t user_count = 0;
  };

  EventLoop& loop_;
  std::map<std::string, RunLock> locks_by_run_;
  OperationQueue batches_;
};

// One round of merging from one peer. The references must outlive `scope`, which ends the copies.
struct RunCopyContext {
  Transport& transport;
  LocalReplica& replica;
  TransferQueues& transfers;
  const TaskScope& scope;
  const std::string& peer_name;
  size_t peer_index = 0;
  uint64_t peer_incarnation = 0;
  int64_t timeout_ms = 0;
  // Commits writes of one run. It fails if the disk is full.
  std::function<void(std::vector<StoreWrite>, const Callback<>&)> store_writes;
};

// Fails unless `page` is of the incarnation that `context` names.
Result<> check_peer_incarnation(const RunCopyContext& context, const auto& page) {
  if (std::cmp_equal(page.epoch_size(), context.replica.get_epoch().size()) &&
      page.epoch(static_cast<int>(context.peer_index)) == context.peer_incarnation) {
    return std::monostate();
  }
  return Error(ErrorCode::kUnavailable, "the peer restarted during the merge");
}

// Copies what the peer has of the run `remote` after its sequence number `cursor`, and advances
// `cursor` over what is durable. When `on_done` runs, nothing of the copy is in flight.
void copy_run(const RunCopyContext& context, const v1::StoredRunState& remote, uint64_t& cursor,
              Callback<> on_done);

}  // namespace heddle
