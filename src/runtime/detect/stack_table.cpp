#include "runtime/detect/stack_table.h"

namespace heddle::runtime {
namespace {

bool is_trace_on_stack(const StackTrace& trace) {
  for (size_t frame = 1; frame < trace.addresses.size(); ++frame) {
    const uint64_t return_address = to_pointer<uint64_t>(trace.stack_pointers[frame])[-1];
    if (return_address != trace.addresses[frame] + 1) return false;
  }
  return true;
}

}  // namespace

const StackTable::KnownTrace& StackTable::intern_stack(const Context& context) {
  std::vector<KnownTrace>& candidates = traces_by_rip_and_rsp_[{context.rip, context.rsp}];
  for (const KnownTrace& candidate : candidates) {
    if (is_trace_on_stack(candidate.trace)) return candidate;
  }
  StackTrace trace = unwind_stack(context);
  const auto [entry, is_new] = indexes_.try_emplace(trace.addresses, stacks_.size());
  if (is_new) stacks_.push_back(&entry->first);
  last_trace_ = {std::move(trace), entry->second};
  if (is_trace_on_stack(last_trace_.trace)) candidates.push_back(last_trace_);
  return last_trace_;
}

}  // namespace heddle::runtime
