// The programs' files on a worker's disk, named by content hash and evicted least recently used
// first. Programs are fetched concurrently, so that a large file delays only those that need it.
// The LedgerClient bounds the load on storage when a thousand workers start together.
#pragma once

#include <map>

#include "base/task_scope.h"
#include "cluster/worker/worker_environment.h"
#include "storage/ledger/ledger_client.h"

namespace heddle {

// The program's files stay in the cache while a copy of this pointer exists.
using PinnedManifest = std::shared_ptr<const Manifest>;

class ArtifactCache {
 public:
  ArtifactCache(LedgerClient& ledger, std::shared_ptr<WorkerEnvironment> environment,
                uint64_t max_size_bytes);

  // Fails with kUnavailable only if storage is unreachable; a local failure is kInternal.
  void fetch_program(const std::string& manifest_id, const std::string& manifest_patch,
                     Callback<PinnedManifest> on_manifest);

  // Makes the next fetch evict all unused files, and the next fetches check the others again.
  void invalidate_files() { is_invalidated_ = true; }

 private:
  // The fetch of one program, whose files are fetched one after another.
  struct Request {
    std::vector<Callback<PinnedManifest>> callbacks;
    PinnedManifest manifest;
    std::vector<std::string> missing_hashes;
    bool has_stored_file = false;
  };

  void fetch_manifest(const std::string& manifest_id);
  void fetch_files(const std::string& manifest_id, const PinnedManifest& manifest);
  void fetch_next_file(const std::string& manifest_id);
  void finish_request(const std::string& manifest_id, const Result<PinnedManifest>& result);

  // Yields whether it has stored the file. Concurrent calls share one check and one download.
  void fetch_file(const std::string& hash, Callback<bool> on_file);
  void download_file(const std::string& hash);
  void finish_file(const std::string& hash, const Result<bool>& result);
  void enforce_size_limit(uint64_t max_size_bytes, EventLoop::Task on_done);

  LedgerClient& ledger_;
  std::shared_ptr<WorkerEnvironment> environment_;
  uint64_t max_size_bytes_;
  std::map<std::string, Request> requests_;                            // By manifest ID.
  std::map<std::string, std::vector<Callback<bool>>> file_callbacks_;  // By hash.
  // An eviction spares only the files that were pinned at its start, so later pins wait for it.
  size_t eviction_count_ = 0;
  std::vector<EventLoop::Task> tasks_after_evictions_;
  // By manifest ID, so that a run goes on while only lagging storage nodes are up.
  std::map<std::string, std::string> manifest_bytes_;
  size_t manifest_byte_count_ = 0;
  std::map<std::string, std::weak_ptr<const Manifest>> pinned_manifests_;
  std::map<std::string, int64_t> use_times_ms_;  // Of the files that are verified to be intact.
  bool is_invalidated_ = false;
  TaskScope scope_;
};

}  // namespace heddle
