#include "cluster/coordinator/membership.h"

#include "base/log.h"

namespace heddle {
namespace {

const std::string kMemberKeyPrefix = "/heddle/coordinators/";
constexpr int64_t kMemberPollIntervalMs = 250;

std::string encode_eligibility(bool is_eligible) { return is_eligible ? "eligible" : "standby"; }

}  // namespace

Membership::Membership(EventLoop& loop, MetadataStore& metadata, const CoordinatorOptions& options,
                       EventLoop::Task on_change)
    : metadata_(metadata), options_(options), on_change_(std::move(on_change)), scope_(loop) {
  read_members_periodically();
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
  const MetadataEntry entry{encode_eligibility(is_eligible_), lease_id_};
  const std::string key = kMemberKeyPrefix + options_.node_name;
  if (entries_.contains(key) && entries_.at(key) == entry) return;
  is_publishing_ = true;
  metadata_.put_entry(key, entry, scope_.bind_callback([this](const Result<>&) {
    read_members([this] { is_publishing_ = false; });
  }));
}

void Membership::read_members_periodically() {
  read_members(
      [this] { scope_.post_task(kMemberPollIntervalMs, [this] { read_members_periodically(); }); });
}

void Membership::read_members(const EventLoop::Task& on_done) {
  metadata_.list_entries(kMemberKeyPrefix,
                         scope_.bind_callback([this, on_done](Result<MetadataEntries> entries) {
                           if (entries.is_ok()) {
                             entries_ = std::move(entries.get_value());
                             update_owners();
                           }
                           on_done();
                         }));
}

void Membership::update_owners() {
  std::vector<std::string> eligible_names;
  std::vector<std::string> all_names;
  for (const auto& [key, entry] : entries_) {
    const std::string name = key.substr(kMemberKeyPrefix.size());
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
