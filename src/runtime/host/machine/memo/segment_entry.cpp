#include "runtime/host/machine/memo/segment_entry.h"

#include <algorithm>

namespace heddle::runtime {
namespace {

using Difference = MemoryImage::Difference;

// Some bytes of one line.
struct LineView {
  uint64_t mask = 0;
  const uint8_t* bytes = nullptr;
};

const RegionImage* find_region(const MemoryImage& image, uint64_t region) {
  const auto found = std::ranges::lower_bound(image.regions, region, {}, &RegionImage::get_region);
  return found != image.regions.end() && (*found)->get_region() == region ? found->get() : nullptr;
}

LineView view_line(const PageImage& image, uint64_t line) {
  if ((image.bytes.lines >> line & 1) == 0) return {};
  return {image.bytes.get_mask(line), image.get_line(line)};
}

LineView view_line(const MemoryImage& image, uint64_t address) {
  const uint64_t page = address / kPageSize;
  if (const RegionImage* region = find_region(image, get_region(page))) {
    if ((region->get_pages() & get_page_bit(page)) == 0) return {};
    return view_line(region->get_page(page), address % kPageSize / kLineSize);
  }
  const auto line = std::ranges::lower_bound(image.lines, address, {}, &LineImage::address);
  const bool is_found = line != image.lines.end() && line->address == address;
  return is_found ? LineView{line->mask, line->bytes} : LineView{};
}

std::optional<Difference> compare_lines(uint64_t address, LineView own, LineView other) {
  const uint64_t common = own.mask & other.mask;
  if (common == 0 || has_equal_bytes(own.bytes, other.bytes, common)) return std::nullopt;
  const uint64_t different =
      common & ~Line::load(own.bytes).get_equal_bytes(Line::load(other.bytes));
  const uint64_t offset = std::countr_zero(different) / 8 * 8;
  const auto selector = WordSelector::select_bytes(address + offset, common >> offset);
  return {{selector, selector.read_value(own.bytes + offset),
           selector.read_value(other.bytes + offset)}};
}

std::optional<Difference> compare_regions(const RegionImage& own, const RegionImage& other) {
  for (uint64_t pages = own.get_pages() & other.get_pages(); pages != 0; pages &= pages - 1) {
    const uint64_t page = own.get_region() * kPagesPerRegion + std::countr_zero(pages);
    const PageImage own_page = own.get_page(page);
    const PageImage other_page = other.get_page(page);
    if (own_page.content != nullptr && own_page.content == other_page.content) continue;
    for (uint64_t lines = own_page.bytes.lines; lines != 0; lines &= lines - 1) {
      const uint64_t line = std::countr_zero(lines);
      if (auto difference = compare_lines(page * kPageSize + line * kLineSize,
                                          view_line(own_page, line), view_line(other_page, line))) {
        return difference;
      }
    }
  }
  return std::nullopt;
}

void prefetch_list(const auto& list) {
  constexpr size_t kMaxPrefetchedBytes = 1024;
  prefetch_bytes(list.data(), std::min(std::span(list).size_bytes(), kMaxPrefetchedBytes));
}

// Calls visit(FootprintPart), with one part for each page with lines and for each image.
void for_each_footprint_part(const MemoryImage& inputs, const MemoryImage& outputs, auto visit) {
  auto input = inputs.lines.begin();
  auto output = outputs.lines.begin();
  while (input != inputs.lines.end() || output != outputs.lines.end()) {
    const uint64_t page = std::min(input != inputs.lines.end() ? input->address : UINT64_MAX,
                                   output != outputs.lines.end() ? output->address : UINT64_MAX) /
                          kPageSize;
    uint64_t lines = 0;
    const auto take_lines = [&](auto& line, auto end) {
      for (; line != end && line->address / kPageSize == page; ++line) {
        lines |= uint64_t{1} << line->address / kLineSize % kLinesPerPage;
      }
    };
    take_lines(input, inputs.lines.end());
    take_lines(output, outputs.lines.end());
    visit(FootprintPart{page, 0, lines});
  }
  for (const MemoryImage* image : {&inputs, &outputs}) {
    for (const RegionImagePointer& region : image->regions) {
      visit(FootprintPart{region->get_region(), 1, region->get_pages()});
    }
  }
}

}  // namespace

bool MemoryImage::is_in_memory(VersionedMemory& memory) const {
  for (const LineImage& line : lines) {
    if (!has_equal_bytes(memory.read_bytes(line.address), line.bytes, line.mask)) return false;
  }
  for (const RegionImagePointer& region : regions) {
    if (!memory.matches_image(*region)) return false;
  }
  return true;
}

void MemoryImage::write_to_memory(VersionedMemory& memory) const {
  for (const LineImage& line : lines) {
    memory.write_line(line.address, Line::load(line.bytes), line.mask);
  }
  for (const RegionImagePointer& region : regions) memory.write_image(*region);
}

std::optional<Difference> MemoryImage::find_difference(const MemoryImage& other) const {
  for (const MemoryImage* image : {this, &other}) {
    for (const auto& [address, mask, bytes] : image->lines) {
      if (auto difference =
              compare_lines(address, view_line(*this, address), view_line(other, address))) {
        return difference;
      }
    }
  }
  for (const RegionImagePointer& region : regions) {
    const RegionImage* other_region = find_region(other, region->get_region());
    if (other_region == nullptr || other_region == region.get()) continue;
    if (auto difference = compare_regions(*region, *other_region)) return difference;
  }
  return std::nullopt;
}

uint64_t MemoryImage::overwrite_word(const WordSelector& selector, uint64_t value) const {
  const uint64_t offset = selector.address % kLineSize;
  const LineView line = view_line(*this, selector.address - offset);
  if (line.mask == 0) return value;
  const auto own = WordSelector::select_bytes(selector.address, line.mask >> offset);
  return (value & ~own.bit_mask) | (own.read_value(line.bytes + offset) & selector.bit_mask);
}

bool MemoryImage::has_forbidden_page(const PageProtections& protections, bool is_write,
                                     PageRange exempt_pages) const {
  const PageRange extent{protections.get_entries().front().range.begin,
                         protections.get_entries().back().range.end};
  for (auto line =
           std::ranges::lower_bound(lines, extent.begin * kPageSize, {}, &LineImage::address);
       line != lines.end() && line->address < extent.end * kPageSize; ++line) {
    const uint64_t page = line->address / kPageSize;
    if (!exempt_pages.contains(page) && !permits_access(protections.get_value(page), is_write)) {
      return true;
    }
  }
  return std::ranges::any_of(regions, [&](const RegionImagePointer& image) {
    const uint64_t region = image->get_region();
    uint64_t forbidden_pages = 0;
    for (const auto& [pages, protection] :
         protections.find_entries({region * kPagesPerRegion, (region + 1) * kPagesPerRegion})) {
      if (!permits_access(protection, is_write))
        forbidden_pages |= get_pages_in_region(pages, region);
    }
    return (image->get_pages() & forbidden_pages & ~get_pages_in_region(exempt_pages, region)) != 0;
  });
}

void MemoryImage::prefetch_lists() const {
  prefetch_list(lines);
  prefetch_list(regions);
}

void SegmentEntry::prefetch_lists() const {
  inputs.prefetch_lists();
  outputs.prefetch_lists();
  prefetch_list(individual_accesses);
  prefetch_list(masks);
  prefetch_list(accesses.bulk.regions);
}

void SegmentEntry::prefetch_parts() const {
  const auto prefetch_headers = [](const auto& parts) {
    for (const auto& part : parts) prefetch_bytes(part.get(), 2 * kLineSize);
  };
  prefetch_headers(inputs.regions);
  prefetch_headers(outputs.regions);
  prefetch_headers(accesses.bulk.regions);
}

void SegmentEntry::finish_entry() {
  const uint64_t* next_mask = masks.data();
  for (PageAccess& access : individual_accesses) {
    if (access.bytes.masks != nullptr) access.bytes.masks = next_mask;
    next_mask += access.bytes.count_masks();
  }
  result.accesses = accesses.individual = individual_accesses;
  result.memoized_accesses = &accesses;
  result.arrival = {};
  accesses.summarize_accesses(key.thread);
  size_t part_count = 0;
  for_each_footprint_part(inputs, outputs, [&](FootprintPart /*part*/) { ++part_count; });
  footprint.reserve(part_count);
  for_each_footprint_part(inputs, outputs, [&](FootprintPart part) { footprint.push_back(part); });
}

}  // namespace heddle::runtime
