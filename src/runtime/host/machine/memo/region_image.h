// The values of some bytes of one region: what a segment read there, or what it wrote.
#pragma once

#include "runtime/host/machine/memo/page_store.h"
#include "runtime/host/shadow/access_set.h"
#include "runtime/host/support/intern_table.h"
#include "runtime/host/support/region_table.h"

namespace heddle::runtime {

// The values of some bytes of one page.
struct PageImage {
  ByteSet bytes;
  // The values are in `content`, or if that is null in `lines`, which has one line per member of
  // bytes.lines.
  const PageContent* content = nullptr;
  const uint8_t* lines = nullptr;
  // Writing the image to a page with this content gives `content`.
  const PageContent* original_content = nullptr;

  const uint8_t* get_line(uint64_t line) const {
    return content != nullptr ? content->bytes + line * kLineSize
                              : lines + count_lower_bits(bytes.lines, line) * kLineSize;
  }
};

class RegionImage {
 public:
  // The pages that VersionedMemory has found to match when the region had `version`.
  struct Match {
    ContentHash version;
    uint64_t pages;
    uint64_t last_writer_count;  // How many images had written its pages last, in the last case.
  };

  // `contents` are the pages that list_content_hashes names.
  RegionImage(const Encoding& encoding, std::span<const PageContent* const> contents);

  static std::vector<ContentHash> list_content_hashes(const Encoding& encoding);
  static void for_each_encoded_page(const Encoding& encoding, auto visit) {
    for_each_page(encoding.words[0], encoding.words[1], visit);
  }

  const ContentHash& get_hash() const { return hash_; }
  std::span<const uint64_t> get_words() const { return words_; }
  std::span<const PageContent* const> get_contents() const { return contents_; }
  uint64_t get_region() const { return region_; }
  uint64_t get_pages() const { return pages_; }
  uint64_t get_line_count() const { return line_count_; }
  // With its share of the pages; see entry_sizes.h.
  uint64_t get_size_bytes() const { return size_bytes_; }
  void set_size_bytes(uint64_t size_bytes) const { size_bytes_ = size_bytes; }
  Match& get_last_match() const { return last_match_; }

  // `page` must be one of the image's pages.
  ByteSet get_bytes(uint64_t page) const {
    const PageHeader& header = get_header(page);
    return {header.lines, header.masks_index != 0 ? &words_[header.masks_index] : nullptr};
  }
  PageImage get_page(uint64_t page) const {
    const PageHeader& header = get_header(page);
    if (header.content_count == 0) {
      return {get_bytes(page), nullptr,
              reinterpret_cast<const uint8_t*>(&words_[header.data_index])};
    }
    return {get_bytes(page), contents_[header.content_index], nullptr,
            contents_[header.content_index + header.content_count - 1]};
  }

  // `other` must be of the same region.
  bool overlaps(const RegionImage& other) const;

 private:
  friend class RegionImageBuilder;

  // The encoding is the region, the set of pages, a PageHeader per page, then masks and data.
  static constexpr uint64_t kFirstHeaderIndex = 2;

  struct [[gnu::may_alias]] PageHeader {
    uint64_t lines;
    uint64_t masks_index : 24;  // 0 if all lines are full.
    uint64_t data_index : 24;   // Of the lines, or of the hashes of the contents.
    uint64_t content_index : 8;
    uint64_t content_count : 8;
  };

  const PageHeader& get_header(uint64_t page) const {
    return reinterpret_cast<const PageHeader*>(
        &words_[kFirstHeaderIndex])[count_lower_bits(pages_, page)];
  }

  uint64_t region_;
  uint64_t pages_;
  mutable Match last_match_{};
  ContentHash hash_;
  uint32_t line_count_ = 0;
  mutable uint32_t size_bytes_ = 0;
  std::vector<uint64_t> words_;
  std::vector<const PageContent*> contents_;
};

using RegionImagePointer = InternTable<RegionImage>::Pointer;

class RegionImageBuilder {
 public:
  // Each member of `pages` must then be added, lowest first.
  void start_image(uint64_t region, uint64_t pages);
  // `source` has the bytes of the whole page.
  void add_lines(const ByteSet& bytes, const uint8_t* source);
  // `original_content` may be null.
  void add_content(const ByteSet& bytes, const PageContent* content,
                   const PageContent* original_content, const PageStore& store);
  RegionImagePointer finish_image(InternTable<RegionImage>& images) const;

 private:
  void add_header(const ByteSet& bytes, uint64_t content_count);

  uint64_t* const words_ =
      reinterpret_cast<uint64_t*>(reserve_host_memory(2 * kPagesPerRegion * kPageSize));
  uint64_t word_count_ = 0;
  RegionImage::PageHeader* next_header_ = nullptr;
  std::vector<const PageContent*> contents_;
};

}  // namespace heddle::runtime
