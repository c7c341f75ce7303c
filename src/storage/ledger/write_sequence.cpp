#include "storage/ledger/write_sequence.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <cstring>

namespace heddle {
namespace {

// The key of number 0 is never deleted, so that a gap at the start is detected too.
std::string make_write_key(uint64_t number) { return fmt::format("w{:016x}", number); }

uint64_t parse_write_number(std::string_view text) {
  uint64_t number = 0;
  if (!text.empty()) std::from_chars(text.begin() + 1, text.end(), number, 16);
  return number;
}

// The repetition detects damage to the file, which is then ignored.
std::string format_synced_number(uint64_t number) {
  return fmt::format("{0} {0}\n", make_write_key(number));
}

uint64_t read_synced_number(const std::filesystem::path& path) {
  const std::string text = std::filesystem::exists(path) ? read_file(path) : "";
  const uint64_t number = parse_write_number(text);
  return text == format_synced_number(number) ? number : 0;
}

// A record never crosses a block boundary, and RocksDB reports a wrong length in any full block.
bool ends_within_record(const std::filesystem::path& path) {
  constexpr size_t kLogBlockBytes = 32'768;
  constexpr size_t kHeaderBytes = 7;  // A checksum of 4 bytes, a length of 2, and a type.
  const FileDescriptor file = open_file(path, O_RDONLY);
  lseek(file.get(), -static_cast<off_t>(std::filesystem::file_size(path) % kLogBlockBytes),
        SEEK_END);
  const std::string block = read_descriptor(file.get(), path.native());
  size_t offset = 0;
  while (offset + kHeaderBytes <= block.size()) {
    uint16_t length = 0;
    std::memcpy(&length, &block[offset + 4], sizeof length);
    offset += kHeaderBytes + length;
  }
  return offset != block.size();
}

}  // namespace

bool WriteSequence::may_lack_unnumbered_writes() const {
  if (!detects_rollback_ || synced_number_ > 0 || read_synced_number(path_) > 0) return false;
  const std::filesystem::path directory = path_.parent_path();
  bool has_log = false;
  for (const auto& file : std::filesystem::directory_iterator(directory)) {
    if (file.path().extension() != ".log") continue;
    if (ends_within_record(file.path())) return true;
    has_log = true;
  }
  const std::string manifest_line = read_file(directory / "CURRENT");
  return !has_log ||
         ends_within_record(directory / manifest_line.substr(0, manifest_line.find('\n')));
}

rocksdb::Status WriteSequence::load_sequence(rocksdb::DB* database) {
  std::vector<uint64_t> numbers;
  if (database != nullptr) {
    const std::unique_ptr<rocksdb::Iterator> entry(database->NewIterator({}));
    for (entry->Seek("w"); entry->Valid() && entry->key().starts_with("w"); entry->Next()) {
      numbers.push_back(parse_write_number(entry->key().ToStringView()));
    }
    if (!entry->status().ok()) return entry->status();
  }
  if (!numbers.empty() && (numbers.size() != 2 || numbers.front() != 0)) {
    return rocksdb::Status::Corruption(
        fmt::format("writes before number {} are missing", numbers.back()));
  }
  last_number_ = numbers.empty() ? 0 : numbers.back();
  if (detects_rollback_) synced_number_ = std::max(synced_number_, read_synced_number(path_));
  if (last_number_ >= synced_number_) return rocksdb::Status::OK();
  return rocksdb::Status::Corruption(fmt::format("the last {} of {} synced writes are missing",
                                                 synced_number_ - last_number_, synced_number_));
}

rocksdb::Status WriteSequence::write_batch(rocksdb::DB& database, rocksdb::WriteBatch& batch) {
  const std::lock_guard lock(mutex_);
  // Unlike Delete, SingleDelete leaves no tombstone in a table file once it has met its key.
  rocksdb::Status status = last_number_ == 0 ? batch.Put(make_write_key(0), "")
                                             : batch.SingleDelete(make_write_key(last_number_));
  if (status.ok()) status = batch.Put(make_write_key(last_number_ + 1), "");
  if (status.ok()) status = database.Write({}, &batch);
  if (status.ok()) ++last_number_;
  return status;
}

// The file is not synced: after a power loss, its number is still a lower bound.
rocksdb::Status WriteSequence::sync_writes(rocksdb::DB& database) {
  const std::lock_guard lock(mutex_);
  rocksdb::Status status = database.SyncWAL();
  if (!status.ok() || !detects_rollback_ || synced_number_ == last_number_) return status;
  synced_number_ = last_number_;
  write_descriptor(open_file(path_, O_WRONLY | O_CREAT).get(), path_.native(),
                   format_synced_number(synced_number_));
  return status;
}

}  // namespace heddle
