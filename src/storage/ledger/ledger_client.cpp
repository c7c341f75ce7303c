#include "storage/ledger/ledger_client.h"

#include <fmt/core.h>

#include <bit>

#include "base/hash.h"
#include "base/log.h"
#include "search/chunk/chunk.h"
#include "storage/ledger/catalog_record.h"
#include "storage/ledger/replica_set.h"
#include "storage/ledger/storage_methods.h"

namespace heddle {
namespace {

constexpr size_t kMaxConcurrentUploads = 16;
// With 1,000 workers on 3 nodes, each node then buffers at most 667 blocks.
constexpr size_t kMaxConcurrentDownloads = 2;
constexpr int64_t kStatusTimeoutMs = 2'000;
constexpr uint64_t kChunkCopyRequestBytes = uint64_t{1} << 20;

struct ChunkRequest {
  std::string run_id;
  std::vector<ObjectId> chunk_ids;
  QuorumRequest write;
};

ChunkRequest make_chunk_request(const std::vector<std::string>& chunks, bool is_write_back,
                                const std::set<std::string>& reserve_run_ids) try {
  v1::PutObjectRequest request;
  request.set_run_id(read_chunk_header(chunks.at(0)).scope.run_id);
  request.set_is_write_back(is_write_back);
  request.set_may_use_reserve(reserve_run_ids.contains(request.run_id()));
  std::vector<ObjectId> ids;
  for (const std::string& bytes : chunks) {
    v1::StorageObject& object =
        ids.empty() ? *request.mutable_object() : *request.add_further_chunks();
    object.set_kind(static_cast<uint32_t>(ObjectKind::kChunk));
    object.set_id(ids.emplace_back(compute_content_hash(bytes)));
    object.set_content(bytes);
  }
  return {request.run_id(),
          std::move(ids),
          {storage_methods::kPutChunk.path, request.SerializeAsString()}};
} catch (const Error& error) {
  throw Error(ErrorCode::kInvalidInput, error.what());
}

std::vector<v1::CopyChunksRequest> make_copy_requests(const ChunkCopy& copy) {
  std::vector<v1::CopyChunksRequest> requests;
  uint64_t byte_count = 0;
  for (const auto& [id, size_bytes] : copy.chunk_sizes) {
    if (requests.empty() || byte_count >= kChunkCopyRequestBytes ||
        requests.back().chunk_ids_size() == storage_methods::kMaxRequestedObjectCount) {
      v1::CopyChunksRequest& request = requests.emplace_back();
      request.set_source_run_id(copy.source_run_id);
      request.set_target_run_id(copy.target_run_id);
      request.set_target_program_index(copy.target_program_index);
      byte_count = 0;
    }
    requests.back().add_chunk_ids(id);
    byte_count += size_bytes;
  }
  return requests;
}

}  // namespace

ReplicaSet::ReplicaSet(EventLoop& loop, Transport& transport, LedgerClientOptions options)
    : transport(transport),
      node_names(std::move(options.storage_node_names)),
      timeout_ms(options.timeout_ms),
      unanswered_write_bytes(node_names.size()),
      unanswered_read_counts(node_names.size()),
      block_uploads(loop, kMaxConcurrentUploads),
      block_downloads(loop, kMaxConcurrentDownloads),
      scope(loop) {
  check_storage_node_count(node_names.size());
  preferred_node_index = loop.generate_random_number() % node_names.size();
}

int64_t ReplicaSet::choose_retry_delay_ms(uint32_t retry_count) const {
  const uint64_t base_ms = uint64_t{16} << std::min(retry_count, 5U);
  return static_cast<int64_t>(base_ms + scope.get_loop().generate_random_number() % base_ms);
}

Error ReplicaSet::make_quorum_error(std::string_view action,
                                    const std::vector<std::string>& node_errors) const {
  std::string message =
      fmt::format("cannot {} a majority of the {} storage nodes", action, node_names.size());
  for (size_t node = 0; node < node_names.size(); ++node) {
    if (node_errors[node].empty()) continue;
    message += fmt::format("; {}: {}", node_names[node], node_errors[node]);
  }
  return {ErrorCode::kUnavailable, message};
}

bool ReplicaSet::is_permanent_error(const Error& error, size_t node,
                                    NodeMask& denying_nodes) const {
  // A node with peers repairs its store.
  if (error.get_code() == ErrorCode::kCorruptData) return get_node_count() == 1;
  if (error.get_code() == ErrorCode::kPermissionDenied) {
    denying_nodes |= 1U << node;
    return std::string_view(error.what()) == kStaleEpochMessage ||
           get_node_count() - std::popcount(denying_nodes) < get_majority_count(get_node_count());
  }
  return error.get_code() == ErrorCode::kInvalidInput || error.get_code() == ErrorCode::kNotFound;
}

LedgerClient::LedgerClient(EventLoop& loop, Transport& transport, LedgerClientOptions options)
    : replicas_(std::make_unique<ReplicaSet>(loop, transport, std::move(options))) {}

LedgerClient::~LedgerClient() = default;

EventLoop& LedgerClient::get_loop() const { return replicas_->scope.get_loop(); }

std::optional<int64_t> LedgerClient::get_overload_time_ms() const {
  return replicas_->overload_time_ms;
}

void LedgerClient::put_chunk(std::string chunk_bytes, Callback<> on_done) {
  put_chunks({std::move(chunk_bytes)}, std::move(on_done));
}

void LedgerClient::put_chunks(std::vector<std::string> chunks, Callback<> on_done) {
  write_chunks(std::move(chunks), /*is_write_back=*/false, std::move(on_done));
}

void LedgerClient::write_back_chunk(std::string chunk_bytes, Callback<> on_done) {
  write_chunks({std::move(chunk_bytes)}, /*is_write_back=*/true, std::move(on_done));
}

void LedgerClient::write_chunks(std::vector<std::string> chunks, bool is_write_back,
                                Callback<> on_done) {
  replicas_->scope.run_blocking_task<ChunkRequest>(
      [chunks = std::move(chunks), is_write_back, run_ids = replicas_->reserve_run_ids] {
        return make_chunk_request(chunks, is_write_back, run_ids);
      },
      [this, on_done = std::move(on_done)](Result<ChunkRequest> result) {
        if (!result.is_ok()) return on_done(result.get_error());
        ChunkRequest& request = result.get_value();
        const auto on_written = [on_done, run_id = request.run_id,
                                 ids = std::move(request.chunk_ids)](const Result<>& written) {
          for (const ObjectId& id : ids) {
            if (written.is_ok()) log_info("chunk acknowledged", {{"run", run_id}, {"chunk", id}});
          }
          on_done(written);
        };
        write_to_quorum(*replicas_, std::move(request.write), on_written);
      });
}

void LedgerClient::get_chunk(const std::string& run_id, const ObjectId& chunk_id,
                             Callback<std::string> on_bytes) {
  fetch_objects(*replicas_, run_id, {chunk_id},
                [on_bytes = std::move(on_bytes)](Result<std::vector<FetchedObject>> objects) {
                  if (!objects.is_ok()) return on_bytes(objects.get_error());
                  on_bytes(std::move(objects.get_value().front().content));
                });
}

void LedgerClient::get_chunks(const std::string& run_id, std::vector<ObjectId> chunk_ids,
                              Callback<std::vector<std::string>> on_chunks, bool spreads_load) {
  const auto on_objects = [on_chunks](std::vector<FetchedObject> objects) {
    std::vector<std::string> chunks;
    chunks.reserve(objects.size());
    for (FetchedObject& object : objects) chunks.push_back(std::move(object.content));
    on_chunks(std::move(chunks));
  };
  fetch_objects(*replicas_, run_id, std::move(chunk_ids),
                chain_callback<std::vector<FetchedObject>>(std::move(on_chunks), on_objects),
                spreads_load);
}

void LedgerClient::copy_chunks(const ChunkCopy& copy, Callback<> on_done) {
  const auto requests =
      std::make_shared<std::vector<v1::CopyChunksRequest>>(make_copy_requests(copy));
  const auto send_request = [this, requests](size_t index, Callback<> on_copied) {
    write_to_quorum(*replicas_,
                    {storage_methods::kCopyChunks.path, (*requests)[index].SerializeAsString()},
                    std::move(on_copied));
  };
  run_operations(replicas_->block_uploads, requests->size(), send_request, std::move(on_done));
}

void LedgerClient::set_reserve_access(const std::string& run_id, bool may_use_reserve) {
  replicas_->reserve_run_ids.erase(run_id);
  if (may_use_reserve) replicas_->reserve_run_ids.insert(run_id);
}

void LedgerClient::delete_run(const std::string& run_id, Callback<> on_done) {
  v1::DeleteStoredRunRequest request;
  request.set_run_id(run_id);
  write_to_quorum(*replicas_, {storage_methods::kDeleteRun.path, request.SerializeAsString()},
                  std::move(on_done));
}

void LedgerClient::get_storage_status(Callback<std::vector<StorageStatus>> on_status,
                                      uint64_t max_retained_bytes) {
  v1::StorageStatusRequest request;
  request.set_max_retained_bytes(max_retained_bytes);
  const auto statuses = std::make_shared<std::vector<StorageStatus>>(replicas_->get_node_count());
  const Callback<> on_node = join_callbacks(
      statuses->size(),
      [statuses, on_status = std::move(on_status)](const Result<>&) { on_status(*statuses); });
  for (size_t node = 0; node < statuses->size(); ++node) {
    const std::string& name = replicas_->node_names[node];
    const auto on_response = [=](Result<v1::StorageStatusResponse> response) {
      (*statuses)[node] =
          response.is_ok() ? storage_methods::convert_status(name, response.get_value())
                           : StorageStatus{.node_name = name, .error = response.get_error().what()};
      on_node(std::monostate());
    };
    call_method(replicas_->transport, name, storage_methods::kGetStatus, request, kStatusTimeoutMs,
                replicas_->scope.bind_callback(on_response));
  }
}

}  // namespace heddle
