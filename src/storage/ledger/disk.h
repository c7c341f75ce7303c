// A storage node's disk: an ordered key-value store.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace heddle {

struct DiskMutation {
  enum class Kind : uint8_t { kPut, kDelete, kDeleteRange };

  Kind kind = Kind::kPut;
  std::string key;
  std::string value;  // For kDeleteRange, the exclusive end key.
};

// Thread-safe; calls block. A failure throws kCorruptData if the stored data is damaged or
// stays unreadable after a reopening, and kUnavailable otherwise.
class Disk {
 public:
  // Returns false to end the scan. It must not call the disk.
  using ScanVisitor = std::function<bool(std::string_view key, std::string_view value)>;

  virtual ~Disk() = default;

  // Opens the store, creating it if necessary; reopens it if it is open.
  virtual void open_store() = 0;
  // Moves a damaged store aside, and opens an empty one.
  virtual void reset_store() = 0;
  // Calls `salvage` with each store that was moved aside, until a call for it has returned.
  virtual void salvage_damaged_stores(const std::function<void(Disk&)>& salvage) = 0;

  virtual std::optional<std::string> read_value(const std::string& key) = 0;
  // Visits the keys from `begin_key` up to, but not including, `end_key`, in order. It may also
  // visit the keys that a kDeleteRange has removed, until compact_range has covered them.
  virtual void scan_range(const std::string& begin_key, const std::string& end_key,
                          const ScanVisitor& visit) = 0;

  // Applies `mutations` atomically. They are durable only after sync_writes.
  virtual void write_batch(const std::vector<DiskMutation>& mutations) = 0;
  virtual void sync_writes() = 0;

  // Releases the space of the deleted keys in a range.
  virtual void compact_range(const std::string& begin_key, const std::string& end_key) = 0;
  virtual uint64_t get_used_bytes() = 0;
  // What new data may still occupy. It excludes a reserve for deletions and compactions.
  virtual uint64_t get_available_bytes() = 0;
};

// A RocksDB database under `directory`. Nothing is accessed before open_store.
// A replica drops the writes after a damaged log record, since its peers supply them again.
// With `is_only_copy`, open_store instead moves the store aside for salvage_damaged_stores.
std::shared_ptr<Disk> make_rocksdb_disk(const std::string& directory, bool is_only_copy = false);

}  // namespace heddle
