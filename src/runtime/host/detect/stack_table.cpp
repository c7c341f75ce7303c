#include "runtime/host/detect/stack_table.h"

#include <algorithm>
#include <numeric>
#include <unordered_map>

#include "runtime/host/detect/stack_lifetime.h"

namespace heddle::runtime {
namespace {

// A system call and a hook of inline assembly skip the red zone, which holds the variables of a
// leaf function. Extends each such frame down to the return address.
StackTrace include_red_zones(StackTrace trace) {
  for (size_t frame = 1; frame < trace.addresses.size(); ++frame) {
    if (const std::optional<FrameRule>& rule = find_frame_rule(trace.addresses[frame - 1])) {
      trace.stack_pointers[frame] += rule->return_address_offset + sizeof(uint64_t);
    }
  }
  return trace;
}

// Returns the values that the frame pointers must have for `trace`, which includes its red zones.
StackTable::FramePointers list_frame_pointers(const StackTrace& trace) {
  std::vector<StackTable::FramePointer> pointers;
  std::array<uint64_t, FrameRule::kStackPointer> locations{};
  std::iota(locations.begin(), locations.end(), 0);
  for (size_t frame = 1; frame < trace.addresses.size(); ++frame) {
    const std::optional<FrameRule>& rule = find_frame_rule(trace.addresses[frame - 1]);
    if (!rule) return std::nullopt;
    const uint64_t frame_address =
        trace.stack_pointers[frame] - sizeof(uint64_t) - rule->return_address_offset;
    if (rule->base_register != FrameRule::kStackPointer) {
      pointers.push_back({locations[rule->base_register], frame_address - rule->base_offset});
    }
    for (size_t index = 0; index < locations.size(); ++index) {
      if (const int64_t offset = rule->saved_offsets[index])
        locations[index] = frame_address + offset;
    }
  }
  return pointers;
}

bool has_frame_pointers(const Context& context, const StackTable::FramePointers& pointers) {
  const auto is_current = [&](const StackTable::FramePointer& pointer) {
    const uint64_t address = pointer.is_in_context()
                                 ? to_address(&context) + pointer.location * sizeof(uint64_t)
                                 : pointer.location;
    return *to_pointer<uint64_t>(address) == pointer.value;
  };
  return pointers && std::ranges::all_of(*pointers, is_current);
}

bool is_trace_on_stack(const StackTrace& trace) {
  for (size_t frame = 1; frame < trace.addresses.size(); ++frame) {
    const uint64_t return_address = to_pointer<uint64_t>(trace.stack_pointers[frame])[-1];
    if (return_address != trace.addresses[frame] + 1) return false;
  }
  return true;
}

// Unwinds only up to the outer frames of `previous` that are still on the stack. The result
// includes its red zones.
StackTrace unwind_new_frames(const Context& context, const StackTrace* previous,
                             size_t max_frame_count) {
  const auto unwind_frames = [&](uint64_t last_stack_pointer = 0) {
    return include_red_zones(unwind_stack(context, max_frame_count, last_stack_pointer));
  };
  const uint64_t thread = kThreadAreas.get_slot_index(context.rsp);
  if (previous == nullptr || previous->addresses.empty() || thread >= kMaxThreadCount ||
      !is_whole_trace(thread, *previous)) {
    return unwind_frames();
  }
  const auto& [addresses, stack_pointers] = *previous;
  size_t frame = addresses.size();
  while (frame > 1 && stack_pointers[frame - 1] > context.rsp &&
         to_pointer<uint64_t>(stack_pointers[frame - 1])[-1] == addresses[frame - 1] + 1) {
    --frame;
  }
  if (frame == addresses.size()) return unwind_frames();
  StackTrace trace = unwind_frames(stack_pointers[frame]);
  if (trace.addresses.empty() || trace.stack_pointers.back() > stack_pointers[frame]) return trace;
  if (trace.stack_pointers.back() != stack_pointers[frame] ||
      trace.addresses.back() != addresses[frame]) {
    return trace.addresses.size() == max_frame_count ? trace : unwind_frames();
  }
  while (++frame < addresses.size() && trace.addresses.size() < max_frame_count) {
    trace.addresses.push_back(addresses[frame]);
    trace.stack_pointers.push_back(stack_pointers[frame]);
  }
  return has_frame_pointers(context, list_frame_pointers(trace)) ? trace : unwind_frames();
}

// Keeps the innermost frame of each function.
runtime_api::Stack remove_recursive_calls(const runtime_api::Stack& addresses) {
  static std::unordered_map<uint64_t, uint64_t> functions_by_address;
  runtime_api::Stack frames;
  std::vector<uint64_t> functions;
  for (const uint64_t address : addresses) {
    const auto [entry, is_new] = functions_by_address.try_emplace(address);
    if (is_new) entry->second = find_function_address(address);
    if (entry->second != 0 && std::ranges::count(functions, entry->second) != 0) continue;
    functions.push_back(entry->second);
    frames.push_back(address);
  }
  return frames;
}

}  // namespace

const StackTable::KnownTrace& StackTable::intern_stack(const Context& context) {
  RecentTraces& candidates = traces_by_rip_and_rsp_[{context.rip, context.rsp}];
  for (const KnownTrace* candidate : candidates) {
    if (candidate != nullptr && is_trace_on_stack(candidate->trace) &&
        has_frame_pointers(context, candidate->frame_pointers)) {
      return *candidate;
    }
  }
  StackTrace trace = unwind_new_frames(context, last_retained_trace_, max_frame_count_);
  if (max_frame_count_ > kMaxFrameCount && trace.addresses.size() == max_frame_count_) {
    return last_trace_ = {std::move(trace), 0, false};
  }
  const uint32_t index = number_stack(trace.addresses);
  if (!is_trace_on_stack(trace)) return last_trace_ = {std::move(trace), index, false};

  const std::pair key{index, context.rsp};
  auto [entry, end] = traces_by_index_and_rsp_.equal_range(key);
  while (entry != end && entry->second.trace.stack_pointers != trace.stack_pointers) ++entry;
  if (entry == end) {
    // The trace omits the invalid return address at which it may have ended.
    const bool has_invalid_caller =
        trace.addresses.empty() ||
        (trace.addresses.size() < max_frame_count_ && find_frame_rule(trace.addresses.back()));
    FramePointers pointers = has_invalid_caller ? std::nullopt : list_frame_pointers(trace);
    entry = traces_by_index_and_rsp_.emplace(
        key, KnownTrace{std::move(trace), index, true, std::move(pointers)});
  }
  if (!entry->second.frame_pointers) return entry->second;
  last_retained_trace_ = &entry->second.trace;
  std::shift_right(candidates.begin(), candidates.end(), 1);
  return *(candidates.front() = &entry->second);
}

uint32_t StackTable::number_stack(const runtime_api::Stack& addresses) {
  const auto [entry, is_new] = indexes_.try_emplace(addresses, stacks_.size());
  if (!is_new) return entry->second;
  const runtime_api::Stack key = remove_recursive_calls(addresses);
  stacks_.push_back({&entry->first, groups_.try_emplace(key, groups_.size()).first->second});
  return entry->second;
}

}  // namespace heddle::runtime
