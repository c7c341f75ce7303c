#include "runtime/host/detect/stack_table.h"

namespace heddle::runtime {
namespace {

// A system call and a hook of inline assembly skip the red zone, which holds the variables of a
// leaf function. Extends each such frame down to the return address.
void include_red_zones(StackTrace& trace) {
  constexpr uint64_t kMaxSkippedBytes = 256;
  for (size_t frame = 1; frame < trace.addresses.size(); ++frame) {
    const uint64_t end = trace.stack_pointers[frame];
    const uint64_t begin = std::max(trace.stack_pointers[frame - 1], end - kMaxSkippedBytes);
    uint64_t slot = end - sizeof(uint64_t);
    for (; *to_pointer<uint64_t>(slot) != trace.addresses[frame] + 1; slot -= sizeof(uint64_t)) {
      if (slot <= begin) return;
    }
    trace.stack_pointers[frame] = slot + sizeof(uint64_t);
  }
}

bool is_trace_on_stack(const StackTrace& trace) {
  for (size_t frame = 1; frame < trace.addresses.size(); ++frame) {
    const uint64_t return_address = to_pointer<uint64_t>(trace.stack_pointers[frame])[-1];
    if (return_address != trace.addresses[frame] + 1) return false;
  }
  return true;
}

}  // namespace

const StackTable::KnownTrace& StackTable::intern_stack(const Context& context) {
  std::list<KnownTrace>& candidates = traces_by_rip_and_rsp_[{context.rip, context.rsp}];
  for (const KnownTrace& candidate : candidates) {
    if (is_trace_on_stack(candidate.trace)) return candidate;
  }
  StackTrace trace = unwind_stack(context);
  const auto [entry, is_new] = indexes_.try_emplace(trace.addresses, stacks_.size());
  if (is_new) stacks_.push_back(&entry->first);
  include_red_zones(trace);
  const bool is_retained = is_trace_on_stack(trace);
  last_trace_ = {std::move(trace), entry->second, is_retained};
  return is_retained ? candidates.emplace_back(std::move(last_trace_)) : last_trace_;
}

}  // namespace heddle::runtime
