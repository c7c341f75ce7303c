#include "cluster/coordinator/membership.h"

#include "base/log.h"

namespace heddle {
namespace {

const std::string kMemberKeyPrefix = "/heddle/coordinators/";

std::string encode_eligibility(bool is_eligible) { return is_eligible ? "eligible" : "standby"; }

}  // namespace

Membership::Membership(EventLoop& loop, MetadataStore& metadata, const CoordinatorOptions& options,
                       EventLoop::Task on_change)
    : metadata_(metadata), options_(options), on_change_(std::move(on_change)), scope_(loop) {
  metadata_.watch_prefix(kMemberKeyPrefix,
                         scope_.bind_callback(std::bind_front(&Membership::apply_update, this)));
  renew_lease();
}

bool Membership::owns_partition(uint64_t partition_number) const {
  return !owner_names_.empty() &&
         owner_names_[partition_number % owner_names_.size()] == options_.node_name;
}

void Membership::set_eligible(bool is_eligible) {
  if (std::exchange(is_eligible_, is_eligible) != is_eligible) publish_eligibility();
}

void Membership::renew_lease() {
  const auto on_renewal = [this, start_time_ms = scope_.get_time_ms()](const Result<>& renewed) {
    if (renewed.is_ok()) {
      lease_end_time_ms_ = start_time_ms + options_.membership_ttl_ms;
      publish_eligibility();
    } else if (renewed.get_error().get_code() == ErrorCode::kNotFound) {
      log_warning("the metadata lease expired");
      lease_id_ = lease_end_time_ms_ = 0;
    }
    scope_.post_task(options_.membership_ttl_ms / (renewed.is_ok() ? 4 : 20),
                     [this] { renew_lease(); });
  };
  if (lease_id_ != 0) return metadata_.renew_lease(lease_id_, scope_.bind_callback(on_renewal));
  metadata_.grant_lease(options_.membership_ttl_ms,
                        scope_.bind_callback([this, on_renewal](Result<MetadataLeaseId> granted) {
                          if (!granted.is_ok()) return on_renewal(granted.get_error());
                          lease_id_ = granted.get_value();
                          on_renewal(std::monostate{});
                        }));
}

// After a failure, the next renewal retries.
void Membership::publish_eligibility() {
  if (lease_id_ == 0 || is_publishing_) return;
  const std::string value = encode_eligibility(is_eligible_);
  const auto own = entries_by_name_.find(options_.node_name);
  if (own != entries_by_name_.end() && own->second.value == value &&
      own->second.lease_id == lease_id_) {
    return;
  }
  is_publishing_ = true;
  metadata_.commit_transaction(
      {.puts = {{kMemberKeyPrefix + options_.node_name, value, lease_id_}}},
      scope_.bind_callback([this](const Result<MetadataCommit>&) { is_publishing_ = false; }));
}

void Membership::apply_update(const MetadataUpdate& update) {
  if (update.is_snapshot) entries_by_name_.clear();
  for (const MetadataEntry& entry : update.entries) {
    entries_by_name_[entry.key.substr(kMemberKeyPrefix.size())] = entry;
  }
  for (const std::string& key : update.deleted_keys) {
    entries_by_name_.erase(key.substr(kMemberKeyPrefix.size()));
  }
  std::vector<std::string> eligible_names;
  std::vector<std::string> all_names;
  for (const auto& [name, entry] : entries_by_name_) {
    all_names.push_back(name);
    if (entry.value == encode_eligibility(true)) eligible_names.push_back(name);
  }
  const std::vector<std::string>& owner_names = eligible_names.empty() ? all_names : eligible_names;
  if (owner_names.empty() || owner_names == owner_names_) return;
  owner_names_ = owner_names;
  log_info("partition owners changed",
           {{"owner_count", owner_names_.size()}, {"leader", owner_names_.front()}});
  on_change_();
}

}  // namespace heddle
