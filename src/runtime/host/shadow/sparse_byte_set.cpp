#include "runtime/host/shadow/sparse_byte_set.h"

namespace heddle::runtime {

ByteSet SparseByteSet::get_bytes(uint64_t page, MaskBuffer& buffer) const {
  uint64_t* mask = buffer.data();
  for_each_bit(get_lines(page), [&](uint64_t line) { *mask++ = get_mask(page, line); });
  return {get_lines(page), buffer.data()};
}

bool SparseByteSet::intersects(uint64_t page, const ByteSet& bytes) const {
  uint64_t common = 0;
  for_each_bit(get_lines(page) & bytes.lines,
               [&](uint64_t line) { common |= get_mask(page, line) & bytes.get_mask(line); });
  return common != 0;
}

void SparseByteSet::for_each_line(AddressRange range, auto visit) const {
  range = {std::max(range.begin, kGuestMemory.begin), std::min(range.end, kGuestMemory.end)};
  const AddressRange lines{range.begin / kLineSize, align_up(range.end, kLineSize) / kLineSize};
  // A page has as many lines, and a line as many bytes, as a region has pages.
  for (uint64_t page = range.begin / kPageSize; page * kPageSize < range.end; ++page) {
    if (get_lines(page) == 0) continue;
    runtime::for_each_page(
        page, get_lines(page) & get_pages_in_region(lines, page),
        [&](uint64_t line) { visit(line * kLineSize, get_pages_in_region(range, line)); });
  }
}

bool SparseByteSet::intersects(AddressRange range) const {
  uint64_t common = 0;
  for_each_line(range,
                [&](uint64_t address, uint64_t mask) { common |= get_mask(address) & mask; });
  return common != 0;
}

void SparseByteSet::erase(AddressRange range) {
  for_each_line(range, [&](uint64_t address, uint64_t mask) { erase(address, mask); });
}

void SparseByteSet::insert(uint64_t page, const ByteSet& bytes) {
  if (bytes.lines == 0) return;
  Region& region = regions_[get_region(page)];
  if ((region.used_pages & get_page_bit(page)) == 0) {
    region.used_pages |= get_page_bit(page);
    region.mask_indexes[page % kPagesPerRegion] = used_pages_.size();
    if (used_pages_.size() == masks_.size()) masks_.emplace_back();
    used_pages_.push_back(page);
  }
  uint64_t& lines = region.lines[page % kPagesPerRegion];
  auto& masks = masks_[region.mask_indexes[page % kPagesPerRegion]];
  bytes.for_each_line([&, old_lines = lines](uint64_t line, uint64_t mask) {
    masks[line] = (masks[line] & -(old_lines >> line & 1)) | mask;
  });
  page_count_ += lines == 0 ? 1 : 0;
  lines |= bytes.lines;
  region.pages |= get_page_bit(page);
}

void SparseByteSet::erase(uint64_t page, const ByteSet& bytes) {
  Region& region = regions_[get_region(page)];
  uint64_t& lines = region.lines[page % kPagesPerRegion];
  if ((lines & bytes.lines) == 0) return;
  auto& masks = masks_[region.mask_indexes[page % kPagesPerRegion]];
  for_each_bit(lines & bytes.lines, [&](uint64_t line) {
    lines ^= uint64_t{(masks[line] &= ~bytes.get_mask(line)) == 0} << line;
  });
  if (lines != 0) return;
  region.pages &= ~get_page_bit(page);
  --page_count_;
}

void SparseByteSet::clear() {
  for (uint64_t page : used_pages_) {
    Region& region = regions_[get_region(page)];
    region.pages = region.used_pages = region.lines[page % kPagesPerRegion] = 0;
  }
  used_pages_.clear();
  page_count_ = 0;
}

}  // namespace heddle::runtime
