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
  last_parent_hash_ = last_path_hash_ = key.get_hash();
  while (true) {
    const auto found = nodes_.find(last_path_hash_);
    if (found == nodes_.end()) return nullptr;
    const Node& node = found->second;
    if (node.entry != nullptr) return node.entry;
    last_parent_hash_ = last_path_hash_;
    last_path_hash_ = combine_hashes(last_path_hash_, node.selector.read_value(memory));
  }
}

SegmentEntry& SegmentCache::add_entry(std::unique_ptr<SegmentEntry> new_entry) {
  SegmentEntry* entry = entries_.emplace_back(std::move(new_entry)).get();
  entry->usage.serial_number = is_cached_.size();
  is_cached_.push_back(true);
  record_use(*entry);
  Node& node = nodes_[last_path_hash_];
  if (SegmentEntry* sibling = node.entry) {
    if (const auto difference = entry->inputs.find_difference(sibling->inputs)) {
      node = {nullptr, difference->selector, last_parent_hash_};
      insert_entry(last_path_hash_, combine_hashes(last_path_hash_, difference->other_value),
                   sibling);
      insert_entry(last_path_hash_, combine_hashes(last_path_hash_, difference->own_value), entry);
      return *entry;
    }
  }
  insert_entry(last_parent_hash_, last_path_hash_, entry);
  return *entry;
}

void SegmentCache::insert_entry(uint64_t parent_hash, uint64_t path_hash, SegmentEntry* entry) {
  entry->usage.path_hash = path_hash;
  nodes_[path_hash] = {entry, {}, parent_hash};
}

std::vector<bool> SegmentCache::select_evicted_entries() const {
  struct Candidate {
    double weighted_age;
    uint64_t size_bytes;
    size_t index;
  };
  std::vector<Candidate> candidates;
  candidates.reserve(entries_.size());
  uint64_t total_bytes = 0;
  for (const std::unique_ptr<SegmentEntry>& entry : entries_) {
    // An entry ages more slowly if it was used again, or saves much time per byte.
    // journal/eviction-by-cost.md compares the exponents.
    const double bytes_per_tick =
        static_cast<double>(entry->cost.size_bytes) / static_cast<double>(entry->cost.tick_count);
    const double weighted_age = static_cast<double>(use_count_ - entry->usage.last_use) *
                                bytes_per_tick * bytes_per_tick /
                                static_cast<double>(1 + std::bit_width(entry->usage.hit_count));
    total_bytes += entry->cost.size_bytes;
    candidates.push_back({weighted_age, entry->cost.size_bytes, candidates.size()});
  }
  std::ranges::sort(candidates, std::greater(), &Candidate::weighted_age);
  std::vector<bool> is_evicted(entries_.size());
  uint64_t evicted_bytes = 0;
  for (auto candidate = candidates.begin(); 3 * evicted_bytes < total_bytes; ++candidate) {
    is_evicted[candidate->index] = true;
    evicted_bytes += candidate->size_bytes;
  }
  return is_evicted;
}

void SegmentCache::erase_entry(std::unique_ptr<SegmentEntry> entry) {
  is_cached_[entry->usage.serial_number] = false;
  const auto node = nodes_.find(entry->usage.path_hash);
  if (node != nodes_.end() && node->second.entry == entry.get()) {
    nodes_.erase(entry->usage.path_hash);
  }
}

void SegmentCache::prune_nodes() {
  decltype(nodes_) kept_nodes;
  for (const std::unique_ptr<SegmentEntry>& entry : entries_) {
    auto node = nodes_.find(entry->usage.path_hash);
    while (node != nodes_.end() && kept_nodes.insert(*node).second) {
      node = nodes_.find(node->second.parent_hash);
    }
  }
  nodes_ = std::move(kept_nodes);
}

void SegmentCache::evict_entries(const EvictionHandler& handle_eviction) {
  constexpr size_t kPrefetchDistance = 4;
  const std::vector<bool> is_evicted = select_evicted_entries();
  last_entry_ = nullptr;
  kept_tick_count_ = 0;
  // In the order of creation, consecutive entries mostly free adjacent blocks.
  for (size_t index = 0; index < entries_.size(); ++index) {
    if (const size_t next = index + kPrefetchDistance; next < entries_.size() && is_evicted[next]) {
      prefetch_bytes(entries_[next].get(), sizeof(SegmentEntry));
    }
    std::unique_ptr<SegmentEntry>& entry = entries_[index];
    if (is_evicted[index]) {
      handle_eviction(*entry);
      erase_entry(std::move(entry));
    } else {
      entry->links = {};
      kept_tick_count_ += entry->cost.tick_count;
    }
  }
  std::erase(entries_, nullptr);
  // Inner nodes outlive their leaves, so that a segment mostly gets its earlier path hash again.
  if (nodes_.size() > 4 * entries_.size() + min_pruned_node_count_) prune_nodes();
}

}  // namespace heddle::runtime
