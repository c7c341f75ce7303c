#include "runtime/host/x86/if_conversion.h"

#include <algorithm>
#include <cstring>
#include <optional>

#include "runtime/host/x86/value_tracker.h"

namespace heddle::runtime {
namespace {

constexpr size_t kMaxMoveCount = 4;
// A branch is taken for unpredictable if each arm has at least this fraction of the executions.
constexpr uint64_t kMinShareDivisor = 4;

// One arm of a branch: register moves around a callback, the load that it announces, and a tail.
struct Arm {
  std::vector<Instruction> moves;
  const Instruction* callback = nullptr;
  const Instruction* load = nullptr;
  std::span<const GuestOperation> tail;
};

bool is_register_move(const Instruction& instruction) {
  const bool is_move =
      instruction.value_operation == ValueOperation::kLoadAddress ||
      (instruction.value_operation == ValueOperation::kMove && instruction.operand_count == 0);
  constexpr StateSet kReserved = to_state(kRsp) | to_state(kR10) | to_state(kR11);
  return instruction.flow == Flow::kNext && is_move && instruction.destination != kNoRegister &&
         instruction.relative_address == 0 && (instruction.changes & kReserved) == 0 &&
         (instruction.uses & kReserved & ~to_state(kRsp)) == 0;
}

bool is_register_load(const Instruction& instruction) {
  return instruction.flow == Flow::kNext && instruction.value_operation == ValueOperation::kMove &&
         instruction.operand_count == 1 && instruction.operands[0].is_read &&
         instruction.stack_adjustment == 0 && instruction.destination != kNoRegister;
}

// The moves after the callback can precede it, if they change neither rdi nor the flags.
std::optional<Arm> parse_arm(const Block& block) {
  if (block.predecessors.size() != 1 || block.successors.empty()) return std::nullopt;
  Arm arm;
  ValueTracker values;
  for (size_t position = 0; position < block.operations.size(); ++position) {
    const Instruction& instruction = block.operations[position].instruction;
    if (arm.callback != nullptr && is_register_load(instruction)) {
      if (values.get_address(instruction.operands[0]) != values.get_value(kRdi)) break;
      arm.load = &instruction;
      arm.tail = std::span(block.operations).subspan(position + 1);
      return arm;
    }
    if (instruction.flow == Flow::kCallback && arm.callback == nullptr &&
        !instruction.is_guessed_callback() && (instruction.kills & kReturnSlot) != 0) {
      arm.callback = &instruction;
    } else if (is_register_move(instruction) && arm.moves.size() < kMaxMoveCount &&
               (arm.callback == nullptr ||
                (instruction.kills & (to_state(kRdi) | kAllFlags)) == 0)) {
      arm.moves.push_back(instruction);
    } else {
      break;
    }
    values.apply_instruction(instruction, position + 1);
  }
  return std::nullopt;
}

// Branches count as equal; the caller compares their successors.
bool has_equal_code(const GuestOperation& left_operation, const GuestOperation& right_operation) {
  const Instruction& left = left_operation.instruction;
  const Instruction& right = right_operation.instruction;
  if (left.flow != right.flow) return false;
  if (left.flow == Flow::kBranch) return (left.condition | 1) == (right.condition | 1);
  const uint64_t length = left.next - left.address;
  return left.flow == Flow::kNext && left.operand_count == 0 && !left.may_reach_host() &&
         length == right.next - right.address &&
         std::memcmp(to_pointer(left.address), to_pointer(right.address), length) == 0;
}

bool has_equal_successors(const Fragment& fragment, const Block& left, const Block& right) {
  std::vector<BlockIndex> successors = right.successors;
  if (successors.size() == 2 && left.operations.back().instruction.condition !=
                                    right.operations.back().instruction.condition) {
    std::ranges::reverse(successors);
  }
  const auto get_exit_target = [&](BlockIndex index) {
    const Block& block = fragment.blocks[index];
    return block.is_exit ? block.operations.front().instruction.target : 0;
  };
  return std::ranges::equal(left.successors, successors, [&](BlockIndex first, BlockIndex second) {
    return first == second ||
           (get_exit_target(first) != 0 && get_exit_target(first) == get_exit_target(second));
  });
}

// The merged callback has no single guest address at which the budget could end, so an earlier one
// must pay for it.
bool can_charge_callback_early(const Block& block) {
  bool has_callback = false;
  for (const GuestOperation& operation : block.operations) {
    has_callback = operation.instruction.flow == Flow::kCallback ||
                   (has_callback && !operation.instruction.may_reach_host());
  }
  return has_callback;
}

// Returns an instruction that leaves the flags unchanged and puts the result of `move` into
// `destination`.
Instruction redirect_move(Instruction move, Register destination) {
  move.flow = Flow::kMove;
  move.destination = destination;
  move.kills = move.changes = to_state(destination);
  return move;
}

// The callback overwrites r10, so it is free.
void add_conditional_move(const Instruction& move, uint8_t condition, StateSet flags,
                          Block& block) {
  const bool is_copy = move.value_operation == ValueOperation::kMove && move.source != kNoRegister;
  if (!is_copy) block.add_instruction(redirect_move(move, kR10));
  const Register source = is_copy ? move.source : kR10;
  block.add_instruction({.flow = Flow::kConditionalMove,
                         .condition = condition,
                         .uses = flags | to_state(source) | to_state(move.destination),
                         .changes = to_state(move.destination),
                         .destination = move.destination,
                         .source = source});
}

// Replaces the branch at the end of `block`, whose second arm is its target.
void merge_arms(const Arm& first, const Arm& second, Block& block) {
  const Instruction branch = block.operations.back().instruction;
  block.operations.pop_back();
  StateSet overwritten = 0;  // By the second arm, which does not read it.
  for (const Instruction& move : second.moves) overwritten |= move.kills;
  for (const Instruction& move : second.moves) overwritten &= ~move.uses;
  for (const Instruction& move : first.moves) {
    if ((overwritten & to_state(move.destination)) != 0) {
      block.add_instruction(redirect_move(move, move.destination));
    } else {
      add_conditional_move(move, branch.condition ^ 1, branch.uses, block);
    }
  }
  for (const Instruction& move : second.moves) {
    add_conditional_move(move, branch.condition, branch.uses, block);
  }
  block.add_instruction(
      {.flow = Flow::kSelectReturnAddress, .condition = branch.condition, .uses = branch.uses});
  Instruction callback = *first.callback;
  callback.second_return_address = second.callback->next;
  block.add_instruction(callback);
  Instruction load = redirect_move(*first.load, first.load->destination);
  load.operands[0] = {.memory = {kRdi}, .is_read = true, .size = sizeof(uint64_t)};
  load.uses = to_state(kRdi);
  block.add_instruction(load);
  block.operations.insert(block.operations.end(), first.tail.begin(), first.tail.end());
}

bool convert_branch(const Fragment& fragment, Block& block) {
  if (block.successors.size() != 2 || block.operations.back().instruction.flow != Flow::kBranch ||
      !can_charge_callback_early(block)) {
    return false;
  }
  const Block& first = fragment.blocks[block.successors[0]];
  const Block& second = fragment.blocks[block.successors[1]];
  const std::optional<Arm> first_arm = parse_arm(first);
  const std::optional<Arm> second_arm = parse_arm(second);
  if (!first_arm || !second_arm ||
      first_arm->callback->callback != second_arm->callback->callback ||
      first_arm->load->destination != second_arm->load->destination ||
      !std::ranges::equal(first_arm->tail, second_arm->tail, has_equal_code) ||
      !has_equal_successors(fragment, first, second) ||
      std::min(first.execution_count, second.execution_count) * kMinShareDivisor <
          first.execution_count + second.execution_count) {
    return false;
  }
  merge_arms(*first_arm, *second_arm, block);
  block.successors = first.successors;
  return true;
}

}  // namespace

void convert_branches(Fragment& fragment) {
  for (size_t index = 0; index < fragment.blocks.size(); ++index) {
    if (convert_branch(fragment, fragment.blocks[index])) fragment.merge_blocks();
  }
}

}  // namespace heddle::runtime
