#include "storage/ledger/chunk_files.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <map>

#include "base/file.h"
#include "base/hash.h"
#include "proto/storage.pb.h"
#include "search/schedule/binary_codec.h"
#include "storage/ledger/store_keys.h"

namespace heddle {
namespace {

// A smaller chunk saves less than the page that its sync writes again.
constexpr size_t kMinFileChunkBytes = 4'096;
constexpr char kChunkPositionTag = '\xff';  // No ObjectKind has this value.
constexpr std::string_view kChunkFileSuffix = ".chunks";

struct ChunkPosition {
  uint64_t offset = 0;
  uint64_t size_bytes = 0;

  void visit_fields(auto& visit) { visit(offset, size_bytes); }
};

// A run ID may have any byte but a slash.
std::filesystem::path get_chunk_file_path(const std::filesystem::path& store_path,
                                          const std::string& run_id) {
  return store_path / compute_content_hash(run_id).substr(0, 32).append(kChunkFileSuffix);
}

// The status that RocksDB gives for errno, so that its caller classifies both alike.
rocksdb::Status make_file_error(std::string_view action, const std::filesystem::path& path) {
  const int error_number = errno;
  const std::string context = fmt::format("While {} {}", action, path.string());
  const std::string cause = std::generic_category().message(error_number);
  if (error_number == ENOENT) return rocksdb::Status::PathNotFound(context, cause);
  return error_number == ENOSPC ? rocksdb::Status::NoSpace(context, cause)
                                : rocksdb::Status::IOError(context, cause);
}

rocksdb::Status make_short_file_error(const std::filesystem::path& path) {
  return rocksdb::Status::Corruption(path.string(), "the file lacks chunks that were written");
}

rocksdb::Status read_chunk_file(const std::filesystem::path& store_path, std::string_view key,
                                std::string& value) {
  const std::filesystem::path path = get_chunk_file_path(store_path, parse_run_key(key).run_id);
  const auto position = decode_fields<ChunkPosition>(std::string_view(value).substr(1));
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file.get() < 0) return make_file_error("opening", path);
  value.resize(position.size_bytes);
  for (size_t read_bytes = 0; read_bytes < value.size();) {
    const ssize_t size = pread(file.get(), &value[read_bytes], value.size() - read_bytes,
                               static_cast<off_t>(position.offset + read_bytes));
    if (size <= 0) return size < 0 ? make_file_error("pread", path) : make_short_file_error(path);
    read_bytes += size;
  }
  return rocksdb::Status::OK();
}

// Sets `size_bytes` to what `database` has recorded, and checks that the file has that much.
rocksdb::Status read_chunk_file_size(rocksdb::DB& database, const std::string& run_id,
                                     uint64_t& size_bytes) {
  std::string value;
  rocksdb::Status status = database.Get({}, make_run_key(run_id, kChunkFileSizeTag), &value);
  size_bytes = status.ok() ? decode_fields<uint64_t>(value) : 0;
  if (!status.ok()) return status.IsNotFound() ? rocksdb::Status::OK() : status;
  const std::filesystem::path path = get_chunk_file_path(database.GetName(), run_id);
  uint64_t actual_bytes = 0;
  status = database.GetEnv()->GetFileSize(path, &actual_bytes);
  return status.ok() && actual_bytes < size_bytes ? make_short_file_error(path) : status;
}

// Appends the chunks of one run, and adds their positions to `batch`. It does not sync.
rocksdb::Status append_chunks(rocksdb::DB& database, const std::string& run_id,
                              const FileDescriptor& file,
                              const std::vector<const DiskMutation*>& chunks, uint64_t offset,
                              rocksdb::WriteBatch& batch) {
  const auto begin_offset = static_cast<off_t>(offset);
  for (const DiskMutation* chunk : chunks) {
    if (rocksdb::Status status =
            batch.Put(chunk->key, kChunkPositionTag +
                                      encode_fields(ChunkPosition{offset, chunk->value.size()}));
        !status.ok())
      return status;
    for (std::string_view bytes = chunk->value; !bytes.empty();) {
      const ssize_t size =
          pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
      if (size < 0)
        return make_file_error("appending to", get_chunk_file_path(database.GetName(), run_id));
      bytes.remove_prefix(size);
      offset += size;
    }
  }
  // The files of all runs are then written at once. fdatasync reports any error.
  sync_file_range(file.get(), begin_offset, 0, SYNC_FILE_RANGE_WRITE);
  return batch.Put(make_run_key(run_id, kChunkFileSizeTag), encode_fields(offset));
}

rocksdb::Status store_chunks(
    rocksdb::DB& database,
    const std::map<std::string, std::vector<const DiskMutation*>>& chunks_by_run,
    rocksdb::WriteBatch& batch) {
  std::map<std::filesystem::path, FileDescriptor> files_by_path;
  const auto open_path = [&](const std::filesystem::path& path, int flags) {
    files_by_path[path].reset(open(path.c_str(), flags | O_CLOEXEC, 0644));
    return files_by_path[path].get() < 0 ? make_file_error("opening", path) : rocksdb::Status::OK();
  };
  for (const auto& [run_id, chunks] : chunks_by_run) {
    const std::filesystem::path path = get_chunk_file_path(database.GetName(), run_id);
    uint64_t size_bytes = 0;
    rocksdb::Status status = read_chunk_file_size(database, run_id, size_bytes);
    if (status.ok()) status = open_path(path, O_WRONLY | O_CREAT);
    if (status.ok() && size_bytes == 0) status = open_path(database.GetName(), O_RDONLY);
    if (status.ok())
      status = append_chunks(database, run_id, files_by_path[path], chunks, size_bytes, batch);
    if (!status.ok()) return status;
  }
  for (const auto& [path, file] : files_by_path) {
    if (fdatasync(file.get()) != 0) return make_file_error("syncing", path);
  }
  return batch.Put(kVersionKey, kChunkFileStoreVersion);
}

bool is_deleted_run_state(std::string_view value) {
  v1::StoredRunState run;
  return run.ParseFromArray(value.data(), static_cast<int>(value.size())) && run.is_deleted();
}

}  // namespace

