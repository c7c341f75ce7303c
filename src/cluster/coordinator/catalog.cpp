#include "cluster/coordinator/catalog.h"

#include "base/log.h"
#include "base/text.h"
#include "cluster/coordinator/catalog_migration.h"
#include "cluster/run/control_protocol.h"

namespace heddle {
namespace {

// A writer notifies the other coordinators, so this matters only if a notification is lost.
constexpr int64_t kCatalogRefreshIntervalMs = 1'000;
constexpr int64_t kCatalogRetryDelayMs = 100;

}  // namespace

Catalog::Catalog(LedgerClient& ledger, MetadataStore& metadata, CatalogHandlers handlers)
    : ledger_(ledger),
      metadata_(metadata),
      on_change_(std::move(handlers.on_change)),
      client_(ledger, std::bind_front(&Catalog::apply_values, this), std::move(handlers.on_write)),
      scope_(ledger.get_loop()) {
  refresh_periodically();
}

const RunInfo* Catalog::find_run(const std::string& run_id) const {
  const auto entry = runs_.find(run_id);
  return entry == runs_.end() ? nullptr : &entry->second;
}

const RunInfo& Catalog::get_run(const std::string& run_id) const {
  if (const RunInfo* run = find_run(run_id)) return *run;
  throw Error(ErrorCode::kNotFound,
              "there is no run " + quote_text(run_id) + "; `heddle list` shows the runs");
}

void Catalog::apply_values(const CatalogValues& values) {
  for (const auto& [key, value] : values) {
    keys_.insert(key);
    const std::string name = key.substr(key.find('/') + 1);
    if (key.starts_with(kDrainKeyPrefix)) {
      drained_workers_.erase(name);
      if (!value.empty()) drained_workers_.insert(name);
    } else if (key.starts_with(kRunKeyPrefix) && value.empty()) {
      runs_.erase(name);
      revoked_run_ids_.insert(name);
    } else if (key.starts_with(kRunKeyPrefix)) {
      try {
        runs_.insert_or_assign(name, decode_run(value));
      } catch (const Error& error) {
        log_error("ignoring a run", {{"run", name}, {"cause", error.what()}});
      }
    }
  }
  on_change_();
}

void Catalog::refresh_periodically() {
  refresh_copy([this](const Result<>& result) {
    if (std::exchange(is_readable_, result.is_ok()) && !result.is_ok()) {
      log_warning("cannot read the catalog", {{"cause", result.get_error().what()}});
    }
    scope_.post_task(result.is_ok() ? kCatalogRefreshIntervalMs : kCatalogRetryDelayMs,
                     [this] { refresh_periodically(); });
  });
}

void Catalog::refresh_copy(const Callback<>& on_done) {
  rebuild_copy(chain_callback(
      on_done, [this, on_done](std::monostate) { client_.read_values("", on_done); }));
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

void Catalog::update_value(const std::string& key,
                           std::function<std::optional<std::string>()> compute_value,
                           const Callback<>& on_done) {
  const auto update = [key, compute_value = std::move(compute_value)] {
    CatalogValues values;
    if (std::optional<std::string> value = compute_value()) values[key] = std::move(*value);
    return values;
  };
  rebuild_copy(chain_callback(
      on_done, [=, this](std::monostate) { client_.update_values(key, update, on_done); }));
}

void Catalog::create_run(const RunInfo& run, const Callback<>& on_done) {
  const auto compute_value = [this, run]() -> std::optional<std::string> {
    if (is_revoked(run.run_id)) throw make_expired_upload_error();
    if (runs_.contains(run.run_id)) return std::nullopt;
    return encode_run(run);
  };
  update_value(kRunKeyPrefix + run.run_id, compute_value, on_done);
}

void Catalog::update_run(const std::string& run_id, RunMutator mutate, const Callback<>& on_done) {
  const auto compute_value = [this, run_id,
                              mutate = std::move(mutate)]() -> std::optional<std::string> {
    RunInfo run = get_run(run_id);
    if (!mutate(run)) return std::nullopt;
    return run.phase == RunPhase::kDeleting ? "" : encode_run(run);
  };
  update_value(kRunKeyPrefix + run_id, compute_value, on_done);
}

void Catalog::revoke_run_id(const std::string& run_id, const Callback<>& on_done) {
  const std::string key = kRunKeyPrefix + run_id;
  update_value(
      key,
      [this, key] { return keys_.contains(key) ? std::nullopt : std::optional<std::string>(""); },
      on_done);
}

void Catalog::set_worker_drained(const std::string& worker_name, bool is_drained,
                                 const Callback<>& on_done) {
  update_value(
      kDrainKeyPrefix + worker_name, [is_drained] { return std::string(is_drained ? "1" : ""); },
      on_done);
}

}  // namespace heddle
