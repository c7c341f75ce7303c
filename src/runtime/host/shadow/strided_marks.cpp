#include "runtime/host/shadow/strided_marks.h"

#include <algorithm>
#include <utility>

#include "runtime/host/shadow/access_set.h"

namespace heddle::runtime {
namespace {

// Returns the mask of the bytes of the line at `address` that are in `range`.
uint64_t get_line_mask(uint64_t address, AddressRange range) {
  const uint64_t begin = std::max(range.begin, address);
  const uint64_t end = std::min(range.end, address + kLineSize);
  return begin < end ? kAllBits >> (kLineSize - (end - begin)) << (begin - address) : 0;
}

}  // namespace

StridedMarker* strided_marker = nullptr;

void StridedMarker::start_loop(const StridedAccesses& loop, std::span<const uint64_t> addresses) {
  loop_ = &loop;
  std::ranges::copy(addresses, addresses_.begin());
  last_pages_ = {};
  prepared_count_ = 0;
  touched_bytes_.clear();
}

AddressRange StridedMarker::get_range(const StridedAccesses::Access& access,
                                      uint64_t first_iteration, uint64_t iteration_count) const {
  const int64_t stride = loop_->pointers[access.pointer_index].stride;
  const uint64_t first =
      addresses_[access.pointer_index] + access.offset + first_iteration * stride;
  const uint64_t last = first + (iteration_count - 1) * stride;
  return stride > 0 ? AddressRange{first, last + access.size}
                    : AddressRange{last, first + access.size};
}

// Of the iterations after the prepared ones.
AddressRange StridedMarker::get_pointer_range(uint32_t index, uint64_t iteration_count) const {
  const StridedAccesses::Pointer& pointer = loop_->pointers[index];
  const auto size = static_cast<uint32_t>(pointer.end_offset - pointer.begin_offset);
  return get_range({index, pointer.begin_offset, size}, prepared_count_, iteration_count);
}

uint64_t StridedMarker::prepare_iterations(uint64_t max_count, AddressRange excluded) {
  constexpr AddressRange kMarkable{kGuestMemory.begin + kPageSize,
                                   kGuestMemory.end - 3 * kPageSize};
  if (max_count == 0) return 0;
  // The loop may end at any time, so only the pages of the next iteration are touched.
  uint64_t count = max_count;
  for (uint32_t index = 0; index < loop_->pointers.size(); ++index) {
    const int32_t stride = loop_->pointers[index].stride;
    const AddressRange next = get_pointer_range(index, 1);
    if (!kMarkable.contains(next.begin)) return 0;
    const uint64_t remaining_bytes = (stride > 0 ? -next.end : next.begin) % kPageSize;
    count =
        std::min<uint64_t>(count, 1 + static_cast<uint32_t>(remaining_bytes) / std::abs(stride));
  }
  for (uint32_t index = 0; index < loop_->pointers.size(); ++index) {
    const AddressRange range = get_pointer_range(index, count);
    if ((loop_->pointers[index].marks & kCheckedAccess) != 0 && range.begin < excluded.end &&
        excluded.begin < range.end) {
      return 0;
    }
    prepare_pages(index, range);
  }
  prepared_count_ += count;
  return count;
}

void StridedMarker::prepare_pages(uint32_t index, AddressRange range) {
  const StridedAccesses::Pointer& pointer = loop_->pointers[index];
  const uint64_t first_page = range.begin / kPageSize;
  const uint64_t last_page = (range.end - 1) / kPageSize;
  const uint64_t known_page =
      std::exchange(last_pages_[index], pointer.stride > 0 ? last_page : first_page);
  for (uint64_t page = first_page; page <= last_page; ++page) {
    if (known_page != 0 && (pointer.stride > 0 ? page <= known_page : page >= known_page)) continue;
    touch_page(page, pointer.marks);
    if (!loop_->has_other_writes || (pointer.marks & kInput) == 0) continue;
    TouchedBytes& touched = touched_bytes_.emplace_back(TouchedBytes{page, {}});
    for_each_bit(get_flagged_lines(page), [&](uint64_t line) {
      const uint64_t address = page * kPageSize + line * kLineSize;
      touched.masks[line] =
          get_marked_bytes<kTouched>(load_marks(address, *get_line_marks(address)));
    });
  }
}

void StridedMarker::finish_loop(uint64_t skipped_count, size_t access_count) {
  uint64_t count = prepared_count_ - skipped_count;
  if (access_count == loop_->accesses.size()) {
    ++count;
    access_count = 0;
  }
  if (count != 0) {
    // If the reads come first, no input is lost.
    for (const StridedAccesses::Access& stream : loop_->streams) {
      if ((stream.marks & kInput) == 0) continue;
      mark_accessed_range(get_input_range(stream, count), stream.marks);
    }
    for (const StridedAccesses::Access& stream : loop_->streams) {
      const AddressRange range = get_range(stream, 0, count);
      if ((stream.marks & kInput) != 0 && get_input_range(stream, count) == range) continue;
      mark_range(range, stream.marks & ~kInput);
    }
  }
  for (const StridedAccesses::Access& access : std::span(loop_->accesses).first(access_count)) {
    mark_accessed_range(get_range(access, count, 1), access.marks);
  }
  loop_ = nullptr;
}

// The bytes that a write stream has passed in an earlier iteration are no inputs.
AddressRange StridedMarker::get_input_range(const StridedAccesses::Access& stream,
                                            uint64_t iteration_count) const {
  const int32_t stride = loop_->pointers[stream.pointer_index].stride;
  const AddressRange first_read = get_range(stream, 0, 1);
  AddressRange input = get_range(stream, 0, iteration_count);
  for (const StridedAccesses::Access& write : loop_->streams) {
    if ((write.marks & kWritten) == 0 || loop_->pointers[write.pointer_index].stride != stride) {
      continue;
    }
    const AddressRange first_write = get_range(write, 0, 1);
    if (stride > 0 && first_write.begin >= first_read.end) {
      input.end = std::min(input.end, first_write.begin);
    } else if (stride < 0 && first_write.end <= first_read.begin) {
      input.begin = std::max(input.begin, first_write.end);
    }
  }
  return input;
}

// Another write of the loop may have set kTouched on bytes that a stream had read before.
void StridedMarker::mark_accessed_range(AddressRange range, uint8_t marks) const {
  mark_range(range, marks);
  if ((marks & kInput) == 0) return;
  for (const TouchedBytes& touched : touched_bytes_) {
    const uint64_t begin = touched.page * kPageSize;
    if (begin >= range.end || begin + kPageSize <= range.begin) continue;
    for_each_bit(get_flagged_lines(touched.page), [&](uint64_t line) {
      const uint64_t address = begin + line * kLineSize;
      const uint64_t mask = get_line_mask(address, range) & ~touched.masks[line];
      if (mask == 0) return;
      const Line old_marks = Line::load(get_shadow(address));
      const __m256i input = Line::fill(kInput).low;
      old_marks.blend({old_marks.low | input, old_marks.high | input}, mask)
          .store(get_shadow(address));
    });
  }
}

}  // namespace heddle::runtime
