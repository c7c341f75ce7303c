#include "storage/metadata/etcd_metadata_store.h"

#include "proto/etcd.pb.h"
#include "rpc/transport.h"

namespace heddle {
namespace {

constexpr int64_t kEtcdTimeoutMs = 2'000;
// An entry has at most 1.5 MiB, and a response must fit in kMaxMessageBytes.
constexpr int64_t kPageEntryCount = 16;

// Sets the key range of `request` to all keys that start with `prefix`.
void select_prefix(const std::string& prefix, etcd::RangeRequest& request) {
  const std::string unbounded(1, '\0');
  std::string end = prefix.substr(0, prefix.find_last_not_of('\xff') + 1);
  if (!end.empty()) ++end.back();
  request.set_key(prefix.empty() ? unbounded : prefix);
  request.set_range_end(end.empty() ? unbounded : end);
}

}  // namespace

// With the header "hasleader", a member that loses its quorum fails calls at once.
EtcdMetadataStore::EtcdMetadataStore(EventLoop& loop, const NodeAddresses& members,
                                     const TlsIdentity& identity)
    : client_(loop, members, identity, {{"hasleader", "true"}}) {
  for (const auto& [name, address] : members) member_names_.push_back(name);
}

void EtcdMetadataStore::skip_member(size_t failed_index) {
  if (member_index_ == failed_index) member_index_ = (failed_index + 1) % member_names_.size();
}

void EtcdMetadataStore::send_with_failover(Call call, Callback<std::string> on_response) {
  auto handle_response = [this, call, index = member_index_, on_response = std::move(on_response)](
                             Result<std::string> response) mutable {
    if (!response.is_ok() && response.get_error().get_code() == ErrorCode::kUnavailable) {
      skip_member(index);
      if (--call.attempt_count > 0) return send_with_failover(call, on_response);
    }
    on_response(std::move(response));
  };
  client_.send_request(member_names_.at(member_index_), call.path, call.request, kEtcdTimeoutMs,
                       std::move(handle_response));
}

template <typename Response, typename Value, typename Converter>
void EtcdMetadataStore::send_call(Call call, Callback<Value> on_done, Converter convert) {
  send_with_failover(std::move(call), [on_done, convert](Result<std::string> bytes) {
    if (!bytes.is_ok()) return on_done(bytes.get_error());
    Result<Response> response = parse_message<Response>(bytes.get_value());
    if (!response.is_ok()) return on_done(response.get_error());
    on_done(convert(response.get_value()));
  });
}

void EtcdMetadataStore::list_entries(const std::string& prefix, Callback<MetadataEntries> on_done) {
  read_pages(prefix, std::make_shared<MetadataEntries>(), std::move(on_done));
}

// Adds the entries after the last one of `entries`.
void EtcdMetadataStore::read_pages(const std::string& prefix,
                                   const std::shared_ptr<MetadataEntries>& entries,
                                   Callback<MetadataEntries> on_done) {
  etcd::RangeRequest request;
  select_prefix(prefix, request);
  if (!entries->empty()) request.set_key(entries->rbegin()->first + '\0');
  request.set_limit(kPageEntryCount);
  auto on_page = [this, prefix, entries, on_done = std::move(on_done)](Result<bool> has_more) {
    if (!has_more.is_ok()) return on_done(has_more.get_error());
    if (has_more.get_value()) return read_pages(prefix, entries, on_done);
    on_done(std::move(*entries));
  };
  send_call<etcd::RangeResponse, bool>(
      {"/etcdserverpb.KV/Range", request.SerializeAsString(), member_names_.size()},
      std::move(on_page), [entries](const auto& response) {
        for (const auto& entry : response.kvs())
          (*entries)[entry.key()] = {entry.value(), entry.lease()};
        return response.more();
      });
}

void EtcdMetadataStore::put_entry(const std::string& key, const MetadataEntry& entry,
                                  Callback<> on_done) {
  etcd::PutRequest request;
  request.set_key(key);
  request.set_value(entry.value);
  request.set_lease(entry.lease_id);
  send_call<etcd::PutResponse>(
      {"/etcdserverpb.KV/Put", request.SerializeAsString(), member_names_.size()},
      std::move(on_done), [](const auto&) { return std::monostate(); });
}

void EtcdMetadataStore::grant_lease(int64_t ttl_ms, Callback<MetadataLeaseId> on_done) {
  etcd::LeaseGrantRequest request;
  request.set_ttl((ttl_ms + 999) / 1000);
  send_call<etcd::LeaseResponse>(
      {"/etcdserverpb.Lease/LeaseGrant", request.SerializeAsString(), member_names_.size()},
      std::move(on_done), [](const auto& response) { return response.id(); });
}

// LeaseKeepAlive is a stream, but with one message each way it is a unary call on the wire.
void EtcdMetadataStore::renew_lease(MetadataLeaseId lease_id, Callback<> on_done) {
  etcd::LeaseRequest request;
  request.set_id(lease_id);
  send_call<etcd::LeaseResponse>(
      {"/etcdserverpb.Lease/LeaseKeepAlive", request.SerializeAsString(), member_names_.size()},
      std::move(on_done), [lease_id](const auto& response) -> Result<> {
        if (response.ttl() > 0) return std::monostate();
        return Error(ErrorCode::kNotFound, "etcd lease " + std::to_string(lease_id) + " has ended");
      });
}

}  // namespace heddle
