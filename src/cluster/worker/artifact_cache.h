// The programs' files on a worker's disk, named by content hash and evicted least recently used
// first. A worker downloads one file at a time, which bounds the load on storage when a thousand
// workers start together.
#pragma once

#include <deque>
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
  void fetch_program(const std::string& manifest_id, Callback<PinnedManifest> on_manifest);

  // Makes the next fetch evict all unused files, and the next fetches check the others again.
  void invalidate_files() { is_invalidated_ = true; }

 private:
  struct Request {
    std::string manifest_id;
    Callback<PinnedManifest> on_manifest;
    PinnedManifest manifest;
    std::vector<std::string> missing_hashes;
    bool has_stored_file = false;
  };

  // These work on the first request.
  void fetch_manifest();
  void fetch_files(const PinnedManifest& manifest);
  void list_missing_files();
  void fetch_next_file();
  void download_file(const std::string& hash);
  void store_file(const std::string& hash, std::string bytes);
  void enforce_size_limit(uint64_t max_size_bytes, EventLoop::Task on_done);
  void finish_request(Result<PinnedManifest> result);

  LedgerClient& ledger_;
  std::shared_ptr<WorkerEnvironment> environment_;
  uint64_t max_size_bytes_;
  std::deque<Request> requests_;
  // By manifest ID, so that a run goes on while only lagging storage nodes are up.
  std::map<std::string, std::string> manifest_bytes_;
  size_t manifest_byte_count_ = 0;
  std::map<std::string, std::weak_ptr<const Manifest>> pinned_manifests_;
  std::map<std::string, int64_t> use_times_ms_;  // Of the files that are verified to be intact.
  bool is_invalidated_ = false;
  TaskScope scope_;
};

}  // namespace heddle
