#include "runtime/host/detect/stack_lifetime.h"

#include <algorithm>

namespace heddle::runtime {

bool is_whole_trace(ThreadId area, const StackTrace& trace) {
  return trace.stack_pointers.back() == get_stack_range(area).end;
}

bool unwinds_to_stack_end(ThreadId thread, const Context& context) {
  constexpr uint64_t kMinFrameSize = 16;
  const StackTrace trace =
      unwind_stack(context, get_stack_range(thread, context).size() / kMinFrameSize);
  return !trace.addresses.empty() && is_whole_trace(get_thread_area(thread, context), trace) &&
         std::ranges::is_sorted(trace.stack_pointers);
}

CommonFrame find_common_frame(const StackTrace& left, const StackTrace& right) {
  size_t left_index = left.addresses.size() - 1;
  size_t right_index = right.addresses.size() - 1;
  while (left_index != 0 && right_index != 0 &&
         left.addresses[left_index] == right.addresses[right_index] &&
         left.stack_pointers[left_index] == right.stack_pointers[right_index]) {
    --left_index;
    --right_index;
  }
  const auto [lower, upper] =
      std::minmax(left.stack_pointers[left_index], right.stack_pointers[right_index]);
  return {lower, upper};
}

PageAccess take_page_access(AccessKind kind, AddressRange& range, UndoLog& undo_log) {
  const uint64_t page = range.begin / kPageSize;
  const uint64_t first_byte = range.begin % kPageSize;
  if (const uint64_t page_count = range.size() / kPageSize; first_byte == 0 && page_count != 0) {
    range.begin += page_count * kPageSize;
    return {page, kind, {kAllBits}, page_count};
  }
  range.begin = std::min(range.end, (page + 1) * kPageSize);
  const uint64_t last_byte = (range.begin - 1) % kPageSize;
  const uint64_t line_count = last_byte / kLineSize - first_byte / kLineSize + 1;
  uint64_t* masks = undo_log.allocate<uint64_t>(line_count);
  std::fill_n(masks, line_count, kAllBits);
  masks[0] <<= first_byte % kLineSize;
  masks[line_count - 1] &= kAllBits >> (kLineSize - 1 - last_byte % kLineSize);
  return {page, kind, {kAllBits >> (kLinesPerPage - line_count) << first_byte / kLineSize, masks}};
}

}  // namespace heddle::runtime
