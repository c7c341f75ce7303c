// Decides whether VersionedMemory has the values of an image, if possible without its bytes.
//
// Apart from directly written lines, the bytes under an image are determined by the sequence of
// logged images that overlap it. So a page that has matched once matches again if the region's
// version is the same, or if only that sequence is the same.

#include "runtime/host/machine/memo/versioned_memory.h"

namespace heddle::runtime {

void VersionedMemory::note_matching_image(const RegionImage& image) {
  const ContentHash& version = regions_[image.get_region()].version;
  image.get_last_match() = {version, image.get_pages() & ~find_directly_written_pages(image)};
}

bool VersionedMemory::compare_image(const RegionImage& image) {
  const Region& region = regions_[image.get_region()];
  const uint64_t versioned_pages = image.get_pages() & ~find_directly_written_pages(image);
  RegionImage::Match& match = image.get_last_match();
  if (match.version != region.version) match = {region.version, 0};

  std::array<ContentHash, 2> keys;
  size_t key_count = 0;
  const auto is_incomplete = [&] { return (versioned_pages & ~match.pages) != 0; };
  const auto add_known_pages = [&](const ContentHash& history) {
    match.pages |= matching_pages_[keys[key_count++] = chain_hashes(history, image.get_hash())];
  };
  if (is_incomplete()) add_known_pages(region.version);
  // A long log costs more than the bytes.
  if (is_incomplete() && region.log != nullptr && region.log->size() <= image.get_line_count()) {
    add_known_pages(hash_overlapping_images(image));
  }

  const uint64_t first_page = image.get_region() * kPagesPerRegion;
  for (uint64_t pages = image.get_pages() & ~(match.pages & versioned_pages); pages != 0;
       pages &= pages - 1) {
    if (!compare_page(image, first_page + std::countr_zero(pages))) return false;
  }
  match.pages |= versioned_pages;
  for (const ContentHash& key : std::span(keys).first(key_count)) {
    matching_pages_[key] = match.pages;
  }
  return true;
}

// Returns the pages on which a line of `image` has a direct write.
uint64_t VersionedMemory::find_directly_written_pages(const RegionImage& image) {
  uint64_t& candidates = regions_[image.get_region()].directly_written_pages;
  uint64_t pages = 0;
  for_each_page(image.get_region(), candidates & image.get_pages(), [&](uint64_t page) {
    const uint64_t lines = pages_[page].directly_written_lines;
    if (lines == 0) {
      candidates &= ~get_page_bit(page);
    } else if ((lines & image.get_bytes(page).lines) != 0) {
      pages |= get_page_bit(page);
    }
  });
  return pages;
}

// Returns the version that the region would have without the images that do not overlap `image`.
ContentHash VersionedMemory::hash_overlapping_images(const RegionImage& image) {
  enum Overlap : uint64_t { kUnknown, kDisjoint, kOverlapping };
  ContentHash version{};
  for (const LoggedImage& logged : *regions_[image.get_region()].log) {
    if ((logged.pages & image.get_pages()) == 0) continue;
    uint64_t& overlap = overlaps_[chain_hashes(image.get_hash(), logged.image->get_hash())];
    if (overlap == kUnknown) overlap = image.overlaps(*logged.image) ? kOverlapping : kDisjoint;
    if (overlap == kOverlapping) version = chain_hashes(version, logged.image->get_hash());
  }
  return version;
}

bool VersionedMemory::compare_page(const RegionImage& image, uint64_t page) {
  const uint8_t* current = read_bytes(page * kPageSize);
  const PageImage expected = image.get_page(page);
  if (expected.content != nullptr && expected.content == pages_[page].content) return true;
  for (uint64_t lines = expected.bytes.lines; lines != 0; lines &= lines - 1) {
    const uint64_t line = std::countr_zero(lines);
    if (!has_equal_bytes(current + line * kLineSize, expected.get_line(line),
                         expected.bytes.get_mask(line))) {
      return false;
    }
  }
  return true;
}

}  // namespace heddle::runtime
