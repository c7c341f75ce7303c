#include "cluster/worker/artifact_cache.h"

#include <algorithm>

#include "base/hash.h"
#include "base/log.h"

namespace heddle {
namespace {

constexpr int64_t kPinnedUseTime = INT64_MAX;
constexpr size_t kMaxCachedManifestBytes = size_t{16} << 20;

// Removes files until the store holds at most `max_size_bytes`, and returns their names. It also
// leaves as much space free as it holds, for the spool and the work directory. Files without a use
// time, which are from before the restart, go first.
std::vector<std::string> evict_files(FileStore& store, std::map<std::string, int64_t> use_times_ms,
                                     uint64_t max_size_bytes) {
  const std::map<std::string, uint64_t> sizes = store.list_file_sizes();
  std::multimap<int64_t, std::string> names_by_use_time;
  uint64_t total_bytes = 0;
  for (const auto& [name, size] : sizes) {
    names_by_use_time.emplace(use_times_ms[name], name);
    total_bytes += size;
  }
  max_size_bytes = std::min(max_size_bytes, (total_bytes + store.get_available_bytes()) / 2);
  std::vector<std::string> evicted_names;
  for (const auto& [use_time_ms, name] : names_by_use_time) {
    if (total_bytes <= max_size_bytes || use_time_ms == kPinnedUseTime) break;
    store.remove_file(name);
    total_bytes -= sizes.at(name);
    evicted_names.push_back(name);
  }
  return evicted_names;
}

}  // namespace

ArtifactCache::ArtifactCache(LedgerClient& ledger, std::shared_ptr<WorkerEnvironment> environment,
                             uint64_t max_size_bytes)
    : ledger_(ledger),
      environment_(std::move(environment)),
      max_size_bytes_(max_size_bytes),
      scope_(ledger.get_loop()) {}

void ArtifactCache::fetch_program(const std::string& manifest_id,
                                  Callback<PinnedManifest> on_manifest) {
  requests_.push_back({manifest_id, std::move(on_manifest)});
  if (requests_.size() == 1) fetch_manifest();
}

void ArtifactCache::fetch_manifest() {
  const std::string& manifest_id = requests_.front().manifest_id;
  if (const PinnedManifest manifest = pinned_manifests_[manifest_id].lock()) {
    return fetch_files(manifest);
  }
  if (const auto cached = manifest_bytes_.find(manifest_id); cached != manifest_bytes_.end()) {
    return fetch_files(std::make_shared<const Manifest>(decode_manifest(cached->second)));
  }
  ledger_.get_artifact(manifest_id, [this, manifest_id](Result<std::string> bytes) {
    auto manifest = capture_result<PinnedManifest>(
        [&] { return std::make_shared<const Manifest>(decode_manifest(bytes.get_value())); });
    if (!manifest.is_ok()) return finish_request(manifest);
    if (manifest_byte_count_ > kMaxCachedManifestBytes) {
      manifest_bytes_.clear();
      manifest_byte_count_ = 0;
    }
    manifest_byte_count_ += bytes.get_value().size();
    manifest_bytes_[manifest_id] = std::move(bytes.get_value());
    fetch_files(manifest.get_value());
  });
}

void ArtifactCache::fetch_files(const PinnedManifest& manifest) {
  Request& request = requests_.front();
  std::erase_if(pinned_manifests_, [](const auto& entry) { return entry.second.expired(); });
  pinned_manifests_[request.manifest_id] = request.manifest = manifest;
  if (!std::exchange(is_invalidated_, false)) return list_missing_files();
  use_times_ms_.clear();
  enforce_size_limit(0, [this] { list_missing_files(); });
}

void ArtifactCache::list_missing_files() {
  Request& request = requests_.front();
  for (const std::string& hash : list_file_hashes(*request.manifest)) {
    if (const auto cached = use_times_ms_.find(hash); cached != use_times_ms_.end()) {
      cached->second = scope_.get_time_ms();
    } else {
      request.missing_hashes.push_back(hash);
    }
  }
  fetch_next_file();
}

void ArtifactCache::fetch_next_file() {
  Request& request = requests_.front();
  if (request.missing_hashes.empty()) {
    const auto finish = [this] { finish_request(requests_.front().manifest); };
    return request.has_stored_file ? enforce_size_limit(max_size_bytes_, finish) : finish();
  }
  const std::string hash = request.missing_hashes.back();
  request.missing_hashes.pop_back();
  scope_.run_blocking_task<bool>(
      [environment = environment_, hash] {
        return compute_content_hash(environment->get_artifact_store().read_file(hash)) == hash;
      },
      [this, hash](Result<bool> is_intact) {
        if (!is_intact.is_ok() || !is_intact.get_value()) return download_file(hash);
        use_times_ms_[hash] = scope_.get_time_ms();
        fetch_next_file();
      });
}

void ArtifactCache::download_file(const std::string& hash) {
  ledger_.get_artifact(hash, [this, hash](Result<std::string> bytes) {
    if (!bytes.is_ok()) return finish_request(bytes.get_error());
    store_file(hash, std::move(bytes.get_value()));
  });
}

void ArtifactCache::store_file(const std::string& hash, std::string bytes) {
  requests_.front().has_stored_file = true;
  scope_.run_blocking_task(
      [environment = environment_, hash, bytes = std::move(bytes)] {
        environment->get_artifact_store().write_file(hash, bytes);
      },
      [this, hash](const Result<>& written) {
        if (!written.is_ok())
          return finish_request(Error(ErrorCode::kInternal, written.get_error().what()));
        use_times_ms_[hash] = scope_.get_time_ms();
        fetch_next_file();
      });
}

// This lists the whole cache, so it runs once per program and not once per file.
void ArtifactCache::enforce_size_limit(uint64_t max_size_bytes, EventLoop::Task on_done) {
  std::map<std::string, int64_t> use_times_ms = use_times_ms_;
  for (const auto& [manifest_id, pinned] : pinned_manifests_) {
    if (const PinnedManifest manifest = pinned.lock()) {
      for (const std::string& name : list_file_hashes(*manifest))
        use_times_ms[name] = kPinnedUseTime;
    }
  }
  scope_.run_blocking_task<std::vector<std::string>>(
      [environment = environment_, use_times_ms, max_size_bytes] {
        return evict_files(environment->get_artifact_store(), use_times_ms, max_size_bytes);
      },
      [this, on_done = std::move(on_done)](Result<std::vector<std::string>> evicted_names) {
        if (evicted_names.is_ok()) {
          for (const std::string& name : evicted_names.get_value()) use_times_ms_.erase(name);
        } else {
          log_warning("cannot evict cached files", {{"cause", evicted_names.get_error().what()}});
          use_times_ms_.clear();  // It is unknown which files were evicted.
        }
        on_done();
      });
}

void ArtifactCache::finish_request(Result<PinnedManifest> result) {
  scope_.post_task(0, [on_manifest = std::move(requests_.front().on_manifest),
                       result = std::move(result)] { on_manifest(result); });
  requests_.pop_front();
  if (!requests_.empty()) fetch_manifest();
}

}  // namespace heddle