rocksdb::Status build_write_batch(rocksdb::DB& database, const std::vector<DiskMutation>& mutations,
                                  bool uses_files, rocksdb::WriteBatch& batch) {
  std::map<std::string, std::vector<const DiskMutation*>> chunks_by_run;
  for (const DiskMutation& mutation : mutations) {
    const auto& [kind, key, value] = mutation;
    if (uses_files && kind == DiskMutation::Kind::kPut && value.size() >= kMinFileChunkBytes) {
      if (const RunKey run_key = parse_run_key(key); run_key.tag == kChunkTag) {
        chunks_by_run[run_key.run_id].push_back(&mutation);
        continue;
      }
    }
    rocksdb::Status status = kind == DiskMutation::Kind::kPut      ? batch.Put(key, value)
                             : kind == DiskMutation::Kind::kDelete ? batch.Delete(key)
                                                                   : batch.DeleteRange(key, value);
    if (!status.ok()) return status;
  }
  return chunks_by_run.empty() ? rocksdb::Status::OK()
                               : store_chunks(database, chunks_by_run, batch);
}

bool is_chunk_position(std::string_view key, std::string_view value) {
  return value.starts_with(kChunkPositionTag) && parse_run_key(key).tag == kChunkTag;
}

rocksdb::Status load_chunk_value(rocksdb::DB& database, std::string_view key, std::string& value) {
  rocksdb::Status status = read_chunk_file(database.GetName(), key, value);
  if (!status.IsPathNotFound()) return status;
  std::string state;
  const bool is_deleted =
      database.Get({}, "r" + parse_run_key(key).run_id, &state).ok() && is_deleted_run_state(state);
  return is_deleted ? rocksdb::Status::NotFound() : status;
}

rocksdb::Status check_chunk_files(rocksdb::DB& database) {
  const std::unique_ptr<rocksdb::Iterator> entry(database.NewIterator({}));
  for (entry->Seek("r"); entry->Valid() && entry->key().starts_with("r"); entry->Next()) {
    if (is_deleted_run_state(entry->value().ToStringView())) continue;
    uint64_t size_bytes = 0;
    rocksdb::Status status =
        read_chunk_file_size(database, entry->key().ToString().substr(1), size_bytes);
    if (!status.ok()) return status;
  }
  return entry->status();
}

void remove_chunk_file(const std::filesystem::path& store_path, const std::string& run_id) {
  std::filesystem::remove(get_chunk_file_path(store_path, run_id));
}

bool is_chunk_file_name(std::string_view file_name) {
  return file_name.ends_with(kChunkFileSuffix);
}

void SalvagedChunkReader::scan_range(const std::string& begin_key, const std::string& end_key,
                                     const ScanVisitor& visit) {
  part_.scan_range(begin_key, end_key, [&](std::string_view key, std::string_view value) {
    if (!is_chunk_position(key, value)) return visit(key, value);
    std::string content(value);
    return visit(key, read_chunk_file(store_path_, key, content).ok() ? content : "");
  });
}

}  // namespace heddle
