#include "runtime/host/machine/memo/shared_segment_cache.h"

#include <algorithm>
#include <cstring>

#include "runtime_api/wire.h"

namespace heddle::runtime {
namespace {

using enum SharedStore::Table;

// About twice the time stamp counter ticks that exporting and importing an entry take.
constexpr uint64_t kEntryTickCount = 40'000;
constexpr uint64_t kPartTickCount = 2'000;
constexpr uint64_t kBytesPerTick = 2;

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

void visit_entry_fields(auto& visit, SegmentEntry& entry, auto& hashes) {
  visit(entry.key, entry.result, entry.inputs.lines, entry.outputs.lines, entry.individual_accesses,
        entry.masks, hashes.inputs, hashes.outputs, hashes.access_sets);
}

std::vector<ContentHash> list_hashes(const auto& parts) {
  std::vector<ContentHash> hashes;
  for (const auto& part : parts) hashes.push_back(part->get_hash());
  return hashes;
}

bool are_lines_writable(const MemoryImage& image, VersionedMemory& memory) {
  return std::ranges::all_of(image.lines, [&](const LineImage& line) {
    return memory.is_writable(line.address / kPageSize);
  });
}

}  // namespace

std::unique_ptr<SegmentEntry> SharedSegmentCache::import_entry(const SegmentKey& key) {
  const Leaf leaf = find_leaf(key, nullptr);
  PartHashes hashes;
  std::unique_ptr<SegmentEntry> entry = read_entry(leaf.location, hashes);
  if (entry == nullptr || !are_lines_writable(entry->inputs, memory_) ||
      !entry->is_applicable(key, memory_) || !are_lines_writable(entry->outputs, memory_)) {
    return nullptr;
  }
  const auto remove_leaf = [&] {
    store_.set_value(kNodes, leaf.path_hash, 0);
    return nullptr;
  };
  for (const ContentHash& hash : hashes.inputs) {
    if (entry->inputs.regions.emplace_back(import_image(hash)) == nullptr) return remove_leaf();
    if (!memory_.matches_image(*entry->inputs.regions.back())) return nullptr;
  }
  for (const ContentHash& hash : hashes.outputs) {
    if (entry->outputs.regions.emplace_back(import_image(hash)) == nullptr) return remove_leaf();
  }
  for (const ContentHash& hash : hashes.access_sets) {
    auto access_set = import_access_set(hash);
    if (access_set == nullptr) return remove_leaf();
    entry->accesses.bulk.add_region(std::move(access_set));
  }
  entry->finish_entry();
  return entry;
}

void SharedSegmentCache::export_entry(const SegmentEntry& entry, uint64_t run_tick_count) {
  if (kEntryTickCount > run_tick_count) return;
  const std::vector<Blob> parts = list_missing_parts(entry);
  uint64_t tick_count = kEntryTickCount;
  for (const Blob& part : parts) tick_count += kPartTickCount + part.bytes.size() / kBytesPerTick;
  if (tick_count > run_tick_count) return;
  for (const Blob& part : parts) store_.set_value(kParts, part.key, store_.append_blob(part.bytes));

  const Leaf leaf = find_leaf(entry.key, &entry);
  std::optional<MemoryImage::Difference> difference;
  PartHashes hashes;
  if (const std::unique_ptr<SegmentEntry> sibling = read_entry(leaf.location, hashes)) {
    for (size_t index = 0; !(difference = entry.inputs.find_difference(sibling->inputs)); ++index) {
      if (index == hashes.inputs.size()) return;  // A peer has exported the same entry.
      sibling->inputs = {.regions = {import_image(hashes.inputs[index])}};
      if (sibling->inputs.regions.front() == nullptr) break;
    }
  }

  hashes = {list_hashes(entry.inputs.regions), list_hashes(entry.outputs.regions),
            list_hashes(entry.accesses.bulk.regions)};
  runtime_api::Encoder encoder;
  visit_entry_fields(encoder, const_cast<SegmentEntry&>(entry), hashes);
  const ContentHash checksum = hash_content(encoder.bytes.data(), encoder.bytes.size());
  encoder.transfer_bytes(&checksum, sizeof checksum);
  const uint64_t location = store_.append_blob(encoder.bytes);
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
    if (entry != nullptr) word = entry->inputs.overwrite_word(selector, word);
    path_hash = combine_hashes(path_hash, word);
  }
}

