#include "runtime/detect/stack_lifetime.h"

#include <algorithm>

#include "runtime/support/unwinder.h"

extern "C" void _dl_get_tls_static_info(size_t* size, size_t* alignment);

namespace heddle::runtime {

bool is_on_original_stack(ThreadId thread, const Context& context) {
  return std::ranges::count(unwind_stack(context).stack_pointers, get_stack_range(thread).end) != 0;
}

AddressRange get_static_tls_range(ThreadId thread) {
  size_t size = 0;
  size_t alignment = 0;
  _dl_get_tls_static_info(&size, &alignment);
  return {get_thread_pointer(thread) - size, get_thread_pointer(thread)};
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
