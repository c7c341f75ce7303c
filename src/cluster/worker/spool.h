// The chunks that storage has not acknowledged. They are uploaded in order and retried until a
// majority has them. A chunk goes to disk only if its upload is slow, and is then recovered after a
// restart. It is not synced: a lost chunk is a gap, which is explored again.
#pragma once

#include <deque>
#include <map>

#include "base/metrics.h"
#include "base/task_scope.h"
#include "cluster/worker/worker.h"
#include "search/chunk/chunk.h"
#include "storage/ledger/ledger_client.h"

namespace heddle {

class Spool {
 public:
  // Called when chunks of one lease leave the spool: with their run ID, or with the reason for
  // discarding them.
  using RemovalHandler =
      std::function<void(uint64_t lease_id, size_t chunk_count, Result<std::string> run_id)>;
  // Called before the removal of an intact chunk that storage has refused as invalid.
  using RefusalHandler = std::function<void(uint64_t lease_id, const ChunkHeader&, const Error&)>;

  Spool(LedgerClient& ledger, std::shared_ptr<WorkerEnvironment> environment,
        const WorkerOptions& options, RemovalHandler on_removal, RefusalHandler on_refusal);

  void add_chunk(uint64_t lease_id, std::string bytes);
  // The chunks, which are of one run, share their writes to storage.
  void add_batch_chunks(uint64_t batch_id, std::vector<std::string> chunks);

  uint64_t get_size_bytes() const { return size_bytes_; }
  // Whether execution must pause.
  bool is_full() const;
  // Whether chunks have waited for kUploadStallTimeoutMs without any acknowledgement. A wait for
  // overloaded storage counts only once the spool is full.
  bool is_stalled() const;

 private:
  struct Entry {
    std::string file_name;
    uint64_t size_bytes = 0;
    uint64_t lease_id = 0;                     // 0 for a check's, or from before the restart.
    std::shared_ptr<const std::string> bytes;  // Null once the file is written.
    bool is_removed = false;
    std::string run_id;       // Empty for a file of an earlier process.
    bool is_grouped = false;  // It may share a write with the adjacent entries of its lease.
  };
  using EntryPointer = std::shared_ptr<Entry>;

  struct RunUploads {
    std::deque<EntryPointer> waiting_entries;
    size_t active_count = 0;
  };

  EntryPointer make_entry(uint64_t lease_id, std::string bytes, int64_t write_delay_ms);
  void enqueue_entry(const EntryPointer& entry);
  void write_entry(const EntryPointer& entry);
  void start_uploads(const std::string& run_id);
  void upload_group(const std::vector<EntryPointer>& entries);
  void upload_entry(const EntryPointer& entry, const std::shared_ptr<const std::string>& bytes);
  // Ends the upload of `entries`.
  void remove_entries(const std::vector<EntryPointer>& entries, Result<std::string> run_id);
  void remove_file(const std::string& file_name);

  LedgerClient& ledger_;
  std::shared_ptr<WorkerEnvironment> environment_;
  const WorkerOptions& options_;
  RemovalHandler on_removal_;
  RefusalHandler on_refusal_;

  std::map<std::string, RunUploads> uploads_by_run_;  // Only runs with an active upload.
  uint64_t size_bytes_ = 0;
  uint64_t memory_bytes_ = 0;
  int64_t last_progress_time_ms_ = 0;
  Gauge size_gauge_{"heddle_worker_spool_bytes", "Bytes of unacknowledged chunks."};
  TaskScope scope_;
};

}  // namespace heddle
