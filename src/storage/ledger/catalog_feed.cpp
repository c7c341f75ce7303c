#include "storage/ledger/catalog_feed.h"

#include <algorithm>
#include <bit>

#include "storage/ledger/storage_methods.h"

namespace heddle {

CatalogFeed::CatalogFeed(ReplicaSet& replicas, CommitHandler on_commit)
    : replicas_(replicas),
      on_commit_(std::move(on_commit)),
      listings_(replicas.get_node_count()),
      epochs_(listings_.size(), Epoch(listings_.size())),
      errors_(listings_.size()),
      scope_(replicas.scope.get_loop()) {}

bool CatalogFeed::has_listed_majority() const {
  return std::cmp_greater_equal(std::popcount(listed_nodes_), get_majority_count(listings_.size()));
}

void CatalogFeed::refresh_records(WriterEpoch min_epoch, Callback<> on_done) {
  refreshes_[++last_refresh_number_] = {min_epoch, std::move(on_done)};
  retry_refresh(last_refresh_number_, 0, scope_.get_time_ms() + replicas_.timeout_ms);
}

void CatalogFeed::retry_refresh(uint64_t refresh_number, uint32_t retry_count,
                                int64_t deadline_ms) {
  if (!refreshes_.contains(refresh_number)) return;
  const int64_t remaining_ms = deadline_ms - scope_.get_time_ms();
  if (remaining_ms <= 0) {
    return refreshes_.extract(refresh_number)
        .mapped()
        .on_done(replicas_.make_quorum_error("read the runs from", errors_));
  }
  request_pages();
  scope_.post_task(std::min(replicas_.choose_listing_delay_ms(retry_count), remaining_ms),
                   [=, this] { retry_refresh(refresh_number, retry_count + 1, deadline_ms); });
}

void CatalogFeed::request_pages() {
  for (size_t node = 0; node < listings_.size(); ++node) request_page(node);
}

void CatalogFeed::request_page(size_t node) {
  if ((pending_nodes_ >> node & 1) != 0) return;
  pending_nodes_ |= 1U << node;
  if (errors_[node].empty()) errors_[node] = "no response";
  v1::ListCatalogRequest request;
  request.set_incarnation(epochs_[node][node]);
  request.set_after_sequence(listings_[node].cursor);
  const auto on_page =
      [this, node, refresh_number = last_refresh_number_](Result<v1::ListCatalogResponse> page) {
        pending_nodes_ &= ~(1U << node);
        if (!page.is_ok()) {
          errors_[node] = page.get_error().what();
        } else if (std::cmp_not_equal(page.get_value().epoch_size(), listings_.size())) {
          errors_[node] =
              "it has another number of storage nodes; use the same cluster file on all nodes";
        } else {
          handle_page(node, refresh_number, page.get_value());
        }
      };
  call_method(replicas_.transport, replicas_.node_names[node], storage_methods::kListCatalog,
              request, replicas_.timeout_ms, scope_.bind_callback(on_page));
}

void CatalogFeed::handle_page(size_t node, uint64_t refresh_number,
                              const v1::ListCatalogResponse& page) {
  NodeListing& listing = listings_[node];
  if (page.epoch(static_cast<int>(node)) != epochs_[node][node]) {
    // A new incarnation may have lost what the previous one listed.
    listing = {};
    for (auto& [key, record] : uncommitted_records_) {
      record.acceptors &= ~(1U << node);
      record.holders &= ~(1U << node);
    }
    for (auto& [key, record] : copied_records_) record.holders &= ~(1U << node);
  }
  epochs_[node].assign(page.epoch().begin(), page.epoch().end());
  errors_[node] =
      page.is_caught_up() ? "" : "it has not caught up; start the storage nodes that are down";
  listing.cursor = page.last_sequence();
  if (page.is_end()) listed_nodes_ |= 1U << node;
  if (page.is_end() && page.is_caught_up()) listing.answered_refresh_number = refresh_number;
  if (!page.is_end() || refresh_number != last_refresh_number_) request_page(node);
  if (const CatalogValues values = add_records(node, page); !values.empty()) on_commit_(values);
  finish_refreshes();
}

CatalogValues CatalogFeed::add_records(size_t node, const v1::ListCatalogResponse& page) {
  for (const v1::CatalogRecord& record : page.records()) {
    const RecordVersion version = get_record_version(record);
    listings_[node].promised_epoch = std::max(listings_[node].promised_epoch, version.epoch);
    highest_epoch_ = std::max(highest_epoch_, version.epoch);
    track_copy(node, record);
    if (version <= committed_versions_[record.key()]) continue;
    UncommittedRecord& highest = uncommitted_records_[record.key()];
    if (version > highest.version) highest = {version, record.value(), 0, highest.holders};
    highest.holders |= 1U << node;
    if (version == highest.version && !record.is_copy()) highest.acceptors |= 1U << node;
  }
  CatalogValues values;
  for (auto& [key, record] : uncommitted_records_) {
    if (!contains_quorum(epochs_, record.acceptors)) continue;
    committed_versions_[key] = record.version;
    values[key] = std::move(record.value);
  }
  for (const auto& [key, value] : values) uncommitted_records_.erase(key);
  return values;
}

void CatalogFeed::track_copy(size_t node, const v1::CatalogRecord& record) {
  CopiedRecord& copied = copied_records_[record.key()];
  copied.holders = record.is_copy() ? copied.holders | 1U << node : copied.holders & ~(1U << node);
  if (copied.holders == 0) {
    copied_records_.erase(record.key());
  } else if (excludes_majority(copied.holders) && copied.version < get_record_version(record)) {
    copied.version = get_record_version(record);
    copied.value = record.value();
  }
}

// Whether the nodes outside `nodes` are no majority.
bool CatalogFeed::excludes_majority(NodeMask nodes) const {
  return std::cmp_greater(std::popcount(nodes),
                          listings_.size() - get_majority_count(listings_.size()));
}

CatalogValues CatalogFeed::list_copied_values() const {
  CatalogValues values;
  for (const auto& [key, record] : copied_records_) {
    if (excludes_majority(record.holders) && record.version == committed_versions_.at(key)) {
      values[key] = record.value;
    }
  }
  return values;
}

void CatalogFeed::finish_refreshes() {
  std::vector<Callback<>> callbacks;
  std::erase_if(refreshes_, [&](const auto& entry) {
    NodeMask nodes = 0;
    for (size_t node = 0; node < listings_.size(); ++node) {
      if (listings_[node].answered_refresh_number >= entry.first &&
          listings_[node].promised_epoch >= entry.second.min_epoch) {
        nodes |= 1U << node;
      }
    }
    if (!contains_quorum(epochs_, nodes)) return false;
    callbacks.push_back(entry.second.on_done);
    return true;
  });
  for (const Callback<>& callback : callbacks) callback(std::monostate());
}

void CatalogFeed::record_commit(const CatalogValues& values, RecordVersion version) {
  highest_epoch_ = std::max(highest_epoch_, version.epoch);
  CatalogValues new_values;
  for (const auto& [key, value] : values) {
    if (version <= committed_versions_[key]) continue;
    committed_versions_[key] = version;
    if (uncommitted_records_[key].version <= version) uncommitted_records_.erase(key);
    new_values[key] = value;
  }
  if (!new_values.empty()) on_commit_(new_values);
}

bool CatalogFeed::is_absent_from_majority(const std::string& key, uint64_t refresh_number) const {
  NodeMask nodes = 0;
  for (size_t node = 0; node < listings_.size(); ++node) {
    if (listings_[node].answered_refresh_number >= refresh_number) nodes |= 1U << node;
  }
  return contains_quorum(epochs_, nodes & ~uncommitted_records_.at(key).holders);
}

CatalogValues CatalogFeed::list_uncommitted_values(const std::string& prefix) const {
  CatalogValues values;
  for (const auto& [key, record] : uncommitted_records_) {
    if (key.starts_with(prefix)) values[key] = record.value;
  }
  return values;
}

}  // namespace heddle
