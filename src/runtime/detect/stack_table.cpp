#include "runtime/detect/stack_table.h"

namespace heddle::runtime {
namespace {

// A return address is just below its frame, except that a system call and a hook of inline assembly
// skip the red zone.
std::vector<uint64_t> find_return_slots(const StackTrace& trace) {
  constexpr uint64_t kMaxSkippedBytes = 256;
  std::vector<uint64_t> slots;
  for (size_t frame = 1; frame < trace.addresses.size(); ++frame) {
    const uint64_t end = trace.stack_pointers[frame];
    const uint64_t begin = std::max(trace.stack_pointers[frame - 1], end - kMaxSkippedBytes);
    uint64_t slot = end - sizeof(uint64_t);
    for (; *to_pointer<uint64_t>(slot) != trace.addresses[frame] + 1; slot -= sizeof(uint64_t)) {
      if (slot <= begin) return slots;
    }
    slots.push_back(slot);
  }
  return slots;
}

bool is_trace_on_stack(const StackTable::KnownTrace& known) {
  for (size_t index = 0; index < known.return_slots.size(); ++index) {
    const uint64_t return_address = *to_pointer<uint64_t>(known.return_slots[index]);
    if (return_address != known.trace.addresses[index + 1] + 1) return false;
  }
  return true;
}

}  // namespace

const StackTable::KnownTrace& StackTable::intern_stack(const Context& context) {
  std::list<KnownTrace>& candidates = traces_by_rip_and_rsp_[{context.rip, context.rsp}];
  for (const KnownTrace& candidate : candidates) {
    if (is_trace_on_stack(candidate)) return candidate;
  }
  StackTrace trace = unwind_stack(context);
  const auto [entry, is_new] = indexes_.try_emplace(trace.addresses, stacks_.size());
  if (is_new) stacks_.push_back(&entry->first);
  last_trace_ = {std::move(trace), entry->second};
  last_trace_.return_slots = find_return_slots(last_trace_.trace);
  return last_trace_.is_retained() ? candidates.emplace_back(std::move(last_trace_)) : last_trace_;
}

}  // namespace heddle::runtime
