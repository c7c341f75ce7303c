#include "support/memory_disk.h"

#include "base/error.h"

namespace heddle {
namespace {

void apply_mutations(const std::vector<DiskMutation>& mutations, MemoryDisk::Contents& contents) {
  for (const DiskMutation& mutation : mutations) {
    switch (mutation.kind) {
      case DiskMutation::Kind::kPut:
        contents[mutation.key] = mutation.value;
        break;
      case DiskMutation::Kind::kDelete:
        contents.erase(mutation.key);
        break;
      case DiskMutation::Kind::kDeleteRange:
        contents.erase(contents.lower_bound(mutation.key), contents.lower_bound(mutation.value));
        break;
    }
  }
}

}  // namespace

std::unique_lock<std::mutex> MemoryDisk::begin_access() {
  std::unique_lock lock(mutex_);
  if (is_failing_) throw Error(ErrorCode::kUnavailable, "injected disk failure");
  if (is_corrupt_) throw Error(ErrorCode::kCorruptData, "injected disk corruption");
  return lock;
}

void MemoryDisk::open_store() { const auto lock = begin_access(); }

void MemoryDisk::reset_store() {
  if (const std::lock_guard lock(mutex_); !is_corrupt_) damaged_contents_.merge(contents_);
  restore_contents({});
}

void MemoryDisk::salvage_damaged_stores(const std::function<void(DiskReader&)>& salvage) {
  auto lock = begin_access();
  if (damaged_contents_.empty()) return;
  MemoryDisk damaged;
  damaged.contents_ = damaged_contents_;
  lock.unlock();
  salvage(damaged);
  lock.lock();
  damaged_contents_.clear();
}

std::optional<std::string> MemoryDisk::read_value(const std::string& key) {
  const auto lock = begin_access();
  const auto entry = contents_.find(key);
  return entry == contents_.end() ? std::nullopt : std::optional(entry->second);
}

void MemoryDisk::scan_range(const std::string& begin_key, const std::string& end_key,
                            const ScanVisitor& visit) {
  const auto lock = begin_access();
  auto entry = contents_.lower_bound(begin_key);
  while (entry != contents_.end() && entry->first < end_key && visit(entry->first, entry->second)) {
    ++entry;
  }
}

void MemoryDisk::write_batch(const std::vector<DiskMutation>& mutations) {
  const auto lock = begin_access();
  apply_mutations(mutations, contents_);
  unsynced_mutations_.insert(unsynced_mutations_.end(), mutations.begin(), mutations.end());
}

void MemoryDisk::sync_writes() {
  const auto lock = begin_access();
  apply_mutations(std::exchange(unsynced_mutations_, {}), synced_contents_);
}

void MemoryDisk::discard_range(const std::string& begin_key, const std::string& end_key) {
  write_batch({{DiskMutation::Kind::kDeleteRange, begin_key, end_key}});
}

void MemoryDisk::compact_range(const std::string&, const std::string&) {}

uint64_t MemoryDisk::get_used_bytes() {
  const auto lock = begin_access();
  uint64_t byte_count = 0;
  for (const auto& [key, value] : contents_) byte_count += key.size() + value.size();
  return byte_count;
}

FreeSpace MemoryDisk::get_free_space() {
  auto lock = begin_access();
  if (!capacity_bytes_) return {uint64_t{1} << 40};
  const uint64_t capacity_bytes = *capacity_bytes_;
  const uint64_t total_bytes = capacity_bytes + reserve_bytes_;
  lock.unlock();
  const uint64_t used_bytes = get_used_bytes();
  const auto get_remaining_reserve = [&](uint64_t end_bytes) {
    return end_bytes - std::clamp(used_bytes, capacity_bytes, end_bytes);
  };
  return {capacity_bytes - std::min(capacity_bytes, used_bytes), get_remaining_reserve(total_bytes),
          get_remaining_reserve(capacity_bytes + (total_bytes - capacity_bytes) / 4)};
}

void MemoryDisk::drop_unsynced_writes() {
  const std::lock_guard lock(mutex_);
  contents_ = synced_contents_;
  unsynced_mutations_.clear();
}

MemoryDisk::Contents MemoryDisk::get_synced_contents() {
  const std::lock_guard lock(mutex_);
  return synced_contents_;
}

void MemoryDisk::restore_contents(Contents contents) {
  const std::lock_guard lock(mutex_);
  contents_ = synced_contents_ = std::move(contents);
  unsynced_mutations_.clear();
  is_corrupt_ = false;
}

void MemoryDisk::set_capacity(uint64_t capacity_bytes, uint64_t reserve_bytes) {
  const std::lock_guard lock(mutex_);
  capacity_bytes_ = capacity_bytes;
  reserve_bytes_ = reserve_bytes;
}

void MemoryDisk::corrupt_store() {
  const std::lock_guard lock(mutex_);
  is_corrupt_ = true;
}

void MemoryDisk::set_failing(bool is_failing) {
  const std::lock_guard lock(mutex_);
  is_failing_ = is_failing;
}

}  // namespace heddle
