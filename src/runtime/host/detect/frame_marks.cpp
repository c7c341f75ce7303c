#include "runtime/host/detect/frame_marks.h"

#include <algorithm>

namespace heddle::runtime {

void FrameMarks::add_event(const WatchedAccess& event, const GranuleSet& watched) {
  const uint32_t code =
      event.kind == AccessKind::kFrameUnmark
          ? 0
          : 2 * event.stack_index + (event.kind == AccessKind::kFrameRedZone ? 1 : 0);
  watched.for_each_part(event.range, [&](AddressRange part) {
    for (uint64_t address = part.begin; address < part.end;) {
      BlockMarks& marks =
          undo_log_.modify(blocks_by_number_[processes_.get_key(address) / kBlockSize]);
      const uint64_t end = std::min(part.end, align_up(address + 1, kBlockSize));
      for (; address < end; ++address) marks[address % kBlockSize] = code;
    }
  });
}

std::optional<FrameMarks::Mark> FrameMarks::find_first_mark(AddressRange range,
                                                            const GranuleSet& watched) {
  std::optional<Mark> mark;
  if (!kThreadAreas.get_range().contains(range.begin)) return mark;
  watched.for_each_part(range, [&](AddressRange part) {
    for (uint64_t address = part.begin; address < part.end && !mark; ++address) {
      const BlockMarks* marks =
          blocks_by_number_.find_value(processes_.get_key(address) / kBlockSize);
      const uint32_t code = marks != nullptr ? (*marks)[address % kBlockSize] : 0;
      if (code != 0) mark = Mark{address, code / 2, code % 2 != 0};
    }
  });
  return mark;
}

void FrameMarks::copy_marks(uint64_t page, ProcessId child) {
  const uint64_t source = processes_.get_key(page * kPageSize) / kBlockSize;
  const uint64_t destination = processes_.get_key(child, page * kPageSize) / kBlockSize;
  for (uint64_t index = 0; index < kPageSize / kBlockSize; ++index) {
    if (const BlockMarks* marks = blocks_by_number_.find_value(source + index)) {
      undo_log_.modify(blocks_by_number_[destination + index]) = *marks;
    }
  }
}

bool FrameMarks::is_in_stack(const Mark& mark, uint32_t stack_index) const {
  const runtime_api::Stack& marking = stacks_.get_stack(mark.stack_index);
  const runtime_api::Stack& current = stacks_.get_stack(stack_index);
  const auto frame = std::ranges::find_if_not(marking, is_runtime_code);
  const ptrdiff_t depth = marking.end() - frame;
  if (std::max(marking.size(), current.size()) >= kMaxFrameCount || depth == 0 ||
      depth > std::ssize(current)) {
    return false;
  }
  const auto current_frame = current.end() - depth;
  return std::equal(frame + 1, marking.end(), current_frame + 1) &&
         find_function_address(*frame) == find_function_address(*current_frame);
}

}  // namespace heddle::runtime
