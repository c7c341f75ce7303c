// Brings a page of VersionedMemory up to date. Compiled with -mgeneral-regs-only and without calls
// of memcpy: it runs between two instructions of the guest. The entry points are flattened, since
// the linker could replace an inline function by a copy that uses vector registers.

#include "runtime/host/machine/memo/versioned_memory.h"

namespace heddle::runtime {
namespace {

constexpr uint64_t kWordsPerLine = kLineSize / sizeof(uint64_t);
// With more changed lines, copying the interned page again is cheaper than saving them.
constexpr int kMaxRecordLineCount = 20;

using AliasedWord [[gnu::may_alias]] = uint64_t;

void copy_line(uint8_t* destination, const uint8_t* source) {
#pragma GCC unroll 8
  for (uint64_t index = 0; index < kWordsPerLine; ++index) {
    reinterpret_cast<AliasedWord*>(destination)[index] =
        reinterpret_cast<const AliasedWord*>(source)[index];
  }
}

void copy_bytes(uint8_t* destination, const uint8_t* source, uint64_t mask) {
  if (mask == kAllBits) return copy_line(destination, source);
#pragma GCC unroll 8
  for (uint64_t index = 0; index < kWordsPerLine; ++index) {
    AliasedWord& word = reinterpret_cast<AliasedWord*>(destination)[index];
    word ^= (word ^ reinterpret_cast<const AliasedWord*>(source)[index]) &
            expand_byte_mask(mask >> 8 * index);
  }
}

// A walk of a container would wait for one line at a time, and these loads overlap. Prefetch
// instructions do not work: the processor drops most of so many.
void load_lines(const uint8_t* page) {
#pragma GCC unroll 64
  for (uint64_t offset = 0; offset < kPageSize; offset += kLineSize) {
    static_cast<void>(*static_cast<const volatile uint8_t*>(page + offset));
  }
}

// Whether this is the segment's first touch of a heap page whose previous segment used many lines.
bool is_new_dense_page(uint64_t page) {
  constexpr uint8_t kMinLineCount = 16;
  return get_page_flag(page) == kUntouchedPage && kHeaps.get_range().contains(page * kPageSize) &&
         page_tracker->statuses[page].previous_line_count >= kMinLineCount;
}

uint64_t get_capacity_log(uint64_t lines) {
  return std::bit_width(std::max<uint64_t>(std::popcount(lines), 1) - 1);
}

}  // namespace

[[gnu::flatten]] void VersionedMemory::prepare_page(TouchedPage& touched, bool is_write) {
  const bool is_dense = is_new_dense_page(touched.page);
  if (is_dense) load_lines(get_shadow(touched.page * kPageSize));
  Page& page = instance_->get_current_page(touched.page);
  if (page.state == State::kDeferred) return instance_->copy_content(touched.page);
  if (is_dense) load_lines(to_pointer(touched.page * kPageSize));
  if (touched.saved_bytes != nullptr ||
      (page.state != State::kUnseen && (page.state != State::kModified || !is_write))) {
    return;
  }
  touched.saved_bytes = instance_->store_.allocate_buffer();
  if (!heddle_copy_or_fail(touched.saved_bytes, to_pointer(touched.page * kPageSize), kPageSize)) {
    page.state = State::kUnmapped;
  }
}

void VersionedMemory::copy_content(uint64_t page) {
  heddle_copy_or_fail(to_pointer(page * kPageSize), get_page(page).content, kPageSize);
  get_page(page).state = State::kLoaded;
}

[[gnu::flatten]] void VersionedMemory::update_page(uint64_t page_number) {
  Page& page = get_page(page_number);
  const Region& region = regions_[get_region(page_number)];
  const std::span<const LoggedImage> log = *region.log;
  size_t index = page.log_size;
  prefetch_line(page.last_copy);
  if (index != 0 && (index > log.size() || log[index - 1].version != page.version)) {
    index = undo_outdated_copies(page_number, log);
  }
  for (const LoggedImage& logged : log.subspan(index)) {
    if ((logged.pages & get_page_bit(page_number)) != 0) copy_image(page_number, logged);
  }
  page.version = region.version;
  page.log_size = log.size();
}

// Keeps the copies that are the first images of the page in `log`. Returns the index of the next.
size_t VersionedMemory::undo_outdated_copies(uint64_t page_number,
                                             std::span<const LoggedImage> log) {
  const Page& page = get_page(page_number);
  const auto has_page = [&](size_t index) {
    return (log[index].pages & get_page_bit(page_number)) != 0;
  };
  uint32_t count = 0;
  size_t next_index = 0;
  while (next_index < log.size() && count < page.copy_count) count += has_page(next_index++);
  undo_copies(page_number, count);

  uint32_t kept_count = count;
  size_t index = next_index;
  for (CopyRecord* record = page.last_copy; record != nullptr; record = record->previous) {
    for (--count, --index; !has_page(index);) --index;
    if (record->version == log[index].version) break;
    record->version = log[index].version;
    if (record->image == log[index].image) continue;
    kept_count = count;
    next_index = index;
  }
  undo_copies(page_number, kept_count);
  return next_index;
}

void VersionedMemory::undo_copies(uint64_t page_number, uint32_t kept_count) {
  for (Page& page = get_page(page_number); page.copy_count > kept_count; --page.copy_count) {
    CopyRecord* record = page.last_copy;
    prefetch_line(record->previous);
    if (record->saved_lines == 0) {
      page.defer_content(record->old_content);
    } else {
      if (page.state == State::kDeferred && record->saved_lines != kAllBits) {
        copy_content(page_number);
      }
      const auto* saved = reinterpret_cast<const uint8_t*>(record + 1);
      for_each_bit(record->saved_lines, [&](uint64_t line) {
        copy_line(to_pointer(page_number * kPageSize + line * kLineSize), saved);
        saved += kLineSize;
      });
      page.set_resident_content(record->old_content);
    }
    // No log has this version or size.
    page.version = {kAllBits, kAllBits};
    page.log_size = UINT32_MAX;
    page.last_copy = record->previous;
    CopyRecord*& free_record = free_copy_records_[get_capacity_log(record->saved_lines)];
    record->previous = free_record;
    free_record = record;
  }
}

void VersionedMemory::copy_image(uint64_t page_number, const LoggedImage& logged) {
  Page& page = get_page(page_number);
  uint8_t* bytes = to_pointer(page_number * kPageSize);
  const PageImage image = logged.image->get_page(page_number);
  if (image.content != nullptr &&
      (image.bytes.is_whole_page() || image.original_content == page.content)) {
    push_copy_record(page, logged, kAllBits, bytes);
    return page.defer_content(image.content);
  }
  for_each_bit(image.bytes.lines, [&](uint64_t line) { prefetch_line(image.get_line(line)); });
  if (page.state == State::kDeferred) copy_content(page_number);
  push_copy_record(page, logged, image.bytes.lines, bytes);
  for_each_bit(image.bytes.lines, [&](uint64_t line) {
    copy_bytes(bytes + line * kLineSize, image.get_line(line), image.bytes.get_mask(line));
  });
  page.set_resident_content(nullptr);
}

void VersionedMemory::push_copy_record(Page& page, const LoggedImage& logged,
                                       uint64_t changed_lines, const uint8_t* old_bytes) {
  const bool needs_lines =
      page.content == nullptr || std::popcount(changed_lines) <= kMaxRecordLineCount;
  const uint64_t saved_lines = needs_lines ? changed_lines : 0;
  const uint64_t capacity_log = get_capacity_log(saved_lines);
  CopyRecord* record = free_copy_records_[capacity_log];
  if (record != nullptr) {
    free_copy_records_[capacity_log] = record->previous;
    // Its link is the only load that the next copy of this size would wait for.
    prefetch_line(record->previous);
  } else {
    record = to_pointer<CopyRecord>(copy_records_.end);
    copy_records_.end += sizeof(CopyRecord) + (kLineSize << capacity_log);
  }
  *record = {page.last_copy, logged.image, logged.version, page.content, saved_lines};
  page.last_copy = record;
  ++page.copy_count;
  page.saved_lines = 0;
  auto* saved = reinterpret_cast<uint8_t*>(record + 1);
  for_each_bit(saved_lines, [&](uint64_t line) {
    copy_line(saved, old_bytes + line * kLineSize);
    saved += kLineSize;
  });
}

}  // namespace heddle::runtime
