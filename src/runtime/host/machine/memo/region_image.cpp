#include "runtime/host/machine/memo/region_image.h"

#include "runtime/host/support/line.h"

namespace heddle::runtime {

RegionImage::RegionImage(const Encoding& encoding, std::span<const PageContent* const> contents)
    : region_(encoding.words[0]),
      pages_(encoding.words[1]),
      hash_(encoding.hash),
      words_(encoding.words.begin(), encoding.words.end()),
      contents_(contents.begin(), contents.end()) {
  for_each_page(region_, pages_,
                [&](uint64_t page) { line_count_ += std::popcount(get_header(page).lines); });
}

std::vector<ContentHash> RegionImage::list_content_hashes(const Encoding& encoding) {
  std::vector<ContentHash> hashes;
  const auto* headers = reinterpret_cast<const PageHeader*>(&encoding.words[kFirstHeaderIndex]);
  for (int page_index = 0; page_index < std::popcount(encoding.words[1]); ++page_index) {
    const uint64_t* words = &encoding.words[headers[page_index].data_index];
    for (uint64_t index = 0; index < headers[page_index].content_count; ++index) {
      hashes.push_back({words[2 * index], words[2 * index + 1]});
    }
  }
  return hashes;
}

bool RegionImage::overlaps(const RegionImage& other) const {
  for (uint64_t pages = pages_ & other.pages_; pages != 0; pages &= pages - 1) {
    const uint64_t page = std::countr_zero(pages);
    if (get_bytes(page).intersects(other.get_bytes(page))) return true;
  }
  return false;
}

void RegionImageBuilder::start_image(uint64_t region, uint64_t pages) {
  words_[0] = region;
  words_[1] = pages;
  next_header_ =
      reinterpret_cast<RegionImage::PageHeader*>(&words_[RegionImage::kFirstHeaderIndex]);
  word_count_ = reinterpret_cast<uint64_t*>(next_header_ + std::popcount(pages)) - words_;
  contents_.clear();
}

void RegionImageBuilder::add_header(const ByteSet& bytes, uint64_t content_count) {
  const uint64_t mask_count = bytes.count_masks();
  uint64_t* masks = &words_[word_count_];
  for (uint64_t index = 0; index < mask_count; ++index) masks[index] = bytes.masks[index];
  *next_header_++ = {bytes.lines, mask_count != 0 ? word_count_ : 0, word_count_ + mask_count,
                     contents_.size(), content_count};
  word_count_ += mask_count;
}

void RegionImageBuilder::add_lines(const ByteSet& bytes, const uint8_t* source) {
  add_header(bytes, 0);
  auto* data = reinterpret_cast<uint8_t*>(&words_[word_count_]);
  word_count_ += std::popcount(bytes.lines) * kLineSize / sizeof(uint64_t);
  // The other bytes are cleared so that they do not distinguish equal images.
  for_each_bit(bytes.lines, [&](uint64_t line) {
    Line::fill(0).blend(Line::load(source + line * kLineSize), bytes.get_mask(line)).store(data);
    data += kLineSize;
  });
}

void RegionImageBuilder::add_content(const ByteSet& bytes, const PageContent* content,
                                     const PageContent* original_content, const PageStore& store) {
  add_header(bytes, original_content != nullptr ? 2 : 1);
  for (const PageContent* listed : {content, original_content}) {
    if (listed == nullptr) continue;
    contents_.push_back(listed);
    words_[word_count_++] = store.get_hash(listed).low;
    words_[word_count_++] = store.get_hash(listed).high;
  }
}

RegionImagePointer RegionImageBuilder::finish_image(InternTable<RegionImage>& images) const {
  return images.intern_object(Encoding({words_, word_count_}), contents_);
}

}  // namespace heddle::runtime
