#include "runtime/host/machine/memo/segment_cache.h"

#include <algorithm>

#include "runtime/host/support/hash.h"

namespace heddle::runtime {

SegmentCache::Item* SegmentCache::find_item(const SegmentKey& key, VersionedMemory& memory) {
  last_path_hash_ = key.get_hash();
  while (true) {
    const auto found = nodes_.find(last_path_hash_);
    if (found == nodes_.end()) return nullptr;
    const Node& node = found->second;
    if (node.item != nullptr) {
      if (!node.item->entry.matches_inputs(key, memory)) return nullptr;
      node.item->last_use = ++use_count_;
      ++node.item->hit_count;
      return node.item;
    }
    last_path_hash_ = combine_hashes(last_path_hash_, node.selector.read_value(memory));
  }
}

SegmentCache::Item& SegmentCache::add_entry(SegmentEntry entry) {
  Item* item =
      items_.emplace_back(new Item{.entry = std::move(entry), .last_use = ++use_count_}).get();
  uint64_t path_hash = last_path_hash_;
  Node& node = nodes_[path_hash];
  if (Item* sibling = node.item) {
    if (const auto difference = item->entry.find_difference(sibling->entry)) {
      node = {nullptr, difference->selector};
      insert_item(combine_hashes(path_hash, difference->other_value), sibling);
      path_hash = combine_hashes(path_hash, difference->own_value);
    }
  }
  insert_item(path_hash, item);
  return *item;
}

void SegmentCache::insert_item(uint64_t path_hash, Item* item) {
  item->path_hash = path_hash;
  nodes_[path_hash] = {item};
}

void SegmentCache::evict_entries() {
  // An entry that was used again ages more slowly.
  const auto get_age = [&](const std::unique_ptr<Item>& item) {
    return (use_count_ - item->last_use) / (1 + std::bit_width(item->hit_count));
  };
  const auto middle = items_.begin() + std::ssize(items_) / 2;
  std::ranges::nth_element(items_, middle, {}, get_age);
  for (const std::unique_ptr<Item>& item : std::span(middle, items_.end())) {
    const auto node = nodes_.find(item->path_hash);
    if (node != nodes_.end() && node->second.item == item.get()) nodes_.erase(item->path_hash);
  }
  items_.erase(middle, items_.end());
  // Inner nodes outlive their leaves. Start over when they are most of the table.
  if (nodes_.size() > 16 * items_.size() + 250'000) *this = {};
}

void SegmentCache::mark_contents(PageStore& store) const {
  for (const std::unique_ptr<Item>& item : items_) {
    for (const PageContent* content : item->entry.list_contents()) store.mark_content(content);
  }
}

}  // namespace heddle::runtime
