#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "storage/ledger/catalog_feed.h"

namespace heddle {

// Linearizable reads and updates of the catalog's keys, over a caught-up majority. The values reach
// the caller through `on_commit`, before the callback of the operation runs. Without such a
// majority, an operation fails with kUnavailable, and an update may still take effect.
class CatalogClient {
 public:
  // Returns the values to write, given those delivered so far. It may throw, and run repeatedly,
  // also after its own values have been committed.
  using Updater = std::function<CatalogValues()>;

  // `on_write` runs after each of this client's commits.
  CatalogClient(LedgerClient& ledger, CatalogFeed::CommitHandler on_commit,
                EventLoop::Task on_write);

  bool has_listed_majority() const { return feed_.has_listed_majority(); }

  // Both concern the keys that start with `prefix`. An update of several keys is not atomic.
  void read_values(const std::string& prefix, const Callback<>& on_done);
  void update_values(const std::string& prefix, Updater update, Callback<> on_done);
  // Writes the values of CatalogFeed::list_copied_values anew. A new client would otherwise have to
  // do so before its first read, when the disks may be full.
  void rewrite_copied_values(Callback<> on_done);

 private:
  struct Operation {
    std::string prefix;
    Updater update;
    Callback<> on_done;
    int64_t deadline_ms = 0;
    uint32_t retry_count = 0;
    std::optional<uint64_t> read_refresh_number;  // Set for a read: its first refresh.
  };
  using OperationHandle = std::shared_ptr<Operation>;

  // Whether the delivered values include all that were committed before refresh `refresh_number`.
  bool has_current_values(const std::string& prefix, uint64_t refresh_number) const;
  void queue_operation(Operation request);
  void start_attempt(const OperationHandle& operation);
  void continue_attempt(const OperationHandle& operation);
  void retry_operation(const OperationHandle& operation, const Error& cause);
  void acquire_epoch(const Callback<>& on_done);
  void write_values(const CatalogValues& values, WriterEpoch epoch, const Callback<>& on_done);

  ReplicaSet& replicas_;
  CatalogFeed feed_;
  const EventLoop::Task on_write_;
  std::optional<WriterEpoch> epoch_;  // A majority has promised it, and has been read since.
  uint64_t last_write_number_ = 0;
  OperationQueue updates_;
  TaskScope scope_;
};

}  // namespace heddle
