// The artifact methods of LedgerClient.
#include "base/hash.h"
#include "search/schedule/binary_codec.h"
#include "storage/ledger/replica_set.h"
#include "storage/ledger/storage_methods.h"

namespace heddle {
namespace {

// Up to this size, sending the content costs less than asking whether the node has it.
constexpr size_t kMaxUnconditionalUploadBytes = size_t{32} << 10;
// A submission must be refused within 15 s without a majority, loading of its programs included.
constexpr int64_t kUploadErrorTimeoutMs = 6'000;

struct ArtifactLayout {
  ObjectId artifact_id;
  std::vector<ObjectId> block_ids;
};

ArtifactLayout compute_layout(std::string_view bytes) {
  ArtifactLayout layout{compute_content_hash(bytes)};
  if (bytes.size() <= kBlockBytes) return {layout.artifact_id, {layout.artifact_id}};
  for (size_t offset = 0; offset < bytes.size(); offset += kBlockBytes) {
    layout.block_ids.push_back(compute_content_hash(bytes.substr(offset, kBlockBytes)));
  }
  return layout;
}

void put_block(ReplicaSet& replicas, const std::string& run_id, ObjectKind kind, const ObjectId& id,
               std::string_view content, Callback<> on_done) {
  v1::PutObjectRequest message;
  message.set_run_id(run_id);
  message.set_may_use_reserve(replicas.reserve_run_ids.contains(run_id));
  message.mutable_object()->set_kind(static_cast<uint32_t>(kind));
  message.mutable_object()->set_id(id);
  QuorumRequest request{storage_methods::kPutBlock.path, message.SerializeAsString()};
  message.mutable_object()->set_content(content.data(), content.size());
  request.message_with_content = message.SerializeAsString();
  if (content.size() <= kMaxUnconditionalUploadBytes)
    request.message = request.message_with_content;
  request.error_timeout_ms = kUploadErrorTimeoutMs;
  write_to_quorum(replicas, std::move(request), std::move(on_done));
}

void download_blocks(ReplicaSet& replicas, const std::shared_ptr<const ArtifactLayout>& layout,
                     const Callback<std::string>& on_bytes) {
  const auto blocks = std::make_shared<std::vector<std::string>>(layout->block_ids.size());
  const auto download_block = [&replicas, layout, blocks](size_t index, const Callback<>& on_done) {
    fetch_objects(replicas, "", {layout->block_ids[index]},
                  [=](Result<std::vector<FetchedObject>> objects) {
                    if (!objects.is_ok()) return on_done(objects.get_error());
                    (*blocks)[index] = std::move(objects.get_value().front().content);
                    on_done(std::monostate());
                  });
  };
  const auto join_blocks = [layout, blocks] {
    std::string bytes;
    bytes.reserve(blocks->size() * kBlockBytes);
    for (std::string& block : *blocks) bytes += std::exchange(block, {});
    require_valid(compute_content_hash(bytes) == layout->artifact_id,
                  "the blocks of an artifact do not match its ID");
    return bytes;
  };
  run_operations(replicas.block_downloads, blocks->size(), download_block,
                 [&replicas, join_blocks, on_bytes](const Result<>& result) {
                   if (!result.is_ok()) return on_bytes(result.get_error());
                   replicas.scope.run_blocking_task<std::string>(join_blocks, on_bytes);
                 });
}

}  // namespace

void LedgerClient::put_artifact(const std::string& run_id, std::string bytes,
                                Callback<std::string> on_artifact_id) {
  const auto content = std::make_shared<const std::string>(std::move(bytes));
  const auto upload_blocks = [this, run_id, content, on_artifact_id = std::move(on_artifact_id)](
                                 Result<ArtifactLayout> result) {
    if (!result.is_ok()) return on_artifact_id(result.get_error());
    const auto layout = std::make_shared<const ArtifactLayout>(std::move(result.get_value()));
    const size_t block_count = layout->block_ids.size();
    const auto upload_block = [=, this](size_t index, Callback<> on_done) {
      if (index < block_count) {
        return put_block(*replicas_, run_id, ObjectKind::kBlock, layout->block_ids[index],
                         std::string_view(*content).substr(index * kBlockBytes, kBlockBytes),
                         std::move(on_done));
      }
      put_block(*replicas_, run_id, ObjectKind::kBlockIndex, layout->artifact_id,
                encode_block_index(layout->artifact_id, layout->block_ids), std::move(on_done));
    };
    run_operations(replicas_->block_uploads, block_count + (block_count > 1 ? 1 : 0), upload_block,
                   [layout, on_artifact_id](const Result<>& upload) {
                     if (!upload.is_ok()) return on_artifact_id(upload.get_error());
                     on_artifact_id(layout->artifact_id);
                   });
  };
  replicas_->scope.run_blocking_task<ArtifactLayout>([content] { return compute_layout(*content); },
                                                     upload_blocks);
}

void LedgerClient::get_artifact(const std::string& artifact_id, Callback<std::string> on_bytes) {
  replicas_->block_downloads.add_operation(
      [this, artifact_id, on_bytes = std::move(on_bytes)](const EventLoop::Task& release) {
        fetch_objects(
            *replicas_, "", {artifact_id}, [=, this](Result<std::vector<FetchedObject>> objects) {
              release();
              if (!objects.is_ok()) return on_bytes(objects.get_error());
              auto& [kind, content] = objects.get_value().front();
              if (kind != ObjectKind::kBlockIndex) return on_bytes(std::move(content));
              const ArtifactLayout layout{artifact_id, decode_block_index(content)};
              download_blocks(*replicas_, std::make_shared<ArtifactLayout>(layout), on_bytes);
            });
      });
}

}  // namespace heddle
