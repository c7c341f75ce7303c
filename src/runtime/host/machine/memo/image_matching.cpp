// Decides whether VersionedMemory has the values of an image, if possible without its bytes.
//
// Apart from directly written lines, the bytes under an image are determined by the region's log.
// So a page that has matched once matches again if any of these is the same:
// - the whole log;
// - its last images that overlap the image, provided that they cover its bytes on that page;
// - all its images that overlap the image on that page.

#include "runtime/host/machine/memo/versioned_memory.h"

namespace heddle::runtime {
namespace {

constexpr int kMaxSmallImagePageCount = 2;

using WriterBuffer = std::array<const RegionImage*, 8>;

// The seed distinguishes the result from the key of a whole log.
ContentHash hash_last_writers(const RegionImage& image, std::span<const RegionImage*> writers) {
  ContentHash hash = chain_hashes({1, 1}, image.get_hash());
  for (const RegionImage* writer : writers) hash = chain_hashes(hash, writer->get_hash());
  return hash;
}

// Returns how many of `writers` it takes to cover the bytes of `image` on `page`, or 0.
size_t count_covering_writers(const RegionImage& image, uint64_t page,
                              std::span<const RegionImage*> writers) {
  std::array<uint64_t, kLinesPerPage> masks;
  const ByteSet bytes = image.get_bytes(page);
  bytes.for_each_line([&](uint64_t line, uint64_t mask) { masks[line] = mask; });
  uint64_t lines = bytes.lines;
  for (size_t index = 0; index < writers.size(); ++index) {
    if ((writers[index]->get_pages() & get_page_bit(page)) == 0) continue;
    const ByteSet written = writers[index]->get_bytes(page);
    for_each_bit(lines & written.lines, [&](uint64_t line) {
      lines ^= uint64_t{(masks[line] &= ~written.get_mask(line)) == 0} << line;
    });
    if (lines == 0) return index + 1;
  }
  return 0;
}

}  // namespace

void VersionedMemory::record_matching_image(const RegionImage& image) {
  RegionImage::Match& match = image.get_last_match();
  match.version = regions_[image.get_region()].version;
  match.pages = image.get_pages() & ~find_directly_written_pages(image);
}

bool VersionedMemory::compare_image(const RegionImage& image) {
  const Region& region = regions_[image.get_region()];
  // The tables cost more than a few pages that are up to date, as those that the cache has just
  // read.
  const bool is_small_image =
      std::popcount(image.get_pages()) <= kMaxSmallImagePageCount && has_current_page(image);
  const uint64_t versioned_pages =
      is_small_image ? 0 : image.get_pages() & ~find_directly_written_pages(image);
  const auto compare_pages = [&](uint64_t pages) {
    const uint64_t first_page = image.get_region() * kPagesPerRegion;
    while (pages != 0 && compare_page(image, first_page + std::countr_zero(pages)))
      pages &= pages - 1;
    return pages == 0;
  };
  if (!compare_pages(image.get_pages() & ~versioned_pages)) return false;
  if (is_small_image) record_matching_image(image);

  RegionImage::Match& match = image.get_last_match();
  uint64_t unknown_pages = versioned_pages & ~(match.version == region.version ? match.pages : 0);
  if (unknown_pages == 0) return true;
  const ContentHash version_key = chain_hashes(region.version, image.get_hash());
  unknown_pages &= ~matching_pages_[version_key];
  if (unknown_pages != 0 && match.last_writer_count != 0) {
    WriterBuffer buffer;
    const std::span writers =
        list_last_writers(image, std::span(buffer).first(match.last_writer_count));
    unknown_pages &= ~matching_pages_[hash_last_writers(image, writers)];
  }
  // A long log costs more than the bytes.
  const bool is_log_short = region.log != nullptr && region.log->size() <= image.get_line_count();
  const uint64_t filtered_pages = is_log_short ? unknown_pages : 0;
  ContentHash filtered_key{};
  if (filtered_pages != 0) {
    filtered_key = chain_hashes(hash_overlapping_images(image, filtered_pages), image.get_hash());
    unknown_pages &= ~matching_pages_[filtered_key];
  }
  if (!compare_pages(unknown_pages)) return false;

  if (unknown_pages != 0) record_last_writers(image, versioned_pages);
  if (filtered_pages != 0) matching_pages_[filtered_key] |= filtered_pages;
  match.version = region.version;
  match.pages = matching_pages_[version_key] |= versioned_pages;
  return true;
}

bool VersionedMemory::has_current_page(const RegionImage& image) const {
  const Region& region = regions_[image.get_region()];
  bool result = false;
  for_each_bit(image.get_pages(),
               [&](uint64_t page) { result |= region.pages[page].version == region.version; });
  return result;
}

// Returns the pages on which a line of `image` has a direct write.
uint64_t VersionedMemory::find_directly_written_pages(const RegionImage& image) {
  uint64_t& candidates = regions_[image.get_region()].directly_written_pages;
  uint64_t pages = 0;
  for_each_page(image.get_region(), candidates & image.get_pages(), [&](uint64_t page) {
    const uint64_t lines = get_page(page).directly_written_lines;
    if (lines == 0) {
      candidates &= ~get_page_bit(page);
    } else if ((lines & image.get_bytes(page).lines) != 0) {
      pages |= get_page_bit(page);
    }
  });
  return pages;
}

bool VersionedMemory::overlaps_image(const LoggedImage& logged, const RegionImage& image) {
  enum Overlap : uint64_t { kUnknown, kDisjoint, kOverlapping };
  if ((logged.pages & image.get_pages()) == 0) return false;
  uint64_t& overlap = overlaps_[chain_hashes(image.get_hash(), logged.image->get_hash())];
  if (overlap == kUnknown) overlap = image.overlaps(*logged.image) ? kOverlapping : kDisjoint;
  return overlap == kOverlapping;
}

// Returns the version of a part of the log that has all images that overlap `image` on `pages`.
ContentHash VersionedMemory::hash_overlapping_images(const RegionImage& image, uint64_t pages) {
  ContentHash version{};
  for (const LoggedImage& logged : *regions_[image.get_region()].log) {
    if ((logged.pages & pages) == 0 || !overlaps_image(logged, image)) continue;
    version = chain_hashes(version, logged.image->get_hash());
  }
  return version;
}

// Returns some of the log's last images that overlap `image`, the last first and with no gap.
std::span<const RegionImage*> VersionedMemory::list_last_writers(
    const RegionImage& image, std::span<const RegionImage*> buffer) {
  const std::vector<LoggedImage>* log = regions_[image.get_region()].log;
  if (log == nullptr) return {};
  size_t count = 0;
  const auto end = log->rbegin() + std::min(log->size(), 8 * image.get_line_count());
  for (auto logged = log->rbegin(); logged != end && count < buffer.size(); ++logged) {
    if (overlaps_image(*logged, image)) buffer[count++] = logged->image;
  }
  return buffer.first(count);
}

// `pages` of `image` match, and have no direct write.
void VersionedMemory::record_last_writers(const RegionImage& image, uint64_t pages) {
  WriterBuffer buffer;
  const std::span writers = list_last_writers(image, buffer);
  size_t writer_count = 0;
  uint64_t covered_pages = 0;
  for_each_page(image.get_region(), writers.empty() ? 0 : pages, [&](uint64_t page) {
    const size_t count = count_covering_writers(image, page, writers);
    writer_count = std::max(writer_count, count);
    if (count != 0) covered_pages |= get_page_bit(page);
  });
  image.get_last_match().last_writer_count = writer_count;
  if (writer_count == 0) return;
  matching_pages_[hash_last_writers(image, writers.first(writer_count))] |= covered_pages;
}

bool VersionedMemory::compare_page(const RegionImage& image, uint64_t page) {
  const uint8_t* current = read_bytes(page * kPageSize);
  const PageImage expected = image.get_page(page);
  if (expected.content != nullptr && expected.content == get_page(page).content) return true;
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
