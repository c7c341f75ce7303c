#include "cluster/worker/artifact_cache.h"

#include <algorithm>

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

// The result keeps the pin of `manifest`.
PinnedManifest apply_pinned_patch(const PinnedManifest& manifest, const std::string& patch) {
  if (patch.empty()) return manifest;
  const auto owner = std::make_shared<std::pair<PinnedManifest, Manifest>>(
      manifest, apply_manifest_patch(*manifest, patch));
  return {owner, &owner->second};
}

void convert_to_local_failure(const std::function<void()>& write_file) {
  const Result<> written = capture_result(write_file);
  if (!written.is_ok()) throw Error(ErrorCode::kInternal, written.get_error().what());
}

}  // namespace

ArtifactCache::ArtifactCache(LedgerClient& ledger, std::shared_ptr<WorkerEnvironment> environment,
                             uint64_t max_size_bytes)
    : ledger_(ledger),
      environment_(std::move(environment)),
      max_size_bytes_(max_size_bytes),
      scope_(ledger.get_loop()) {}

void ArtifactCache::fetch_program(const std::string& manifest_id, const std::string& manifest_patch,
                                  Callback<PinnedManifest> on_manifest) {
  const auto [request, is_new] = requests_.try_emplace(manifest_id);
  request->second.callbacks.push_back(
      [manifest_patch, on_manifest = std::move(on_manifest)](Result<PinnedManifest> manifest) {
        on_manifest(capture_result<PinnedManifest>(
            [&] { return apply_pinned_patch(manifest.get_value(), manifest_patch); }));
      });
  if (is_new) fetch_manifest(manifest_id);
}

void ArtifactCache::fetch_manifest(const std::string& manifest_id) {
  if (const PinnedManifest manifest = pinned_manifests_[manifest_id].lock()) {
    return fetch_files(manifest_id, manifest);
  }
  if (const auto cached = manifest_bytes_.find(manifest_id); cached != manifest_bytes_.end()) {
    return fetch_files(manifest_id,
                       std::make_shared<const Manifest>(decode_manifest(cached->second)));
  }
  ledger_.get_artifact(manifest_id, [this, manifest_id](Result<std::string> bytes) {
    auto manifest = capture_result<PinnedManifest>(
        [&] { return std::make_shared<const Manifest>(decode_manifest(bytes.get_value())); });
    if (!manifest.is_ok()) return finish_request(manifest_id, manifest);
    if (manifest_byte_count_ > kMaxCachedManifestBytes) {
      manifest_bytes_.clear();
      manifest_byte_count_ = 0;
    }
    manifest_byte_count_ += bytes.get_value().size();
    manifest_bytes_[manifest_id] = std::move(bytes.get_value());
    fetch_files(manifest_id, manifest.get_value());
  });
}

void ArtifactCache::fetch_files(const std::string& manifest_id, const PinnedManifest& manifest) {
  const auto retry = [=, this] { fetch_files(manifest_id, manifest); };
  if (eviction_count_ > 0) return tasks_after_evictions_.push_back(retry);
  Request& request = requests_.at(manifest_id);
  std::erase_if(pinned_manifests_, [](const auto& entry) { return entry.second.expired(); });
  pinned_manifests_[manifest_id] = request.manifest = manifest;
  if (std::exchange(is_invalidated_, false)) {
    use_times_ms_.clear();
    return enforce_size_limit(0, retry);
  }
  request.missing_hashes = list_file_hashes(*manifest);
  fetch_next_file(manifest_id);
}

void ArtifactCache::fetch_next_file(const std::string& manifest_id) {
  Request& request = requests_.at(manifest_id);
  for (; !request.missing_hashes.empty(); request.missing_hashes.pop_back()) {
    const auto cached = use_times_ms_.find(request.missing_hashes.back());
    if (cached == use_times_ms_.end()) break;
    cached->second = scope_.get_time_ms();
  }
  if (request.missing_hashes.empty()) {
    const auto finish = [=, this] {
      finish_request(manifest_id, requests_.at(manifest_id).manifest);
    };
    return request.has_stored_file ? enforce_size_limit(max_size_bytes_, finish) : finish();
  }
  const std::string hash = std::move(request.missing_hashes.back());
  request.missing_hashes.pop_back();
  fetch_file(hash, [=, this](Result<bool> is_stored) {
    if (!is_stored.is_ok()) return finish_request(manifest_id, is_stored.get_error());
    requests_.at(manifest_id).has_stored_file |= is_stored.get_value();
    fetch_next_file(manifest_id);
  });
}

void ArtifactCache::finish_request(const std::string& manifest_id,
                                   const Result<PinnedManifest>& result) {
  const auto request = requests_.extract(manifest_id);
  for (const Callback<PinnedManifest>& on_manifest : request.mapped().callbacks) {
    scope_.post_task(0, [on_manifest, result] { on_manifest(result); });
  }
}

void ArtifactCache::fetch_file(const std::string& hash, Callback<bool> on_file) {
  std::vector<Callback<bool>>& callbacks = file_callbacks_[hash];
  callbacks.push_back(std::move(on_file));
  if (callbacks.size() > 1) return;
  scope_.run_blocking_task<bool>(
      [environment = environment_, hash] {
        return environment->get_artifact_store().compute_hash(hash) == hash;
      },
      [this, hash](Result<bool> is_intact) {
        is_intact.is_ok() && is_intact.get_value() ? finish_file(hash, false) : download_file(hash);
      });
}

void ArtifactCache::download_file(const std::string& hash) {
  const std::shared_ptr<FileWriter> writer = environment_->get_artifact_store().create_writer(hash);
  // The tasks own the environment, whose store the writer uses.
  const auto write_part = [environment = environment_, writer](std::string_view part) {
    convert_to_local_failure([&] { writer->append_bytes(part); });
  };
  const auto commit_file = [environment = environment_, writer] {
    convert_to_local_failure([&] { writer->finish_file(); });
    return true;
  };
  const Callback<bool> on_file = [this, hash](const Result<bool>& result) {
    finish_file(hash, result);
  };
  ledger_.stream_artifact(hash, write_part, chain_callback(on_file, [=, this](std::monostate) {
                            scope_.run_blocking_task<bool>(commit_file, on_file);
                          }));
}

void ArtifactCache::finish_file(const std::string& hash, const Result<bool>& result) {
  if (result.is_ok()) use_times_ms_[hash] = scope_.get_time_ms();
  const auto callbacks = file_callbacks_.extract(hash);
  for (const Callback<bool>& on_file : callbacks.mapped()) on_file(result);
}

// This lists the whole cache, so it runs once per program and not once per file.
void ArtifactCache::enforce_size_limit(uint64_t max_size_bytes, EventLoop::Task on_done) {
  std::map<std::string, int64_t> use_times_ms = use_times_ms_;
  for (const auto& [manifest_id, pinned] : pinned_manifests_) {
    if (const PinnedManifest manifest = pinned.lock()) {
      for (const std::string& name : list_file_hashes(*manifest)) {
        use_times_ms[name] = use_times_ms[name + std::string(FileWriter::kPartialSuffix)] =
            kPinnedUseTime;
      }
    }
  }
  ++eviction_count_;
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
        --eviction_count_;
        on_done();
        for (const EventLoop::Task& task : std::exchange(tasks_after_evictions_, {})) task();
      });
}

}  // namespace heddle
