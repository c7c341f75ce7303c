#include "runtime/host/detect/stack_reader.h"

#include "runtime/guest/state.h"
#include "runtime/host/detect/stack_lifetime.h"
#include "runtime/host/support/word_hash.h"

namespace heddle::runtime {
namespace {

constexpr size_t kMaxFramePairCount = 1 << 16;
// A recursion retains a trace per depth, so the memory is quadratic in this limit.
constexpr size_t kMaxLiveFrameCount = 1024;

std::vector<AddressRange> compute_ended_ranges(const LiveFrames* previous,
                                               const LiveFrames& current) {
  if (previous == nullptr) return current.ended_variables;
  std::vector<AddressRange> ranges;
  for (const AddressRange& variable : current.ended_variables) {
    if (std::ranges::count(previous->ended_variables, variable.begin, &AddressRange::begin) == 0) {
      ranges.push_back(variable);
    }
  }
  if (previous->is_truncated || current.is_truncated) return ranges;
  const AddressRange frames{
      previous->trace->stack_pointers.front(),
      find_common_frame(*previous->trace, *current.trace).lower_stack_pointer};
  if (frames.begin < frames.end) ranges.push_back(frames);
  return ranges;
}

uint64_t find_program_stack_pointer(const StackTrace& trace) {
  for (size_t frame = 0; frame < trace.addresses.size(); ++frame) {
    const uint64_t address = trace.addresses[frame];
    if (!is_runtime_code(address) && !is_in_system_library(address)) {
      // An outer frame is lower if the program has switched to a stack in a local array.
      return std::ranges::min(std::span(trace.stack_pointers).subspan(frame));
    }
  }
  return trace.stack_pointers.front();
}

}  // namespace

StackReader::StackReader(GuestMemory& memory) : memory_(memory), deep_table_(kMaxLiveFrameCount) {}

uint32_t StackReader::find_stack_index(ThreadId thread, const Context& context) {
  return memory_.evaluate_query(hash_words(context),
                                [&] { return read_trace(thread, context).index; });
}

const LiveFrames* StackReader::find_live_frames(ThreadId thread, const Context& context) {
  if (!get_stack_range(thread, context).contains(context.rsp - 1)) return nullptr;
  return to_pointer<const LiveFrames>(memory_.evaluate_query(
      ~hash_words(context), [&] { return to_address(read_live_frames(thread, context)); }));
}

bool StackReader::is_dead_below_frames(ThreadId thread, const Context& context,
                                       const LiveFrames* frames) {
  const auto unwind_all_frames = [&]() -> uint64_t {
    memory_.load_stack(thread, context);
    memory_.record_query_input(GuestMemory::get_used_stack(thread, context));
    return unwinds_to_stack_end(thread, context) ? 1 : 0;
  };
  return frames != nullptr &&
         (!frames->is_truncated ||
          memory_.evaluate_query(hash_words(context) + 1, unwind_all_frames) != 0);
}

std::span<const AddressRange> StackReader::list_ended_ranges(const LiveFrames* previous,
                                                             const LiveFrames& current) {
  const AddressPair key{to_address(previous), to_address(&current)};
  const auto entry = ended_ranges_by_frames_.find(key);
  if (entry != ended_ranges_by_frames_.end()) return entry->second;
  if (ended_ranges_by_frames_.size() == kMaxFramePairCount) ended_ranges_by_frames_.clear();
  return ended_ranges_by_frames_[key] = compute_ended_ranges(previous, current);
}

const StackTable::KnownTrace& StackReader::read_trace(StackTable& table, ThreadId thread,
                                                      const Context& context) {
  memory_.load_stack(thread, context);
  const StackTable::KnownTrace& known = table.intern_stack(context);
  if (!known.frame_pointers) {
    memory_.record_query_input(GuestMemory::get_used_stack(thread, context));
    return known;
  }
  memory_.record_return_addresses(std::span(known.trace.stack_pointers).subspan(1));
  for (const StackTable::FramePointer& pointer : *known.frame_pointers) {
    if (pointer.is_in_context()) continue;
    memory_.record_query_input({pointer.location, pointer.location + sizeof pointer.value});
  }
  return known;
}

const LiveFrames* StackReader::read_live_frames(ThreadId thread, const Context& context) {
  const StackTable::KnownTrace& innermost = read_trace(thread, context);
  const StackTable::KnownTrace& longest = innermost.trace.addresses.size() == kMaxFrameCount
                                              ? read_trace(deep_table_, thread, context)
                                              : innermost;
  const bool is_truncated =
      longest.trace.addresses.size() == kMaxLiveFrameCount &&
      get_stack_range(thread, context).contains(innermost.trace.stack_pointers.back());
  const auto& [trace, index, is_retained, frame_pointers] = is_truncated ? innermost : longest;
  if (!is_retained || (!is_truncated && !is_whole_trace(get_thread_area(thread, context), trace)))
    return nullptr;
  const std::span<const AddressRange> variables = ended_scopes_.list_variables(trace);
  for (uint64_t key = hash_bytes(variables.data(), variables.size_bytes(), to_address(&trace));;
       ++key) {
    std::unique_ptr<LiveFrames>& frames = frames_by_hash_[key];
    if (frames == nullptr) {
      frames = std::make_unique<LiveFrames>(
          LiveFrames{&trace, std::vector(variables.begin(), variables.end()),
                     find_program_stack_pointer(trace), is_truncated});
    }
    if (frames->trace == &trace && std::ranges::equal(frames->ended_variables, variables)) {
      return frames.get();
    }
  }
}

}  // namespace heddle::runtime
