#include "storage/metadata/etcd_metadata_store.h"

#include "proto/etcd.pb.h"
#include "rpc/transport.h"

namespace heddle {
namespace {

constexpr int64_t kEtcdTimeoutMs = 2'000;
constexpr int64_t kWatchRetryDelayMs = 200;
// An entry has at most 1.5 MiB, and a response must fit in kMaxMessageBytes.
constexpr int64_t kPageEntryCount = 16;

// Sets the key range of `request` to all keys that start with `prefix`.
template <typename Request>
void select_prefix(const std::string& prefix, Request& request) {
  const std::string unbounded(1, '\0');
  std::string end = prefix.substr(0, prefix.find_last_not_of('\xff') + 1);
  if (!end.empty()) ++end.back();
  request.set_key(prefix.empty() ? unbounded : prefix);
  request.set_range_end(end.empty() ? unbounded : end);
}

MetadataEntry convert_entry(const etcd::KeyValue& entry) {
  return {entry.key(), entry.value(), entry.mod_revision(), entry.lease()};
}

MetadataUpdate convert_events(const etcd::WatchResponse& response) {
  MetadataUpdate update;
  std::map<std::string, const etcd::Event*> last_events;
  for (const etcd::Event& event : response.events()) {
    last_events[event.kv().key()] = &event;
    update.revision = event.kv().mod_revision();
  }
  for (const auto& [key, event] : last_events) {
    if (event->type() == etcd::Event::DELETE) {
      update.deleted_keys.push_back(key);
    } else {
      update.entries.push_back(convert_entry(event->kv()));
    }
  }
  return update;
}

std::string encode_transaction(const MetadataTransaction& transaction) {
  etcd::TxnRequest request;
  for (const auto& condition : transaction.conditions) {
    etcd::Compare& compare = *request.add_compare();
    compare.set_target(etcd::Compare::MOD);
    compare.set_key(condition.key);
    compare.set_mod_revision(condition.revision);
  }
  for (const auto& put : transaction.puts) {
    etcd::PutRequest& operation = *request.add_success()->mutable_request_put();
    operation.set_key(put.key);
    operation.set_value(put.value);
    operation.set_lease(put.lease_id);
  }
  for (const std::string& key : transaction.deleted_keys) {
    request.add_success()->mutable_request_delete_range()->set_key(key);
  }
  return request.SerializeAsString();
}

}  // namespace

// With the header "hasleader", a member that loses its quorum fails calls and ends watches.
EtcdMetadataStore::EtcdMetadataStore(EventLoop& loop, const NodeAddresses& members,
                                     const TlsIdentity& identity)
    : loop_(loop), client_(loop, members, identity, {{"hasleader", "true"}}) {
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

void EtcdMetadataStore::get_entry(const std::string& key,
                                  Callback<std::optional<MetadataEntry>> on_done) {
  etcd::RangeRequest request;
  request.set_key(key);
  send_call<etcd::RangeResponse>(
      {"/etcdserverpb.KV/Range", request.SerializeAsString(), member_names_.size()},
      std::move(on_done), [](const auto& response) -> std::optional<MetadataEntry> {
        if (response.kvs().empty()) return std::nullopt;
        return convert_entry(response.kvs(0));
      });
}

void EtcdMetadataStore::read_snapshot(const std::string& prefix, Callback<MetadataUpdate> on_done) {
  read_pages(prefix, std::make_shared<MetadataUpdate>(MetadataUpdate{.is_snapshot = true}),
             std::move(on_done));
}

// Appends the entries after the last one of `snapshot`, at the revision of its first page.
void EtcdMetadataStore::read_pages(const std::string& prefix,
                                   const std::shared_ptr<MetadataUpdate>& snapshot,
                                   Callback<MetadataUpdate> on_done) {
  etcd::RangeRequest request;
  select_prefix(prefix, request);
  if (!snapshot->entries.empty()) request.set_key(snapshot->entries.back().key + '\0');
  request.set_limit(kPageEntryCount);
  request.set_revision(snapshot->revision);
  auto on_page = [this, prefix, snapshot, on_done = std::move(on_done)](Result<bool> has_more) {
    if (!has_more.is_ok()) return on_done(has_more.get_error());
    if (has_more.get_value()) return read_pages(prefix, snapshot, on_done);
    on_done(std::move(*snapshot));
  };
  send_call<etcd::RangeResponse, bool>(
      {"/etcdserverpb.KV/Range", request.SerializeAsString(), member_names_.size()},
      std::move(on_page), [snapshot](const auto& response) {
        if (snapshot->revision == 0) snapshot->revision = response.header().revision();
        for (const auto& entry : response.kvs()) snapshot->entries.push_back(convert_entry(entry));
        return response.more();
      });
}

// One attempt only: a repeat of an applied transaction would report that its conditions failed.
void EtcdMetadataStore::commit_transaction(MetadataTransaction transaction,
                                           Callback<MetadataCommit> on_done) {
  send_call<etcd::TxnResponse>(
      {"/etcdserverpb.KV/Txn", encode_transaction(transaction), 1}, std::move(on_done),
      [](const auto& response) {
        return MetadataCommit{response.succeeded(), response.header().revision()};
      });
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

void EtcdMetadataStore::watch_prefix(const std::string& prefix, UpdateHandler on_update) {
  read_snapshot(prefix, [this, prefix, on_update](Result<MetadataUpdate> snapshot) {
    if (!snapshot.is_ok()) return restart_watch(prefix, on_update);
    stream_changes(prefix, snapshot.get_value().revision + 1, on_update);
    on_update(snapshot.get_value());
  });
}

void EtcdMetadataStore::stream_changes(const std::string& prefix, int64_t start_revision,
                                       const UpdateHandler& on_update) {
  etcd::WatchRequest request;
  select_prefix(prefix, *request.mutable_create_request());
  request.mutable_create_request()->set_start_revision(start_revision);
  client_.read_stream(
      member_names_.at(member_index_), "/etcdserverpb.Watch/Watch", request.SerializeAsString(),
      [on_update](const std::string& message) {
        etcd::WatchResponse response;
        // etcd cancels a watch whose next revision has been compacted.
        if (!response.ParseFromString(message) || response.canceled()) return false;
        if (!response.events().empty()) on_update(convert_events(response));
        return true;
      },
      [this, prefix, on_update, index = member_index_] {
        skip_member(index);
        restart_watch(prefix, on_update);
      });
}

void EtcdMetadataStore::restart_watch(const std::string& prefix, const UpdateHandler& on_update) {
  loop_.post_task(kWatchRetryDelayMs,
                  [this, prefix, on_update] { watch_prefix(prefix, on_update); });
}

}  // namespace heddle
