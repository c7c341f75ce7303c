#pragma once

#include "rpc/grpc_client.h"
#include "storage/metadata/metadata_store.h"

namespace heddle {

// The MetadataStore of a cluster, over etcd's v3 gRPC API. It uses one member until that fails,
// then the next. `loop` must run no task after this object's destruction.
class EtcdMetadataStore final : public MetadataStore {
 public:
  EtcdMetadataStore(EventLoop& loop, const NodeAddresses& members, const TlsIdentity& identity);

  void list_entries(const std::string& prefix, Callback<MetadataEntries> on_done) override;
  void put_entry(const std::string& key, const MetadataEntry& entry, Callback<> on_done) override;
  void grant_lease(int64_t ttl_ms, Callback<MetadataLeaseId> on_done) override;
  void renew_lease(MetadataLeaseId lease_id, Callback<> on_done) override;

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
  void read_pages(const std::string& prefix, const std::shared_ptr<MetadataEntries>& entries,
                  Callback<MetadataEntries> on_done);

  GrpcClient client_;
  std::vector<std::string> member_names_;
  size_t member_index_ = 0;
};

}  // namespace heddle
