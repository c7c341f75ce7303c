#pragma once

#include "rpc/grpc_client.h"
#include "storage/metadata/metadata_store.h"

namespace heddle {

// The MetadataStore of a cluster, over etcd's v3 gRPC API. It uses one member until that fails,
// then the next. `loop` must run no task after this object's destruction.
class EtcdMetadataStore final : public MetadataStore {
 public:
  EtcdMetadataStore(EventLoop& loop, const NodeAddresses& members, const TlsIdentity& identity);

  void get_entry(const std::string& key, Callback<std::optional<MetadataEntry>> on_done) override;
  void commit_transaction(MetadataTransaction transaction,
                          Callback<MetadataCommit> on_done) override;
  void grant_lease(int64_t ttl_ms, Callback<MetadataLeaseId> on_done) override;
  void renew_lease(MetadataLeaseId lease_id, Callback<> on_done) override;
  void watch_prefix(const std::string& prefix, UpdateHandler on_update) override;

 private:
  struct Call {
    const char* path;
    std::string request;
    size_t attempt_count;  // Each attempt goes to another member.
  };

  // Passes `convert(response)` to `on_done`.
  template <typename Response, typename Value, typename Converter>
  void send_call(Call call, Callback<Value> on_done, Converter convert);
  void send_with_failover(Call call, Callback<std::string> on_response);
  void skip_member(size_t failed_index);
  void read_snapshot(const std::string& prefix, Callback<MetadataUpdate> on_done);
  void read_pages(const std::string& prefix, const std::shared_ptr<MetadataUpdate>& snapshot,
                  Callback<MetadataUpdate> on_done);
  void stream_changes(const std::string& prefix, int64_t start_revision,
                      const UpdateHandler& on_update);
  void restart_watch(const std::string& prefix, const UpdateHandler& on_update);

  EventLoop& loop_;
  GrpcClient client_;
  std::vector<std::string> member_names_;
  size_t member_index_ = 0;
};

}  // namespace heddle
