#include "cluster/coordinator/membership.h"

#include <algorithm>
#include <array>

#include "base/log.h"

namespace heddle {
namespace {

const std::string kMemberKeyPrefix = "/heddle/coordinators/";
constexpr int64_t kMemberPollIntervalMs = 250;
// The values of the member keys, indexed by Eligibility.
constexpr std::array<std::string_view, 6> kEligibilityNames = {
    "standby", "no_worker", "only_drained_workers", "only_partly_connected_workers",
    "slow",    "eligible"};

std::string encode_eligibility(Eligibility eligibility) {
  return std::string(kEligibilityNames.at(static_cast<size_t>(eligibility)));
}

Eligibility decode_eligibility(std::string_view value) {
  const auto* const name = std::ranges::find(kEligibilityNames, value);
  if (name == kEligibilityNames.end()) return Eligibility::kStandby;
  return static_cast<Eligibility>(name - kEligibilityNames.begin());
}

}  // namespace

Membership::Membership(EventLoop& loop, MetadataStore& metadata, const CoordinatorOptions& options,
                       EventLoop::Task on_change)
    : metadata_(metadata), options_(options), on_change_(std::move(on_change)), scope_(loop) {
  read_members_periodically(scope_.get_time_ms());
  renew_lease();
}

bool Membership::owns_partition(uint64_t partition_number) const {
  return !owner_names_.empty() &&
         owner_names_[partition_number % owner_names_.size()] == options_.node_name;
}

void Membership::set_eligibility(Eligibility eligibility) {
  if (eligibility == Eligibility::kEligible && lag_.is_slow(scope_.get_time_ms())) {
    eligibility = Eligibility::kSlow;
    if (eligibility_ != eligibility)
      log_warning("this coordinator is slow, and yields to any other");
  }
  if (std::exchange(eligibility_, eligibility) != eligibility) publish_eligibility();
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
  const MetadataEntry entry{encode_eligibility(eligibility_), lease_id_};
  const std::string key = kMemberKeyPrefix + options_.node_name;
  if (entries_.contains(key) && entries_.at(key) == entry) return;
  is_publishing_ = true;
  metadata_.put_entry(key, entry, scope_.bind_callback([this](const Result<>&) {
    read_members([this](bool) { is_publishing_ = false; });
  }));
}

void Membership::read_members_periodically(int64_t due_time_ms) {
  read_members([this, due_time_ms](bool has_succeeded) {
    const int64_t now_ms = scope_.get_time_ms();
    if (has_succeeded) lag_.record_delay(now_ms - due_time_ms, now_ms);
    scope_.post_task(kMemberPollIntervalMs,
                     [this, now_ms] { read_members_periodically(now_ms + kMemberPollIntervalMs); });
  });
}

void Membership::read_members(const std::function<void(bool)>& on_done) {
  metadata_.list_entries(kMemberKeyPrefix,
                         scope_.bind_callback([this, on_done](Result<MetadataEntries> entries) {
                           if (entries.is_ok()) {
                             entries_ = std::move(entries.get_value());
                             update_owners();
                           }
                           on_done(entries.is_ok());
                         }));
}

void Membership::update_owners() {
  std::vector<std::string> owner_names;
  Eligibility max_eligibility = Eligibility::kStandby;
  for (const auto& [key, entry] : entries_) {
    const Eligibility eligibility = decode_eligibility(entry.value);
    if (eligibility < max_eligibility) continue;
    if (std::exchange(max_eligibility, eligibility) < eligibility) owner_names.clear();
    owner_names.push_back(key.substr(kMemberKeyPrefix.size()));
  }
  if (owner_names.empty() || owner_names == owner_names_) return;
  owner_names_ = owner_names;
  log_info("partition owners changed",
           {{"owner_count", owner_names_.size()}, {"leader", owner_names_.front()}});
  on_change_();
}

}  // namespace heddle
