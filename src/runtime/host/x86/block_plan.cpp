#include "runtime/host/x86/block_plan.h"

#include <algorithm>

#include "runtime/host/shadow/marks.h"
#include "runtime/host/shadow/monitored_code.h"
#include "runtime/host/x86/value_tracker.h"

namespace heddle::runtime {
namespace {

constexpr size_t kMaxBlockLength = 120;

void list_instructions(GuestCode& code, uint64_t start, BlockPlan& plan) {
  std::vector<PlannedInstruction>& instructions = plan.instructions;
  for (uint64_t address = start; instructions.size() - plan.loop_index < kMaxBlockLength;) {
    const Instruction& instruction = code.get_instruction(address);
    PlannedInstruction& planned = instructions.emplace_back(PlannedInstruction{&instruction});
    const bool is_back_edge = instruction.target == start && (instruction.flow == Flow::kBranch ||
                                                              instruction.flow == Flow::kJump);
    if (is_back_edge && plan.loop_index == 0) {
      planned.is_branch_taken = true;
      plan.loop_index = instructions.size();
      address = start;
      continue;
    }
    planned.closes_loop = is_back_edge;
    if (is_back_edge || !instruction.falls_through()) return;
    address = instruction.next;
  }
}

class MarkPlanner {
 public:
  explicit MarkPlanner(const GuestCode& code) : code_(code) {}

  void plan_instruction(PlannedInstruction& planned) {
    const Instruction& instruction = *planned.instruction;
    planned.is_guess_proven =
        instruction.is_guessed_callback() && values_.get_value(kRsi) == instruction.callback->size;
    if (!planned.is_straight()) announced_.clear();
    if (instruction.flow == Flow::kCallback) {
      const AccessCallback& callback = *instruction.callback;
      const Access access{values_.get_value(kRdi), callback.size, &planned.marks[0]};
      add_marks(access, callback.mark);
      if (planned.marks[0] != 0) announced_.push_back({access, get_byte_mask(callback.size)});
    } else if (instruction.flow != Flow::kRepeatedString) {
      for (size_t index = 0; index < instruction.operand_count; ++index) {
        plan_operand(instruction.address, instruction.operands[index], planned.marks[index]);
      }
    }
    // The allocator's helpers remove marks.
    if (instruction.flow == Flow::kHelper) marked_.clear();
    values_.apply_instruction(instruction);
  }

  void start_loop() { values_.widen_against(ValueTracker()); }

 private:
  struct Access {
    uint64_t address;
    uint32_t size;
    uint8_t* marks;
  };

  struct Announcement : Access {
    uint64_t remaining_bytes;  // Those that no operand marks for the callback.
  };

  struct MarkedRange {
    AddressRange range;
    uint8_t marks;
  };

  void plan_operand(uint64_t instruction_address, const MemoryOperand& operand, uint8_t& marks) {
    if (operand.size == 0) return;
    const Access access{values_.get_address(operand), operand.size, &marks};
    if (operand.is_read && !code_.is_constant(operand.absolute_address)) {
      add_marks(access, get_read_marks(instruction_address));
      if ((marks & kTouched) != 0) marks |= kInput;
    }
    if (operand.is_written) add_marks(access, get_write_marks(instruction_address));
    for (Announcement& callback : announced_) {
      const uint64_t offset = access.address - callback.address;
      if (offset >= callback.size || offset + access.size > callback.size) continue;
      marks |= *callback.marks;
      callback.remaining_bytes &= ~(get_byte_mask(access.size) << offset);
      if (callback.remaining_bytes == 0) *callback.marks = 0;
    }
  }

  static uint64_t get_byte_mask(uint32_t size) { return ~uint64_t{0} >> (64 - size); }

  void add_marks(const Access& access, uint8_t marks) {
    for (const MarkedRange& marked : marked_) {
      if (marked.range.contains(access.address) &&
          marked.range.contains(access.address + access.size - 1)) {
        marks &= ~marked.marks;
      }
    }
    *access.marks |= marks;
    if (marks != 0) marked_.push_back({{access.address, access.address + access.size}, marks});
  }

  const GuestCode& code_;
  ValueTracker values_;
  std::vector<Announcement> announced_;  // The callbacks since the last exit.
  std::vector<MarkedRange> marked_;
};

}  // namespace

BlockPlan plan_block(GuestCode& code, uint64_t address) {
  BlockPlan plan;
  list_instructions(code, address, plan);
  MarkPlanner planner(code);
  for (size_t index = 0; index < plan.instructions.size(); ++index) {
    if (index != 0 && index == plan.loop_index) planner.start_loop();
    planner.plan_instruction(plan.instructions[index]);
  }
  return plan;
}

}  // namespace heddle::runtime
