#include "runtime/host/machine/memo/shared_segment_cache.h"

#include <algorithm>
#include <cstring>

namespace heddle::runtime {
namespace {

using enum SharedStore::Table;

// About twice the time stamp counter ticks that exporting and importing an entry take.
constexpr uint64_t kEntryTickCount = 40'000;
constexpr uint64_t kImageTickCount = 200;
constexpr uint64_t kNewPageTickCount = 4'000;

// The value of an inner node has this flag, a bit per selected byte and the word's address.
constexpr uint64_t kInnerNodeFlag = uint64_t{1} << 63;
constexpr int kSelectorAddressBitCount = 48;

uint64_t encode_selector(const WordSelector& selector) {
  return kInnerNodeFlag | selector.address |
         _pext_u64(selector.bit_mask, kLowBitOfEachByte) << kSelectorAddressBitCount;
}

WordSelector decode_selector(uint64_t value) {
  return WordSelector::select_bytes(value % (uint64_t{1} << kSelectorAddressBitCount),
                                    value >> kSelectorAddressBitCount);
}

// An encoding ends with the hash of the rest.
ContentHash hash_encoding(std::string_view encoding) {
  return hash_content(encoding.data(), encoding.size() - sizeof(ContentHash));
}

}  // namespace

std::optional<SegmentEntry> SharedSegmentCache::import_entry(const SegmentKey& key) {
  const Leaf leaf = find_leaf(key, nullptr);
  std::optional<SegmentEntry> entry = read_entry(leaf.location);
  if (!entry || !entry->has_writable_inputs(memory_)) return std::nullopt;
  bool is_available = true;
  for (; is_available; is_available = entry->load_more_inputs(find_page_)) {
    if (!entry->matches_inputs(key, memory_)) return std::nullopt;
    if (entry->has_all_inputs()) break;
  }
  if (!is_available || !entry->load_outputs(find_page_)) {
    store_.set_value(kNodes, leaf.path_hash, 0);
    return std::nullopt;
  }
  if (!entry->has_writable_outputs(memory_)) return std::nullopt;
  return entry;
}

void SharedSegmentCache::export_entry(const SegmentEntry& entry, uint64_t run_tick_count) {
  const uint64_t tick_count = kEntryTickCount + entry.count_images() * kImageTickCount;
  if (tick_count > run_tick_count) return;
  std::vector<const PageContent*> contents = entry.list_contents();
  std::ranges::sort(contents);
  contents.erase(std::unique(contents.begin(), contents.end()), contents.end());
  std::erase_if(contents, [&](const PageContent* content) { return is_exported(content); });
  if (tick_count + contents.size() * kNewPageTickCount > run_tick_count) return;

  for (const PageContent* content : contents) {
    store_.set_value(kPages, memory_.get_store().get_hash(content).low,
                     store_.append_blob({reinterpret_cast<const char*>(content), kPageSize}));
  }
  const Leaf leaf = find_leaf(entry.get_key(), &entry);
  std::optional<SegmentEntry::Difference> difference;
  if (std::optional<SegmentEntry> sibling = read_entry(leaf.location)) {
    do {
      difference = entry.find_difference(*sibling);
      if (!difference && sibling->has_all_inputs()) return;
    } while (!difference && sibling->load_more_inputs(find_page_));
  }

  std::string encoding = entry.encode_entry(memory_.get_store());
  encoding.resize(align_up(encoding.size() + sizeof(ContentHash), SharedStore::kBlobAlignment));
  const ContentHash checksum = hash_encoding(encoding);
  std::memcpy(&encoding[encoding.size() - sizeof checksum], &checksum, sizeof checksum);
  const uint64_t location = store_.append_blob(encoding);
  if (location == 0) return;
  if (!difference) return store_.set_value(kNodes, leaf.path_hash, location);
  store_.set_value(kNodes, combine_hashes(leaf.path_hash, difference->own_value), location);
  store_.set_value(kNodes, combine_hashes(leaf.path_hash, difference->other_value), leaf.location);
  store_.set_value(kNodes, leaf.path_hash, encode_selector(difference->selector));
}

SharedSegmentCache::Leaf SharedSegmentCache::find_leaf(const SegmentKey& key,
                                                       const SegmentEntry* entry) {
  for (uint64_t path_hash = key.get_hash();;) {
    const uint64_t value = store_.get_value(kNodes, path_hash);
    if ((value & kInnerNodeFlag) == 0) return {path_hash, value};
    const WordSelector selector = decode_selector(value);
    uint64_t word =
        memory_.is_writable(selector.address / kPageSize) ? selector.read_value(memory_) : 0;
    if (entry != nullptr) word = entry->restore_input(selector, word);
    path_hash = combine_hashes(path_hash, word);
  }
}

std::optional<SegmentEntry> SharedSegmentCache::read_entry(uint64_t location) {
  encoding_.resize(SharedStore::get_blob_size(location));
  if (encoding_.empty() || !store_.read_blob(location, encoding_.data())) return std::nullopt;
  const ContentHash checksum = hash_encoding(encoding_);
  if (!encoding_.ends_with(
          std::string_view(reinterpret_cast<const char*>(&checksum), sizeof checksum))) {
    return std::nullopt;
  }
  return SegmentEntry::decode_entry(encoding_);
}

const PageContent* SharedSegmentCache::import_page(const ContentHash& hash) {
  PageStore& pages = memory_.get_store();
  if (const PageContent* content = pages.find_content(hash)) return content;
  const uint64_t location = store_.get_value(kPages, hash.low);
  if (SharedStore::get_blob_size(location) != kPageSize) return nullptr;
  PageContent* buffer = pages.allocate_buffer();
  store_.read_blob(location, buffer);
  const PageContent* content = pages.intern_buffer(buffer);
  if (pages.get_hash(content) == hash) return content;
  store_.set_value(kPages, hash.low, 0);
  return nullptr;
}

bool SharedSegmentCache::is_exported(const PageContent* content) const {
  return store_.is_recent(store_.get_value(kPages, memory_.get_store().get_hash(content).low));
}

}  // namespace heddle::runtime
