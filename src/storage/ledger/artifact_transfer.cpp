// The artifact methods of LedgerClient.
#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include "base/file.h"
#include "base/hash.h"
#include "search/schedule/binary_codec.h"
#include "storage/ledger/replica_groups.h"

namespace heddle {
namespace {

// A download requests this many blocks at a time, so that other downloads get their turn.
constexpr size_t kDownloadWindowBlockCount = 8;

// Returns the block `index`, which is empty beyond the end.
using BlockReader = std::function<std::string(size_t index)>;
enum class BlockSource { kMemory, kDisk };
using PartWriter = std::function<void(std::string_view)>;

struct ArtifactLayout {
  ObjectId artifact_id;
  std::vector<ObjectId> block_ids;
};

ArtifactLayout compute_layout(const BlockReader& read_block) {
  ArtifactLayout layout;
  ContentHasher hasher;
  for (size_t size = kBlockBytes; size == kBlockBytes;) {
    const std::string block = read_block(layout.block_ids.size());
    size = block.size();
    if (size == 0 && !layout.block_ids.empty()) break;
    hasher.add_bytes(block);
    layout.block_ids.push_back(compute_content_hash(block));
  }
  layout.artifact_id = hasher.finish_hash();
  return layout;
}

std::string read_file_block(const std::string& path, size_t index) {
  const FileDescriptor file = open_file(path, O_RDONLY);
  const uint64_t file_size = std::filesystem::file_size(path);
  if (file_size > kMaxArtifactBytes) {
    throw Error(ErrorCode::kInvalidInput,
                fmt::format("{} exceeds the limit of {} bytes", path, kMaxArtifactBytes));
  }
  const uint64_t offset = std::min(file_size, index * kBlockBytes);
  std::string block(std::min(kBlockBytes, file_size - offset), '\0');
  const ssize_t size = pread(file.get(), block.data(), block.size(), static_cast<off_t>(offset));
  if (size < 0) throw_system_error("read " + path);
  block.resize(size);
  return block;
}

void put_block(ReplicaGroups& groups, const std::string& run_id, ObjectKind kind,
               const ObjectId& id, std::string_view content, Callback<> on_done) {
  v1::PutObjectRequest message;
  message.set_run_id(run_id);
  message.set_may_use_reserve(groups.reserve_run_ids.contains(run_id));
  v1::StorageObject block;
  block.set_kind(static_cast<uint32_t>(kind));
  block.set_id(id);
  block.set_content(content.data(), content.size());
  write_to_any_group(groups, choose_any_group(groups, /*has_chunks=*/false),
                     make_block_write(std::move(message), std::move(block)), std::move(on_done));
}

void upload_artifact(ReplicaGroups& groups, const std::string& run_id,
                     const BlockReader& read_block, BlockSource source,
                     Callback<std::string> on_result) {
  // The first failure ends the upload, since the other blocks may wait for their turn until they
  // time out.
  const Callback<std::string> on_artifact_id =
      [callback = std::make_shared<Callback<std::string>>(std::move(on_result))](
          Result<std::string> result) {
        if (*callback) std::exchange(*callback, nullptr)(std::move(result));
      };
  const auto upload_blocks = [=, &groups](ArtifactLayout computed_layout) {
    const auto layout = std::make_shared<const ArtifactLayout>(std::move(computed_layout));
    const size_t block_count = layout->block_ids.size();
    const auto upload_block = [=, &groups](size_t index, const Callback<>& on_finished) {
      const Callback<> on_done = [=](const Result<>& result) {
        on_finished(result);
        if (!result.is_ok()) on_artifact_id(result.get_error());
      };
      if (index == block_count) {
        return put_block(groups, run_id, ObjectKind::kBlockIndex, layout->artifact_id,
                         encode_block_index(layout->artifact_id, layout->block_ids), on_done);
      }
      const auto on_block = [=, &groups](const std::string& block) {
        put_block(groups, run_id, ObjectKind::kBlock, layout->block_ids[index], block, on_done);
      };
      if (source == BlockSource::kMemory) return on_block(read_block(index));
      groups.scope.run_blocking_task<std::string>(std::bind_front(read_block, index),
                                                  chain_callback<std::string>(on_done, on_block));
    };
    run_operations(groups.block_uploads, block_count + (block_count > 1 ? 1 : 0), upload_block,
                   chain_callback(on_artifact_id,
                                  [=](std::monostate) { on_artifact_id(layout->artifact_id); }));
  };
  groups.scope.run_blocking_task<ArtifactLayout>(
      [read_block] { return compute_layout(read_block); },
      chain_callback<ArtifactLayout>(on_artifact_id, upload_blocks));
}

struct Download {
  ArtifactLayout layout;
  PartWriter write_part;
  bool is_bulk = false;
  ContentHasher hasher{};
  size_t written_block_count = 0;
};

void download_blocks(ReplicaGroups& groups, const std::shared_ptr<Download>& download,
                     const Callback<>& on_done) {
  const size_t first_index = download->written_block_count;
  const size_t remaining_count = download->layout.block_ids.size() - first_index;
  if (remaining_count == 0) {
    return on_done(capture_result([&] {
      require_valid(download->hasher.finish_hash() == download->layout.artifact_id,
                    "the blocks of an artifact do not match its ID");
    }));
  }
  const auto blocks = std::make_shared<std::vector<std::string>>(
      std::min(remaining_count, kDownloadWindowBlockCount));
  const auto download_block = [=, &groups](size_t index, const Callback<>& on_block) {
    fetch_objects(
        groups, "", {download->layout.block_ids[first_index + index]},
        [=](Result<std::vector<FetchedObject>> objects) {
          if (!objects.is_ok()) return on_block(objects.get_error());
          (*blocks)[index] = std::move(objects.get_value().front().content);
          on_block(std::monostate());
        },
        download->is_bulk);
  };
  const auto write_blocks = [download, blocks] {
    for (const std::string& block : std::exchange(*blocks, {})) {
      download->hasher.add_bytes(block);
      download->write_part(block);
      ++download->written_block_count;
    }
  };
  const Callback<> on_written = chain_callback(
      on_done, [=, &groups](std::monostate) { download_blocks(groups, download, on_done); });
  run_operations(groups.block_downloads, blocks->size(), download_block,
                 chain_callback(on_done, [=, &groups](std::monostate) {
                   groups.scope.run_blocking_task(write_blocks, on_written);
                 }));
}

// Passes an artifact of one block to `on_content`, and writes any other by `write_part`.
void download_artifact(ReplicaGroups& groups, const std::string& artifact_id, bool is_bulk,
                       const PartWriter& write_part,
                       const std::function<void(std::string)>& on_content,
                       const Callback<>& on_done) {
  groups.block_downloads.add_operation([=, &groups](const EventLoop::Task& release) {
    fetch_objects(
        groups, "", {artifact_id},
        [=, &groups](Result<std::vector<FetchedObject>> objects) {
          release();
          if (!objects.is_ok()) return on_done(objects.get_error());
          auto& [kind, content] = objects.get_value().front();
          if (kind != ObjectKind::kBlockIndex) return on_content(std::move(content));
          download_blocks(groups,
                          std::make_shared<Download>(Download{
                              {artifact_id, decode_block_index(content)}, write_part, is_bulk}),
                          on_done);
        },
        is_bulk);
  });
}

}  // namespace

void LedgerClient::put_artifact(const std::string& run_id, std::string bytes,
                                Callback<std::string> on_artifact_id) {
  const auto read_block =
      [content = std::make_shared<const std::string>(std::move(bytes))](size_t index) {
        return content->substr(std::min(index * kBlockBytes, content->size()), kBlockBytes);
      };
  upload_artifact(*groups_, run_id, read_block, BlockSource::kMemory, std::move(on_artifact_id));
}

void LedgerClient::put_artifact_file(const std::string& run_id, std::string path,
                                     Callback<std::string> on_artifact_id) {
  upload_artifact(*groups_, run_id, std::bind_front(read_file_block, std::move(path)),
                  BlockSource::kDisk, std::move(on_artifact_id));
}

void LedgerClient::get_artifact(const std::string& artifact_id, Callback<std::string> on_bytes) {
  const auto bytes = std::make_shared<std::string>();
  download_artifact(
      *groups_, artifact_id, /*is_bulk=*/false,
      [bytes](std::string_view part) { bytes->append(part); }, on_bytes,
      chain_callback(on_bytes, [=](std::monostate) { on_bytes(std::move(*bytes)); }));
}

void LedgerClient::stream_artifact(const std::string& artifact_id, PartWriter write_part,
                                   Callback<> on_done) {
  const auto on_content = [=, this](std::string content) {
    groups_->scope.run_blocking_task(std::bind_front(write_part, std::move(content)), on_done);
  };
  download_artifact(*groups_, artifact_id, /*is_bulk=*/true, write_part, on_content, on_done);
}

}  // namespace heddle
