#include "runtime/host/x86/deferred_effects.h"

#include <utility>

namespace heddle::runtime {
namespace {

struct DeferredEffects {
  StateSet state = 0;
  uint64_t return_address = 0;
  uint64_t second_return_address = 0;
};

// Appends the operations for the deferred effects on `state`.
void complete_effects(StateSet state, StateSet dead_state, DeferredEffects& deferred,
                      std::vector<GuestOperation>& operations) {
  state &= deferred.state;
  if ((state & kReturnSlot) != 0) {
    operations.push_back({{.address = deferred.return_address - 1,
                           .next = deferred.return_address,
                           .flow = Flow::kStoreReturnSlot,
                           .second_return_address = deferred.second_return_address,
                           .operands = {{{.memory = {kRsp, -8}, .is_written = true, .size = 8}}},
                           .operand_count = 1},
                          dead_state | deferred.state});
  }
  deferred.state &= ~state;
  for (const Register reg : {kR10, kR11}) {
    if ((state & to_state(reg)) == 0) continue;
    operations.push_back(
        {{.flow = Flow::kClearRegister, .changes = to_state(reg), .destination = reg}, dead_state});
  }
}

void plan_block_effects(Block& block, DeferredEffects& deferred) {
  std::vector<GuestOperation> operations;
  for (GuestOperation& operation : block.operations) {
    const Instruction& instruction = operation.instruction;
    const bool leaves_fragment = block.successors.empty() && &operation == &block.operations.back();
    complete_effects(leaves_fragment ? ~operation.free_state : instruction.uses,
                     operation.free_state, deferred, operations);
    operation.free_state |= deferred.state;
    deferred.state &= ~instruction.kills;
    if (instruction.flow == Flow::kCallback) {
      deferred.state |= instruction.kills & ~kAllFlags;
      if ((instruction.kills & kReturnSlot) != 0) {
        deferred.return_address = instruction.next;
        deferred.second_return_address = instruction.second_return_address;
      }
    }
    operations.push_back(std::move(operation));
  }
  block.operations = std::move(operations);
}

}  // namespace

std::vector<StateSet> find_live_states(Fragment& fragment) {
  std::vector<StateSet> live_states(fragment.blocks.size());
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (size_t index = fragment.blocks.size(); index-- != 0;) {
      Block& block = fragment.blocks[index];
      // A direct jump out of the fragment uses what is live at its target.
      const bool has_unknown_successor =
          block.successors.empty() && block.operations.back().instruction.flow != Flow::kJump;
      StateSet live = has_unknown_successor ? kAllState : 0;
      for (const BlockIndex successor : block.successors) live |= live_states[successor];
      for (size_t position = block.operations.size(); position-- != 0;) {
        GuestOperation& operation = block.operations[position];
        live = (live & ~operation.instruction.kills) | operation.instruction.uses;
        operation.free_state = ~live;
      }
      has_changed |= std::exchange(live_states[index], live) != live;
    }
  }
  return live_states;
}

void plan_deferred_effects(Fragment& fragment) {
  const std::vector<StateSet> live_states = find_live_states(fragment);
  std::vector<DeferredEffects> initial_effects(fragment.blocks.size());
  for (BlockIndex index = 0; index < initial_effects.size(); ++index) {
    DeferredEffects deferred = initial_effects[index];
    plan_block_effects(fragment.blocks[index], deferred);
    for (size_t edge = 0; edge < fragment.blocks[index].successors.size(); ++edge) {
      const BlockIndex successor = fragment.blocks[index].successors[edge];
      if (fragment.blocks[successor].predecessors.size() == 1) {
        initial_effects[successor] = deferred;
        continue;
      }
      Block completion{.successors = {successor},
                       .execution_count = fragment.blocks[successor].execution_count};
      DeferredEffects remaining = deferred;
      complete_effects(live_states[successor], ~live_states[successor], remaining,
                       completion.operations);
      if (completion.operations.empty()) continue;
      const BlockIndex completion_index = fragment.add_block(std::move(completion));
      fragment.blocks[index].successors[edge] = completion_index;
    }
  }
  fragment.merge_blocks();
}

}  // namespace heddle::runtime
