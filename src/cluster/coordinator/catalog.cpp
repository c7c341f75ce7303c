#include "cluster/coordinator/catalog.h"

#include "base/log.h"
#include "base/text.h"
#include "cluster/run/control_protocol.h"

namespace heddle {
namespace {

const std::string kRunKeyPrefix = "/heddle/runs/";
const std::string kDrainKeyPrefix = "/heddle/drained/";
const std::string kRevokedKeyPrefix = "/heddle/revoked/";
// Written together with each run, so its revision is that of the latest creation or update.
const std::string kLastRunChangeKey = "/heddle/last_run_change";
constexpr int64_t kErasedIdRevocationMs = int64_t{24} * 3'600'000;

}  // namespace

Catalog::Catalog(EventLoop& loop, MetadataStore& metadata, EventLoop::Task on_change)
    : metadata_(metadata), on_change_(std::move(on_change)), scope_(loop) {
  metadata_.watch_prefix(kRunKeyPrefix,
                         scope_.bind_callback(std::bind_front(&Catalog::apply_run_update, this)));
  metadata_.watch_prefix(kDrainKeyPrefix,
                         scope_.bind_callback(std::bind_front(&Catalog::apply_drain_update, this)));
}

const RunInfo* Catalog::find_run(const std::string& run_id) const {
  const auto entry = runs_.find(run_id);
  return entry == runs_.end() ? nullptr : &entry->second.run;
}

void Catalog::apply_run_update(const MetadataUpdate& update) {
  if (update.is_snapshot) {
    std::erase_if(runs_,
                  [&](const auto& entry) { return entry.second.revision <= update.revision; });
  }
  for (const MetadataEntry& entry : update.entries) {
    try {
      RunInfo run = decode_run(entry.value);
      Entry& known = runs_[run.run_id];
      if (entry.revision > known.revision) known = {std::move(run), entry.revision};
    } catch (const Error& error) {
      log_error("ignoring a run", {{"key", entry.key}, {"cause", error.what()}});
    }
  }
  for (const std::string& key : update.deleted_keys) runs_.erase(key.substr(kRunKeyPrefix.size()));
  watched_revision_ = update.revision;
  on_change_();
  is_loaded_ = true;
}

void Catalog::apply_drain_update(const MetadataUpdate& update) {
  if (update.is_snapshot) drained_workers_.clear();
  for (const MetadataEntry& entry : update.entries) {
    drained_workers_.insert(entry.key.substr(kDrainKeyPrefix.size()));
  }
  for (const std::string& key : update.deleted_keys) {
    drained_workers_.erase(key.substr(kDrainKeyPrefix.size()));
  }
  on_change_();
}

void Catalog::merge_entry(const Entry& entry) {
  if (entry.revision <= watched_revision_) return;
  Entry& known = runs_[entry.run.run_id];
  if (entry.revision <= known.revision) return;
  known = entry;
  on_change_();
}

void Catalog::check_runs_are_current(Callback<> on_done) {
  const auto on_last_change = [this, on_done](const std::optional<MetadataEntry>& last_change) {
    if (is_loaded_ && (!last_change || last_change->revision <= watched_revision_)) {
      return on_done(std::monostate{});
    }
    on_done(Error(ErrorCode::kUnavailable, "the coordinator lags behind the metadata store"));
  };
  metadata_.get_entry(
      kLastRunChangeKey,
      scope_.bind_callback(chain_callback<std::optional<MetadataEntry>>(on_done, on_last_change)));
}

void Catalog::read_run(const std::string& run_id, Callback<Entry> on_entry) {
  const auto on_stored = [this, run_id, on_entry](Result<std::optional<MetadataEntry>> stored) {
    auto entry = capture_result<Entry>([&] {
      if (!stored.get_value()) {
        throw Error(ErrorCode::kNotFound,
                    "there is no run " + quote_text(run_id) + "; `heddle list` shows the runs");
      }
      return Entry{decode_run(stored.get_value()->value), stored.get_value()->revision};
    });
    if (entry.is_ok()) merge_entry(entry.get_value());
    on_entry(std::move(entry));
  };
  metadata_.get_entry(kRunKeyPrefix + run_id, scope_.bind_callback(on_stored));
}

void Catalog::create_run(const RunInfo& run, Callback<> on_done) {
  const std::string key = kRunKeyPrefix + run.run_id;
  const std::string revoked_key = kRevokedKeyPrefix + run.run_id;
  const auto on_revocation = [on_done](const std::optional<MetadataEntry>& revocation) {
    if (!revocation) return on_done(std::monostate{});
    on_done(make_expired_upload_error());
  };
  const auto on_commit = [=, this](MetadataCommit commit) {
    if (!commit.is_committed) {
      return metadata_.get_entry(
          revoked_key, chain_callback<std::optional<MetadataEntry>>(on_done, on_revocation));
    }
    merge_entry({run, commit.revision});
    on_done(std::monostate{});
  };
  metadata_.commit_transaction(
      {{{key, 0}, {revoked_key, 0}}, {{key, encode_run(run)}, {kLastRunChangeKey, run.run_id}}},
      scope_.bind_callback(chain_callback<MetadataCommit>(on_done, on_commit)));
}

void Catalog::revoke_run_id(const std::string& run_id, Callback<bool> on_done) {
  metadata_.commit_transaction(
      {{{kRunKeyPrefix + run_id, 0}}, {{kRevokedKeyPrefix + run_id, "1"}}},
      scope_.bind_callback(chain_callback<MetadataCommit>(
          on_done, [on_done](MetadataCommit commit) { on_done(commit.is_committed); })));
}

void Catalog::update_run(const std::string& run_id, RunMutator mutate, Callback<> on_done) {
  const auto on_entry = [this, run_id, mutate, on_done](Entry entry) {
    auto is_changed = capture_result<bool>([&] { return mutate(entry.run); });
    if (!is_changed.is_ok()) return on_done(is_changed.get_error());
    if (!is_changed.get_value()) return on_done(std::monostate{});

    const auto on_commit = [this, run = entry.run, mutate, on_done](MetadataCommit commit) {
      if (!commit.is_committed) return update_run(run.run_id, mutate, on_done);
      merge_entry({run, commit.revision});
      on_done(std::monostate{});
    };
    const std::string key = kRunKeyPrefix + run_id;
    metadata_.commit_transaction(
        {{{key, entry.revision}}, {{key, encode_run(entry.run)}, {kLastRunChangeKey, run_id}}},
        scope_.bind_callback(chain_callback<MetadataCommit>(on_done, on_commit)));
  };
  read_run(run_id, chain_callback<Entry>(on_done, on_entry));
}

void Catalog::erase_run(const std::string& run_id, Callback<> on_done) {
  const auto on_commit = [this, run_id, on_done](MetadataCommit) {
    runs_.erase(run_id);
    on_done(std::monostate{});
  };
  const auto on_lease = [=, this](MetadataLeaseId lease_id) {
    metadata_.commit_transaction(
        {.puts = {{kRevokedKeyPrefix + run_id, "1", lease_id}},
         .deleted_keys = {kRunKeyPrefix + run_id}},
        scope_.bind_callback(chain_callback<MetadataCommit>(on_done, on_commit)));
  };
  metadata_.grant_lease(kErasedIdRevocationMs,
                        scope_.bind_callback(chain_callback<MetadataLeaseId>(on_done, on_lease)));
}

void Catalog::set_worker_drained(const std::string& worker_name, bool is_drained,
                                 Callback<> on_done) {
  const std::string key = kDrainKeyPrefix + worker_name;
  metadata_.commit_transaction(is_drained ? MetadataTransaction{.puts = {{key, "1"}}}
                                          : MetadataTransaction{.deleted_keys = {key}},
                               chain_callback<MetadataCommit>(on_done, [on_done](MetadataCommit) {
                                 on_done(std::monostate{});
                               }));
}

}  // namespace heddle
