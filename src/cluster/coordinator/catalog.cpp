#include "cluster/coordinator/catalog.h"

#include "base/log.h"
#include "base/text.h"
#include "cluster/coordinator/catalog_migration.h"
#include "cluster/coordinator/scheduling_tuning.h"
#include "cluster/run/pool_worker_id.h"

namespace heddle {
namespace {

constexpr int64_t kCatalogRetryDelayMs = 100;
const std::string kFaultyWorkerMark = "1 faulty in ";

std::string make_drain_key(std::string_view worker_name) {
  return kDrainKeyPrefix + std::string(get_drain_name(worker_name));
}

}  // namespace

Catalog::Catalog(LedgerClient& ledger, MetadataStore& metadata, CatalogHandlers handlers)
    : ledger_(ledger),
      metadata_(metadata),
      on_change_(std::move(handlers.on_change)),
      client_(ledger, std::bind_front(&Catalog::apply_values, this), std::move(handlers.on_write)),
      refresh_time_ms_(ledger.get_loop().get_monotonic_time_ms()),
      scope_(ledger.get_loop()) {
  refresh_periodically();
}

const RunInfo* Catalog::find_run(const std::string& run_id) const {
  const auto entry = runs_.find(run_id);
  return entry == runs_.end() ? nullptr : &entry->second;
}

const std::string* Catalog::find_drain(std::string_view worker_name) const {
  const auto entry = drained_workers_.find(get_drain_name(worker_name));
  return entry == drained_workers_.end() ? nullptr : &entry->second;
}

const RunInfo& Catalog::get_run(const std::string& run_id) const {
  if (const RunInfo* run = find_run(run_id)) return *run;
  throw Error(ErrorCode::kNotFound,
              "there is no run " + quote_text(run_id) + "; `heddle list` shows the runs");
}

const v1::CatalogEntry& Catalog::get_entry(const std::string& key) const {
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? v1::CatalogEntry::default_instance() : entry->second;
}

void Catalog::apply_value(const std::string& key, const std::string& value) {
  keys_.insert(key);
  const std::string& content = (entries_[key] = decode_catalog_entry(value)).content();
  const std::string name = key.substr(key.find('/') + 1);
  if (key == kStorageMapKey) {
    ledger_.update_storage_map(decode_storage_map(content));
  } else if (key.starts_with(kDrainKeyPrefix)) {
    drained_workers_.erase(name);
    if (content.empty()) return;
    drained_workers_[name] =
        content.starts_with(kFaultyWorkerMark) ? content.substr(kFaultyWorkerMark.size()) : "";
  } else if (key.starts_with(kRunKeyPrefix) && content.empty()) {
    runs_.erase(name);
    revoked_run_ids_.insert(name);
  } else if (key.starts_with(kRunKeyPrefix)) {
    runs_.insert_or_assign(name, decode_run(content));
  }
}

void Catalog::apply_values(const CatalogValues& values) {
  for (const auto& [key, value] : values) {
    try {
      apply_value(key, value);
    } catch (const Error& error) {
      log_error("ignoring a catalog record", {{"key", key}, {"cause", error.what()}});
    }
  }
  on_change_();
}

// A writer notifies the other coordinators, so this matters only if a notification is lost.
void Catalog::refresh_periodically() {
  refresh_copy([this](const Result<>& result) {
    if (std::exchange(is_readable_, result.is_ok()) && !result.is_ok()) {
      log_warning("cannot read the catalog", {{"cause", result.get_error().what()}});
    }
    scope_.post_task(
        result.is_ok() ? kTuning.lifecycle.catalog_refresh_interval_ms : kCatalogRetryDelayMs,
        [this] { refresh_periodically(); });
  });
}

void Catalog::refresh_copy(const Callback<>& on_done) {
  const Callback<> on_read = chain_callback(
      on_done, [this, on_done, start_time_ms = scope_.get_time_ms()](std::monostate) {
        refresh_time_ms_ = std::max(refresh_time_ms_, start_time_ms);
        on_done(std::monostate());
      });
  rebuild_copy(chain_callback(
      on_done, [this, on_read](std::monostate) { client_.read_values("", on_read); }));
}

void Catalog::rebuild_copy(Callback<> on_done) {
  if (is_rebuilt_) return on_done(std::monostate());
  rebuild_callbacks_.push_back(std::move(on_done));
  if (rebuild_callbacks_.size() > 1) return;
  const Callback<> finish_rebuild = [this](const Result<>& result) {
    is_rebuilt_ = result.is_ok();
    if (is_rebuilt_) log_info("catalog rebuilt", {{"run_count", runs_.size()}});
    for (const Callback<>& callback : std::exchange(rebuild_callbacks_, {})) callback(result);
  };
  client_.read_values(
      "", chain_callback(finish_rebuild, [this, finish_rebuild](std::monostate) {
        migrate_catalog({metadata_, ledger_, client_, keys_, scope_}, finish_rebuild);
      }));
}

void Catalog::read_run(const std::string& run_id, const Callback<RunInfo>& on_run) {
  const Callback<> on_read = chain_callback(on_run, [this, run_id, on_run](std::monostate) {
    on_run(capture_result<RunInfo>([&] { return get_run(run_id); }));
  });
  rebuild_copy(chain_callback(on_run, [this, run_id, on_read](std::monostate) {
    client_.read_values(kRunKeyPrefix + run_id, on_read);
  }));
}

void Catalog::update_entry(const std::string& key, EntryMutator mutate, const Callback<>& on_done) {
  const auto update = [this, key, mutate = std::move(mutate)] {
    v1::CatalogEntry entry = get_entry(key);
    CatalogValues values;
    if (mutate(entry)) values[key] = encode_catalog_entry(entry);
    return values;
  };
  rebuild_copy(chain_callback(
      on_done, [=, this](std::monostate) { client_.update_values(key, update, on_done); }));
}

Catalog::EntryMutator Catalog::make_entry_mutator(const std::string& run_id,
                                                  RunMutator mutate) const {
  return [this, run_id, mutate = std::move(mutate)](v1::CatalogEntry& entry) {
    RunInfo run = get_run(run_id);
    if (!mutate(run)) return false;
    entry.set_content(run.phase == RunPhase::kDeleting ? "" : encode_run(run));
    return true;
  };
}

void Catalog::update_run(const std::string& run_id, RunMutator mutate, const Callback<>& on_done) {
  update_entry(kRunKeyPrefix + run_id, make_entry_mutator(run_id, std::move(mutate)), on_done);
}

Catalog::EntryMutator Catalog::make_map_mutator(MapMutator mutate) {
  return [mutate = std::move(mutate)](v1::CatalogEntry& entry) {
    StorageMap map = decode_storage_map(entry.content());
    if (!mutate(map)) return false;
    ++map.version;
    entry.set_content(encode_storage_map(map));
    return true;
  };
}

void Catalog::update_storage_map(MapMutator mutate, const Callback<>& on_done) {
  update_entry(kStorageMapKey, make_map_mutator(std::move(mutate)), on_done);
}

void Catalog::change_storage_map(const v1::ChangeId& change_id, MapMutator mutate,
                                 const Callback<v1::ChangeOutcome>& on_outcome) {
  decide_change(kStorageMapKey, change_id, make_map_mutator(std::move(mutate)), on_outcome);
}

void Catalog::revoke_run_id(const std::string& run_id, const Callback<>& on_done) {
  const std::string key = kRunKeyPrefix + run_id;
  update_entry(
      key, [this, key](v1::CatalogEntry&) { return !keys_.contains(key); }, on_done);
}

void Catalog::drain_faulty_worker(const std::string& worker_name, const std::string& run_id,
                                  const Callback<>& on_done) {
  const auto drain = [run_id](v1::CatalogEntry& entry) {
    entry.set_content(kFaultyWorkerMark + run_id);
    return true;
  };
  update_entry(make_drain_key(worker_name), drain, on_done);
}

void Catalog::decide_change(const std::string& key, const v1::ChangeId& change_id,
                            EntryMutator mutate, const Callback<v1::ChangeOutcome>& on_outcome) {
  const auto decide = [change_id, mutate = std::move(mutate)](v1::CatalogEntry& entry) {
    if (find_change_outcome(entry, change_id)) return false;
    add_change_outcome(entry, change_id, capture_result([&] { mutate(entry); }));
    return true;
  };
  const auto on_decided = [=, this](std::monostate) {
    on_outcome(capture_result<v1::ChangeOutcome>(
        [&] { return find_change_outcome(get_entry(key), change_id).value(); }));
  };
  update_entry(key, decide, chain_callback(on_outcome, on_decided));
}

void Catalog::create_run(const v1::ChangeId& change_id, const RunInfo& run,
                         EventLoop::Task check_change,
                         const Callback<v1::ChangeOutcome>& on_outcome) {
  const auto create = [this, run, check_change = std::move(check_change)](v1::CatalogEntry& entry) {
    if (is_revoked(run.run_id)) throw make_expired_upload_error();
    if (!entry.content().empty()) {
      throw Error(ErrorCode::kUnavailable, "run ID " + run.run_id + " is in use; submit again");
    }
    check_change();
    entry.set_content(encode_run(run));
    return true;
  };
  decide_change(kRunKeyPrefix + run.run_id, change_id, create, on_outcome);
}

void Catalog::change_run(const v1::ChangeRunRequest& request, RunMutator mutate,
                         const Callback<v1::ChangeOutcome>& on_outcome) {
  decide_change(kRunKeyPrefix + request.run_id(), request.change_id(),
                make_entry_mutator(request.run_id(), std::move(mutate)), on_outcome);
}

void Catalog::drain_worker(const v1::DrainWorkerRequest& request, EventLoop::Task check_change,
                           const Callback<v1::ChangeOutcome>& on_outcome) {
  const auto drain = [request, check_change = std::move(check_change)](v1::CatalogEntry& entry) {
    check_change();
    entry.set_content(request.is_draining() ? "1" : "");
    return true;
  };
  decide_change(make_drain_key(request.worker_name()), request.change_id(), drain, on_outcome);
}

void Catalog::read_change_count(const v1::CountChangesRequest& request,
                                const Callback<v1::CountChangesResponse>& respond) {
  refresh_copy(chain_callback(respond, [=, this](std::monostate) {
    respond(capture_result<v1::CountChangesResponse>([&] {
      const std::string key = request.is_storage_map() ? kStorageMapKey
                              : request.has_run_id()
                                  ? kRunKeyPrefix + get_run(request.run_id()).run_id
                                  : make_drain_key(request.worker_name());
      v1::CountChangesResponse response;
      response.set_change_count(count_changes(get_entry(key)));
      return response;
    }));
  }));
}

}  // namespace heddle
