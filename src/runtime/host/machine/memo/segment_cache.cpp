#include "runtime/host/machine/memo/segment_cache.h"

#include <algorithm>
#include <utility>

#include "runtime/host/support/hash.h"

namespace heddle::runtime {

SegmentEntry* SegmentCache::find_entry(const SegmentKey& key, VersionedMemory& memory) {
  const bool is_predicted = last_entry_ != nullptr && last_entry_->links.has_stable_successor;
  SegmentEntry* entry = is_predicted ? last_entry_->links.successor : nullptr;
  if (entry == nullptr || !entry->is_applicable(key, memory)) {
    const SegmentEntry* rejected = std::exchange(entry, find_leaf(key, memory));
    if (entry == nullptr || entry == rejected) return nullptr;
    prefetch_bytes(entry, sizeof *entry);
    entry->prefetch_lists();
    if (!entry->is_applicable(key, memory)) return nullptr;
  }
  ++entry->usage.hit_count;
  record_use(*entry);
  return entry;
}

void SegmentCache::record_use(SegmentEntry& entry) {
  entry.usage.last_use = ++use_count_;
  // A hit mostly waits for memory, so the next two entries are fetched during this step.
  if (const SegmentEntry* successor = entry.links.successor) {
    successor->prefetch_lists();
    if (successor->links.successor != nullptr)
      prefetch_bytes(successor->links.successor, sizeof entry);
  }
  if (SegmentEntry* previous = std::exchange(last_entry_, &entry)) {
    previous->links.has_stable_successor =
        std::exchange(previous->links.successor, &entry) == &entry;
  }
}

SegmentEntry* SegmentCache::find_leaf(const SegmentKey& key, VersionedMemory& memory) {
  last_path_hash_ = key.get_hash();
  while (true) {
    const auto found = nodes_.find(last_path_hash_);
    if (found == nodes_.end()) return nullptr;
    const Node& node = found->second;
    if (node.entry != nullptr) return node.entry;
    last_path_hash_ = combine_hashes(last_path_hash_, node.selector.read_value(memory));
  }
}

SegmentEntry& SegmentCache::add_entry(std::unique_ptr<SegmentEntry> new_entry) {
  SegmentEntry* entry = entries_.emplace_back(std::move(new_entry)).get();
  entry->usage.serial_number = is_cached_.size();
  is_cached_.push_back(true);
  record_use(*entry);
  uint64_t path_hash = last_path_hash_;
  Node& node = nodes_[path_hash];
  if (SegmentEntry* sibling = node.entry) {
    if (const auto difference = entry->inputs.find_difference(sibling->inputs)) {
      node = {nullptr, difference->selector};
      insert_entry(combine_hashes(path_hash, difference->other_value), sibling);
      path_hash = combine_hashes(path_hash, difference->own_value);
    }
  }
  insert_entry(path_hash, entry);
  return *entry;
}

void SegmentCache::insert_entry(uint64_t path_hash, SegmentEntry* entry) {
  entry->usage.path_hash = path_hash;
  nodes_[path_hash] = {entry};
}

void SegmentCache::evict_entries(const EvictionHandler& handle_eviction) {
  // An entry that was used again ages more slowly.
  const auto get_age = [&](const std::unique_ptr<SegmentEntry>& entry) {
    return (use_count_ - entry->usage.last_use) / (1 + std::bit_width(entry->usage.hit_count));
  };
  const auto middle = entries_.begin() + std::ssize(entries_) / 2;
  std::ranges::nth_element(entries_, middle, {}, get_age);
  for (const std::unique_ptr<SegmentEntry>& entry : std::span(middle, entries_.end())) {
    handle_eviction(*entry);
    is_cached_[entry->usage.serial_number] = false;
    const auto node = nodes_.find(entry->usage.path_hash);
    if (node != nodes_.end() && node->second.entry == entry.get())
      nodes_.erase(entry->usage.path_hash);
  }
  entries_.erase(middle, entries_.end());
  last_entry_ = nullptr;
  for (const std::unique_ptr<SegmentEntry>& entry : entries_) {
    entry->links.successor = nullptr;
    entry->links.has_stable_successor = false;
  }
  // Inner nodes outlive their leaves. Start over when they are most of the table.
  if (nodes_.size() > 16 * entries_.size() + 250'000) {
    nodes_ = decltype(nodes_)();
    entries_.clear();
    is_cached_.assign(is_cached_.size(), false);
  }
}

}  // namespace heddle::runtime