// The blob of an entry ends with the hash of the rest.
std::unique_ptr<SegmentEntry> SharedSegmentCache::read_entry(uint64_t location,
                                                             PartHashes& hashes) {
  std::string blob(SharedStore::get_blob_size(location), '\0');
  if (blob.size() < sizeof(ContentHash) || !store_.read_blob(location, blob.data())) return nullptr;
  const ContentHash checksum = hash_content(blob.data(), blob.size() - sizeof(ContentHash));
  if (std::memcmp(&blob[blob.size() - sizeof checksum], &checksum, sizeof checksum) != 0) {
    return nullptr;
  }
  auto entry = std::make_unique<SegmentEntry>();
  runtime_api::Decoder decoder;
  decoder.bytes = blob;
  visit_entry_fields(decoder, *entry, hashes);
  return entry;
}

std::vector<SharedSegmentCache::Blob> SharedSegmentCache::list_missing_parts(
    const SegmentEntry& entry) const {
  std::vector<Blob> parts;
  const auto add_blob = [&](const ContentHash& hash, const void* bytes, size_t size) {
    if (store_.is_recent(store_.get_value(kParts, hash.low))) return;
    parts.push_back({hash.low, {static_cast<const char*>(bytes), size}});
  };
  const auto add_part = [&](const auto& part) {
    add_blob(part->get_hash(), part->get_words().data(), part->get_words().size_bytes());
  };
  for (const MemoryImage* memory_image : {&entry.inputs, &entry.outputs}) {
    for (const RegionImagePointer& image : memory_image->regions) {
      add_part(image);
      for (const PageContent* content : image->get_contents()) {
        add_blob(memory_.get_store().get_hash(content), content, kPageSize);
      }
    }
  }
  std::ranges::for_each(entry.accesses.bulk.regions, add_part);
  std::ranges::sort(parts, {}, &Blob::key);
  const auto is_same = [](const Blob& left, const Blob& right) { return left.key == right.key; };
  parts.erase(std::unique(parts.begin(), parts.end(), is_same), parts.end());
  return parts;
}

const PageContent* SharedSegmentCache::import_page(const ContentHash& hash) {
  PageStore& pages = memory_.get_store();
  if (const PageContent* content = pages.find_content(hash)) return content;
  const uint64_t location = store_.get_value(kParts, hash.low);
  if (SharedStore::get_blob_size(location) != kPageSize) return nullptr;
  PageContent* buffer = pages.allocate_buffer();
  store_.read_blob(location, buffer);
  const PageContent* content = pages.intern_buffer(buffer);
  if (pages.get_hash(content) == hash) return content;
  store_.set_value(kParts, hash.low, 0);
  return nullptr;
}

RegionImagePointer SharedSegmentCache::import_image(const ContentHash& hash) {
  if (RegionImagePointer image = parts_.images.find_object(hash)) return image;
  const std::optional<Encoding> encoding = read_encoding(hash);
  if (!encoding) return nullptr;
  bool is_writable = true;
  RegionImage::for_each_encoded_page(
      *encoding, [&](uint64_t page) { is_writable &= memory_.is_writable(page); });
  if (!is_writable) return nullptr;
  std::vector<const PageContent*> contents;
  for (const ContentHash& content_hash : RegionImage::list_content_hashes(*encoding)) {
    if (contents.emplace_back(import_page(content_hash)) == nullptr) return nullptr;
  }
  return parts_.images.intern_object(*encoding, contents);
}

InternTable<RegionAccesses>::Pointer SharedSegmentCache::import_access_set(
    const ContentHash& hash) {
  if (auto access_set = parts_.access_sets.find_object(hash)) return access_set;
  const std::optional<Encoding> encoding = read_encoding(hash);
  return encoding ? parts_.access_sets.intern_object(*encoding) : nullptr;
}

std::optional<Encoding> SharedSegmentCache::read_encoding(const ContentHash& hash) {
  const uint64_t location = store_.get_value(kParts, hash.low);
  const uint64_t word_count = SharedStore::get_blob_size(location) / sizeof(uint64_t);
  words_.resize(std::max(words_.size(), word_count + 1));
  if (store_.read_blob(location, words_.data())) {
    if (const Encoding encoding({words_.data(), word_count}); encoding.hash == hash)
      return encoding;
  }
  if (location != 0) store_.set_value(kParts, hash.low, 0);
  return std::nullopt;
}

}  // namespace heddle::runtime
