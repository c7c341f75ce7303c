#pragma once

#include <map>
#include <mutex>

#include "storage/ledger/disk.h"

namespace heddle {

// An in-memory Disk with fault injection, for tests and simulations.
class MemoryDisk : public Disk {
 public:
  using Contents = std::map<std::string, std::string>;

  void open_store() override;
  void reset_store() override;
  void salvage_damaged_stores(const std::function<void(DiskReader&)>& salvage) override;
  std::optional<std::string> read_value(const std::string& key) override;
  void scan_range(const std::string& begin_key, const std::string& end_key,
                  const ScanVisitor& visit) override;
  void write_batch(const std::vector<DiskMutation>& mutations) override;
  void sync_writes() override;
  void discard_range(const std::string& begin_key, const std::string& end_key) override;
  void compact_range(const std::string& begin_key, const std::string& end_key) override;
  uint64_t measure_range(const std::string&, const std::string&) override { return 0; }
  uint64_t get_used_bytes() override;
  uint64_t get_live_bytes() override { return get_used_bytes(); }
  FreeSpace get_free_space() override;

  // A power loss.
  void drop_unsynced_writes();
  Contents get_synced_contents();
  // Rolls the disk back to `contents`, or wipes it if `contents` is empty.
  void restore_contents(Contents contents);
  // The reserve is in addition to `capacity_bytes`.
  void set_capacity(uint64_t capacity_bytes, uint64_t reserve_bytes = 0);
  // Makes every access throw kCorruptData until reset_store. Nothing can be salvaged.
  void corrupt_store();
  // Makes every access throw kUnavailable.
  void set_failing(bool is_failing);

 private:
  // Locks the disk, or throws the injected fault.
  std::unique_lock<std::mutex> begin_access();

  std::mutex mutex_;
  Contents contents_;
  Contents synced_contents_;
  Contents damaged_contents_;
  std::vector<DiskMutation> unsynced_mutations_;
  std::optional<uint64_t> capacity_bytes_;
  uint64_t reserve_bytes_ = 0;
  bool is_corrupt_ = false;
  bool is_failing_ = false;
};

}  // namespace heddle
