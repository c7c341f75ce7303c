// Numbers the distinct stacks of memory accesses, and remembers recent ones to avoid unwinding.
#pragma once

#include <array>
#include <map>
#include <utility>
#include <vector>

#include "runtime/host/support/stable_map.h"
#include "runtime/host/support/unwinder.h"

namespace heddle::runtime {

class StackTable {
 public:
  // A frame of variable size, such as one with alloca or an over-aligned variable, finds its caller
  // through a register other than rsp.
  struct FramePointer {
    bool is_in_context() const { return location < FrameRule::kStackPointer; }

    uint64_t location;  // A register of FrameRule, or the address at which a callee has saved it.
    uint64_t value;
  };
  using FramePointers = std::optional<std::vector<FramePointer>>;

  struct KnownTrace {
    StackTrace trace;
    uint32_t index;
    bool is_retained;  // False for a corrupt stack, or one truncated beyond kMaxFrameCount.
    // If present, the trace is a function of rip, rsp, its return addresses and these. Otherwise it
    // may depend on any word of the stack.
    FramePointers frame_pointers;
  };

  // Index 0 is the empty stack.
  explicit StackTable(size_t max_frame_count = kMaxFrameCount) : max_frame_count_(max_frame_count) {
    number_stack({});
  }

  // The stack of `context` must be current in memory. The result is valid until the next call, or
  // for the table's lifetime if it is retained.
  const KnownTrace& intern_stack(const Context& context);
  const runtime_api::Stack& get_stack(uint32_t index) const { return *stacks_[index].addresses; }
  // Stacks have the same group if they differ only in the depth and the order of recursive calls.
  uint32_t get_group(uint32_t index) const { return stacks_[index].group; }

 private:
  struct NumberedStack {
    const runtime_api::Stack* addresses;
    uint32_t group;
  };

  // Newest first. A recursive function has exponentially many traces with one rip and rsp.
  using RecentTraces = std::array<const KnownTrace*, 16>;

  uint32_t number_stack(const runtime_api::Stack& addresses);

  size_t max_frame_count_;
  KnownTrace last_trace_;
  const StackTrace* last_retained_trace_ = nullptr;
  StableMap<RecentTraces, AddressPair, AddressPairHash> traces_by_rip_and_rsp_;
  std::multimap<std::pair<uint32_t, uint64_t>, KnownTrace> traces_by_index_and_rsp_;
  std::map<runtime_api::Stack, uint32_t> indexes_;
  std::map<runtime_api::Stack, uint32_t> groups_;
  std::vector<NumberedStack> stacks_;
};

}  // namespace heddle::runtime
