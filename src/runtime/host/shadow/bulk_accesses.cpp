// The encoding is the region and then, for each kind: the pages, those of them that have masks, and
// each page's lines and masks.

#include "runtime/host/shadow/bulk_accesses.h"

namespace heddle::runtime {

RegionAccesses::RegionAccesses(const Encoding& encoding)
    : region_(encoding.words[0]),
      hash_(encoding.hash),
      words_(encoding.words.begin(), encoding.words.end()) {
  // Uninitialized.
  union SetBuffer {
    SetBuffer() {}
    std::array<ByteSet, kKinds.size() * kPagesPerRegion> sets;
  } buffer;
  uint16_t set_count = 0;
  const uint64_t* word = &words_[1];
  for (size_t index = 0; index < kKinds.size(); ++index) {
    const uint64_t* first_word = word;
    pages_[index] = *word++;
    const uint64_t masked_pages = *word++;
    first_set_indexes_[index] = set_count;
    for_each_bit(pages_[index], [&](uint64_t page) {
      const ByteSet bytes{*word, (masked_pages & get_page_bit(page)) != 0 ? word + 1 : nullptr};
      buffer.sets[set_count++] = bytes;
      weight_ += get_filter_weight(bytes);
      word += 1 + bytes.count_masks();
    });
    if (kKinds[index] != AccessKind::kAllocate && kKinds[index] != AccessKind::kFree) continue;
    heap_event_hash_ = chain_hashes(heap_event_hash_,
                                    hash_content(first_word, (word - first_word) * sizeof *word));
  }
  sets_.assign(buffer.sets.begin(), buffer.sets.begin() + set_count);
}

void RegionAccesses::encode_accesses(std::span<const PageAccess> accesses,
                                     std::vector<uint64_t>& words) {
  words.assign(1, runtime::get_region(accesses.front().page));
  auto access = accesses.begin();
  for (AccessKind kind : kKinds) {
    const size_t first_index = words.size();
    words.resize(first_index + 2);
    for (; access != accesses.end() && access->kind == kind; ++access) {
      words[first_index] |= get_page_bit(access->page);
      words.push_back(access->bytes.lines);
      if (access->bytes.masks == nullptr) continue;
      words[first_index + 1] |= get_page_bit(access->page);
      words.insert(words.end(), access->bytes.masks,
                   access->bytes.masks + access->bytes.count_masks());
    }
  }
}

}  // namespace heddle::runtime
