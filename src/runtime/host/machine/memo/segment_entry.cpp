#include "runtime/host/machine/memo/segment_entry.h"

#include <algorithm>
#include <cstring>

namespace heddle::runtime {
namespace {

// With this many lines, a pointer to the interned page replaces the lines' images.
constexpr int kDenseLineCount = 20;

bool has_equal_bytes(const uint8_t* left, const uint8_t* right, uint64_t mask) {
  return (mask & ~Line::load(left).get_equal_bytes(Line::load(right))) == 0;
}

// Copies back the lines that differ. A line that a faulting write has marked may be read-only.
void revert_lines(uint64_t address, const uint8_t* original, uint64_t lines) {
  for_each_bit(lines, [&](uint64_t line) {
    uint8_t* current = to_pointer(address + line * kLineSize);
    if (has_equal_bytes(current, original + line * kLineSize, kAllBits)) return;
    Line::load(original + line * kLineSize).store(current);
  });
}

bool has_page(const auto& lines, const auto& pages, auto is_selected) {
  return std::ranges::any_of(
             lines, [&](const auto& image) { return is_selected(image.address / kPageSize); }) ||
         std::ranges::any_of(pages, [&](const auto& image) { return is_selected(image.page); });
}

}  // namespace

std::optional<SegmentEntry::Difference> SegmentEntry::compare_lines(uint64_t address, LineView own,
                                                                    LineView other) {
  const uint64_t common = own.mask & other.mask;
  if (common == 0 || has_equal_bytes(own.bytes, other.bytes, common)) return std::nullopt;
  const uint64_t different =
      common & ~Line::load(own.bytes).get_equal_bytes(Line::load(other.bytes));
  const uint64_t offset = std::countr_zero(different) / 8 * 8;
  const auto selector = WordSelector::select_bytes(address + offset, common >> offset);
  return {{selector, selector.read_value(own.bytes + offset),
           selector.read_value(other.bytes + offset)}};
}

SegmentEntry::SegmentEntry(const SegmentKey& key, const SegmentResult& result,
                           const AccessCollector& collector, VersionedMemory& memory)
    : key_(key),
      result_(result),
      accesses_(result.accesses.begin(), result.accesses.end()),
      masks_(collector.get_masks().begin(), collector.get_masks().end()) {
  const uint64_t* masks = collector.get_masks().data();
  for (PageAccess& access : accesses_) access.bytes = adopt_bytes(access.bytes, masks);
  result_.accesses = accesses_;
  for (const PageEffect& effect : collector.get_effects()) record_page(effect, collector, memory);
  for (AccessKind kind : {AccessKind::kRead, AccessKind::kWrite}) {
    for (const PageEffect& effect : collector.get_effects()) {
      const ByteSet& bytes = kind == AccessKind::kRead ? effect.input : effect.written;
      if (bytes.lines == 0 || !memory.is_writable(effect.touched.page)) continue;
      append_access(machine_accesses_, {effect.touched.page, kind, adopt_bytes(bytes, masks)});
    }
  }
  result_.machine_accesses = machine_accesses_;
  input_lines_.shrink_to_fit();
  input_pages_.shrink_to_fit();
  output_lines_.shrink_to_fit();
  output_pages_.shrink_to_fit();
}

void SegmentEntry::record_page(const PageEffect& effect, const AccessCollector& collector,
                               VersionedMemory& memory) {
  const uint64_t* masks = collector.get_masks().data();
  const uint64_t page = effect.touched.page;
  const uint64_t address = page * kPageSize;
  const bool is_reverted = result_.request.header.service == Service::kNeedsReplay;
  const ByteSet written = is_reverted ? ByteSet{} : effect.written;
  const bool is_output_dense = std::popcount(written.lines) >= kDenseLineCount;
  // An access that extends into a deferred page has loaded only its first line.
  if (TouchedPage touched = effect.touched; effect.written.lines != 0)
    VersionedMemory::prepare_page(touched, kPageSize);
  const uint8_t* original = memory.begin_page_commit(
      effect.touched, is_output_dense || std::popcount(effect.input.lines) >= kDenseLineCount);
  if (original == nullptr) return;
  if (is_reverted) revert_lines(address, original, effect.written.lines);

  const auto add_lines = [&](std::vector<LineImage>& images, const ByteSet& bytes,
                             const uint8_t* source) {
    for_each_bit(bytes.lines, [&](uint64_t line) {
      images.push_back({address + line * kLineSize, bytes.get_mask(line)});
      Line::load(source + line * kLineSize).store(images.back().bytes);
    });
  };
  const PageContent* original_content = memory.get_content(page);
  if (original_content == nullptr) {
    add_lines(input_lines_, effect.input, original);
  } else if (effect.input.lines != 0) {
    input_pages_.push_back({page, original_content, adopt_bytes(effect.input, masks)});
  }
  const PageContent* content = nullptr;
  if (is_output_dense) {
    content = memory.get_store().intern_copy(to_pointer(address));
    output_pages_.push_back({{page, content, adopt_bytes(written, masks)},
                             written.is_whole_page() ? content : original_content});
  } else {
    add_lines(output_lines_, written, to_pointer(address));
  }
  memory.end_page_commit(effect.touched, written.lines, content);
}

ByteSet SegmentEntry::adopt_bytes(const ByteSet& bytes, const uint64_t* masks) const {
  if (bytes.masks == nullptr) return bytes;
  return {bytes.lines, masks_.data() + (bytes.masks - masks)};
}

bool SegmentEntry::matches_inputs(const SegmentKey& key, VersionedMemory& memory) const {
  if (key != key_) return false;
  for (const LineImage& image : input_lines_) {
    if (!has_equal_bytes(memory.read_bytes(image.address), image.bytes, image.mask)) return false;
  }
  for (const PageImage& image : input_pages_) {
    if (memory.get_content(image.page) == image.content || image.content == nullptr) continue;
    const uint8_t* current = memory.read_bytes(image.page * kPageSize);
    for (uint64_t lines = image.bytes.lines; lines != 0; lines &= lines - 1) {
      const uint64_t line = std::countr_zero(lines);
      const uint64_t offset = line * kLineSize;
      if (!has_equal_bytes(current + offset, image.content->bytes + offset,
                           image.bytes.get_mask(line))) {
        return false;
      }
    }
  }
  return true;
}

void SegmentEntry::apply_outputs(VersionedMemory& memory) const {
  for (const LineImage& image : output_lines_) {
    memory.write_line(image.address, Line::load(image.bytes), image.mask);
  }
  for (const PageOutput& output : output_pages_) {
    if (output.bytes.is_whole_page() ||
        memory.get_content(output.page) == output.original_content) {
      memory.replace_page(output.page, output.content);
      continue;
    }
    for_each_bit(output.bytes.lines, [&](uint64_t line) {
      const uint64_t offset = line * kLineSize;
      memory.write_line(output.page * kPageSize + offset,
                        Line::load(output.content->bytes + offset), output.bytes.get_mask(line));
    });
  }
}

void SegmentEntry::prepare_native_run(VersionedMemory& memory) const {
  const auto log_line = [&](uint64_t address) { memory.write_line(address, Line::fill(0), 0); };
  for (const LineImage& image : input_lines_) memory.load_page(image.address / kPageSize);
  for (const PageImage& image : input_pages_) memory.load_page(image.page);
  for (const LineImage& image : output_lines_) log_line(image.address);
  for (const PageOutput& output : output_pages_) {
    for_each_bit(output.bytes.lines,
                 [&](uint64_t line) { log_line(output.page * kPageSize + line * kLineSize); });
  }
}

SegmentEntry::LineView SegmentEntry::view_line(const PageImage& image, uint64_t line) {
  if ((image.bytes.lines >> line & 1) == 0 || image.content == nullptr) return {};
  return {image.bytes.get_mask(line), image.content->bytes + line * kLineSize};
}

const SegmentEntry::PageImage* SegmentEntry::find_input_page(uint64_t page) const {
  const auto image = std::ranges::lower_bound(input_pages_, page, {}, &PageImage::page);
  return image != input_pages_.end() && image->page == page ? &*image : nullptr;
}

SegmentEntry::LineView SegmentEntry::view_input_line(const PageImage* page,
                                                     uint64_t address) const {
  if (page != nullptr) return view_line(*page, address % kPageSize / kLineSize);
  const auto image = std::ranges::lower_bound(input_lines_, address, {}, &LineImage::address);
  const bool is_found = image != input_lines_.end() && image->address == address;
  return is_found ? LineView{image->mask, image->bytes} : LineView{};
}

uint64_t SegmentEntry::restore_input(const WordSelector& selector, uint64_t value) const {
  const uint64_t offset = selector.address % kLineSize;
  const LineView line =
      view_input_line(find_input_page(selector.address / kPageSize), selector.address - offset);
  if (line.mask == 0) return value;
  const auto input = WordSelector::select_bytes(selector.address, line.mask >> offset);
  return (value & ~input.bit_mask) | (input.read_value(line.bytes + offset) & selector.bit_mask);
}

std::optional<SegmentEntry::Difference> SegmentEntry::find_difference(
    const SegmentEntry& other) const {
  for (const LineImage& image : input_lines_) {
    const LineView other_line =
        other.view_input_line(other.find_input_page(image.address / kPageSize), image.address);
    if (auto difference = compare_lines(image.address, {image.mask, image.bytes}, other_line)) {
      return difference;
    }
  }
  for (const PageImage& image : input_pages_) {
    const PageImage* other_page = other.find_input_page(image.page);
    if (other_page != nullptr && other_page->content == image.content) continue;
    for (uint64_t lines = image.bytes.lines; lines != 0; lines &= lines - 1) {
      const uint64_t line = std::countr_zero(lines);
      const uint64_t address = image.page * kPageSize + line * kLineSize;
      if (auto difference = compare_lines(address, view_line(image, line),
                                          other.view_input_line(other_page, address))) {
        return difference;
      }
    }
  }
  return std::nullopt;
}

bool SegmentEntry::touches_pages(PageRange pages) const {
  const auto is_in_range = [&](uint64_t page) { return pages.contains(page); };
  return has_page(input_lines_, input_pages_, is_in_range) ||
         has_page(output_lines_, output_pages_, is_in_range);
}

bool SegmentEntry::has_writable_inputs(VersionedMemory& memory) const {
  return !has_page(input_lines_, input_pages_,
                   [&](uint64_t page) { return !memory.is_writable(page); });
}

bool SegmentEntry::has_writable_outputs(VersionedMemory& memory) const {
  return !has_page(output_lines_, output_pages_,
                   [&](uint64_t page) { return !memory.is_writable(page); });
}

std::vector<const PageContent*> SegmentEntry::list_contents() const {
  std::vector<const PageContent*> contents;
  contents.reserve(input_pages_.size() + 2 * output_pages_.size());
  for (const PageImage& image : input_pages_) contents.push_back(image.content);
  for (const PageOutput& output : output_pages_) {
    contents.insert(contents.end(), {output.content, output.original_content});
  }
  return contents;
}

}  // namespace heddle::runtime
