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

struct FreeSpace {
  uint64_t available_bytes = 0;   // What new data may still occupy.
  uint64_t reserve_bytes = 0;     // What compactions, seals and recovery may occupy in addition.
  uint64_t write_back_bytes = 0;  // What remains of the first quarter of that reserve.
};

// Thread-safe; calls block. A failure throws kCorruptData if the stored data is damaged or
// stays unreadable after a reopening, and kUnavailable otherwise.
class DiskReader {
 public:
  // Returns false to end the scan. It must not call the disk.
  using ScanVisitor = std::function<bool(std::string_view key, std::string_view value)>;

  virtual ~DiskReader() = default;

  virtual std::optional<std::string> read_value(const std::string& key) = 0;
  // Visits the keys from `begin_key` up to, but not including, `end_key`, in order. It may also
  // visit the keys that a kDeleteRange has removed, until compact_range has covered them.
  virtual void scan_range(const std::string& begin_key, const std::string& end_key,
                          const ScanVisitor& visit) = 0;
};

class Disk : public DiskReader {
 public:
  // Opens the store, creating it if necessary; reopens it if it is open. A store that lacks a write
  // but has a later one is damaged.
  virtual void open_store() = 0;
  // Moves a damaged store aside, and opens an empty one.
  virtual void reset_store() = 0;
  // Calls `salvage` for each store that was moved aside, until all calls for it have returned. Each
  // call scans one part of the store, which may have outdated values, and reads from all parts.
  virtual void salvage_damaged_stores(const std::function<void(DiskReader&)>& salvage) = 0;

  // Applies `mutations` atomically. They are durable only after sync_writes.
  virtual void write_batch(const std::vector<DiskMutation>& mutations) = 0;
  virtual void sync_writes() = 0;

  // Deletes the keys of a range, which must be all keys of a run if it starts at one, and releases
  // the part of their space that needs no rewriting.
  virtual void discard_range(const std::string& begin_key, const std::string& end_key) = 0;
  // Releases the space of the deleted keys in a range.
  virtual void compact_range(const std::string& begin_key, const std::string& end_key) = 0;
  // The approximate space of the keys in a range, deleted ones included, outside the write buffers.
  virtual uint64_t measure_range(const std::string& begin_key, const std::string& end_key) = 0;
  // Empties the write buffers, unless they are a negligible part of the store.
  virtual void flush_large_buffers() {}
  virtual uint64_t get_used_bytes() = 0;
  // The used bytes without temporary and obsolete files.
  virtual uint64_t get_live_bytes() = 0;
  // Compresses the write buffers if only they put the live bytes above `max_live_bytes`.
  virtual void flush_excess_buffers(uint64_t /*max_live_bytes*/) {}
  virtual FreeSpace get_free_space() = 0;
  // Whether the store is open only for reading for lack of space, and no space was freed since.
  virtual bool is_exhausted() { return false; }
  // As probe_file_system. The store need not be open.
  virtual void probe_disk() {}
};

// A RocksDB database under `directory`. Nothing is accessed before open_store.
// A replica drops the writes after a damaged log record, since its peers supply them again.
// With `is_only_copy`, open_store instead moves the store aside for salvage_damaged_stores. If the
// only copy has lost a synced write in another way, open_store throws and changes no file.
std::shared_ptr<Disk> make_rocksdb_disk(const std::string& directory, bool is_only_copy = false);

}  // namespace heddle
