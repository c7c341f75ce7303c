#include "runtime/host/x86/budget_planner.h"

#include <algorithm>
#include <optional>
#include <utility>

namespace heddle::runtime {
namespace {

// Sets each callback's charged_access_count to the number of callbacks that it could charge.
void count_chargeable_callbacks(Fragment& fragment) {
  std::vector<int32_t> counts(fragment.blocks.size());  // At each block's start.
  for (size_t index = fragment.blocks.size(); index-- != 0;) {
    Block& block = fragment.blocks[index];
    std::optional<int32_t> min_count;
    for (const BlockIndex successor : block.successors) {
      if (fragment.blocks[successor].is_exit) continue;
      min_count = std::min(min_count.value_or(INT32_MAX), counts[successor]);
    }
    int32_t count = min_count.value_or(0);
    for (size_t position = block.operations.size(); position-- != 0;) {
      GuestOperation& operation = block.operations[position];
      if (operation.is_charged_callback()) operation.charged_access_count = ++count;
      if (operation.instruction.may_reach_host()) count = 0;
    }
    counts[index] = block.predecessors.size() == 1 ? count : 0;
  }
}

}  // namespace

void plan_single_charges(Fragment& fragment) {
  for (Block& block : fragment.blocks) {
    for (GuestOperation& operation : block.operations) {
      operation.charged_access_count = operation.is_charged_callback() ? 1 : 0;
    }
  }
}

void plan_combined_charges(Fragment& fragment) {
  count_chargeable_callbacks(fragment);
  std::vector<int32_t> precharged_counts(fragment.blocks.size());  // At each block's start.
  for (BlockIndex index = 0; index < fragment.blocks.size(); ++index) {
    Block& block = fragment.blocks[index];
    int32_t precharged_count = precharged_counts[index];
    if (block.is_exit) block.refunded_access_count = std::exchange(precharged_count, 0);
    for (GuestOperation& operation : block.operations) {
      if (!operation.is_charged_callback()) continue;
      if (precharged_count != 0) operation.charged_access_count = 0;
      precharged_count += operation.charged_access_count - 1;
    }
    for (const BlockIndex successor : block.successors)
      precharged_counts[successor] = precharged_count;
  }
}

}  // namespace heddle::runtime
