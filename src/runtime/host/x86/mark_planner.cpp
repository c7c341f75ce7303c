#include "runtime/host/x86/mark_planner.h"

#include <algorithm>

#include "runtime/host/shadow/byte_marks.h"
#include "runtime/host/shadow/monitored_code.h"
#include "runtime/host/x86/access_marks.h"
#include "runtime/host/x86/code_cache.h"
#include "runtime/host/x86/value_tracker.h"

namespace heddle::runtime {
namespace {

constexpr int64_t kMaxGroupDistance = 1024;
constexpr size_t kMaxKnownRangeCount = 96;

bool is_near(const SymbolicValue& address, const SymbolicValue& base) {
  return address.symbol == base.symbol &&
         address.offset - base.offset + kMaxGroupDistance <= 2 * kMaxGroupDistance;
}

int32_t get_distance(const SymbolicValue& address, const SymbolicValue& base) {
  return static_cast<int32_t>(address.offset - base.offset);
}

// What holds on every path to a point of the fragment.
struct PathState {
  struct MarkedRange {
    SymbolicValue address;
    uint32_t size;
    uint8_t marks;

    bool operator==(const MarkedRange&) const = default;
  };

  // An address, and the stack pointer with which it was compared.
  using CheckedAddress = std::pair<SymbolicValue, SymbolicValue>;

  ValueTracker values;
  std::vector<MarkedRange> marked_ranges;
  std::vector<CheckedAddress> checked_addresses;

  uint8_t get_known_marks(const SymbolicValue& address, uint32_t size) const {
    uint8_t marks = 0;
    for (const MarkedRange& range : marked_ranges) {
      if (range.address.symbol == address.symbol && size <= range.size &&
          address.offset - range.address.offset <= range.size - size) {
        marks |= range.marks;
      }
    }
    return marks;
  }

  void add_marks(const SymbolicValue& address, uint32_t size, uint8_t marks) {
    for (MarkedRange& range : marked_ranges) {
      if (range.address != address || range.size != size) continue;
      range.marks |= marks;
      return;
    }
    if (marked_ranges.size() < kMaxKnownRangeCount) marked_ranges.push_back({address, size, marks});
  }

  void forget_marks(uint8_t marks) {
    if (marks == 0) return;
    for (MarkedRange& range : marked_ranges) range.marks &= ~marks;
  }

  // The states of one fragment mostly list the same ranges in the same order.
  uint8_t get_common_marks(const MarkedRange& range, size_t index) const {
    if (index < marked_ranges.size() && marked_ranges[index] == range) return range.marks;
    return range.marks == 0 ? 0 : range.marks & get_known_marks(range.address, range.size);
  }

  // Leaves the registers as they are.
  void intersect_with(const PathState& other) {
    values.intersect_memory(other.values);
    for (size_t index = 0; index < marked_ranges.size(); ++index) {
      marked_ranges[index].marks = other.get_common_marks(marked_ranges[index], index);
    }
    std::erase_if(marked_ranges, [](const MarkedRange& range) { return range.marks == 0; });
    std::erase_if(checked_addresses, [&](const CheckedAddress& checked) {
      return std::ranges::count(other.checked_addresses, checked) == 0;
    });
  }
};

// Names the point after operation `position` - 1 of block `index`. No name is 0.
uint64_t make_point(BlockIndex index, size_t position) {
  return (uint64_t{index} + 1) << 32 | position;
}

// A run is a part of a block whose operations all execute, unless one faults. Its marks may be set
// early, as long as each write keeps its order with the reads that could become inputs.
class BlockMarkPlanner {
 public:
  BlockMarkPlanner(const GuestCode& code, bool has_profile, Block& block, PathState& state)
      : code_(code), has_profile_(has_profile), operations_(block.operations), state_(state) {}

  void plan_block(BlockIndex index) {
    for (; position_ < operations_.size(); ++position_) {
      GuestOperation& operation = operations_[position_];
      const Instruction& instruction = operation.instruction;
      operation.mark_groups.clear();
      registers_.push_back(state_.values.get_registers());
      if (operation.charged_access_count != 0 || instruction.is_guessed_callback()) {
        start_run(position_);
      }
      for_each_access(instruction, [&](const MemoryOperand& operand, uint8_t marks, uint8_t bit) {
        if ((operation.strided_accesses & bit) != 0) return;
        if (instruction.flow == Flow::kCallback) return add_callback(instruction, operand, marks);
        add_access(operand, marks, nullptr);
      });
      if (instruction.flow != Flow::kCallback && instruction.may_reach_host()) {
        start_run(position_ + 1);
      }
      state_.forget_marks(get_removed_marks(instruction));
      state_.values.apply_instruction(instruction, make_point(index, position_ + 1));
    }
  }

  // The allocator's helpers remove marks.
  static uint8_t get_removed_marks(const Instruction& instruction) {
    if (instruction.flow != Flow::kHelper) return 0;
    return monitor_marking == MonitorMarking::kExclusive ? UINT8_MAX : kCheckedAccess;
  }

 private:
  struct OpenGroup {
    size_t position;
    size_t number;  // Among the groups of the operation at `position`.
    SymbolicValue address;
    uint8_t marks = 0;  // Of all its accesses.
  };

  void start_run(size_t position) {
    run_begin_ = position;
    open_groups_.clear();
  }

  void add_callback(const Instruction& instruction, const MemoryOperand& operand, uint8_t marks) {
    const SymbolicValue address = state_.values.get_value(kRdi);
    SymbolicValue stack_pointer = state_.values.get_value(kRsp);
    const bool is_return_address_pushed = (instruction.kills & kReturnSlot) == 0;
    if (is_return_address_pushed) stack_pointer.offset += sizeof(uint64_t);
    const PathState::CheckedAddress checked{address, stack_pointer};
    if ((address.symbol == 0 && !kThreadAreas.get_range().contains(address.offset)) ||
        (address.symbol == stack_pointer.symbol &&
         stack_pointer.offset - 1 - address.offset >= HEDDLE_RETURNED_FRAMES_SIZE) ||
        std::ranges::count(state_.checked_addresses, checked) != 0) {
      return add_access(operand, marks, nullptr);
    }
    state_.checked_addresses.push_back(checked);
    const bool expects_stack = !has_profile_ || get_stack_access_flag(instruction);
    add_access(operand, expects_stack ? marks : marks | kOutsideStacks, &stack_pointer);
    // This is the access's group, if it has one.
    const OpenGroup& group = find_group(operand, 0, &stack_pointer);
    get_marks(group).always_checks_frames |= expects_stack;
    get_marks(group).frame_checks.push_back(
        {get_distance(address, group.address),
         get_distance(stack_pointer, registers_[group.position][kRsp])});
  }

  // `stack_pointer` is as in find_group.
  void add_access(const MemoryOperand& operand, uint8_t marks, const SymbolicValue* stack_pointer) {
    const SymbolicValue address = state_.values.get_address(operand);
    if ((marks & kInput) != 0 && address.symbol == 0 && code_.is_constant(address.offset)) return;
    marks &= ~state_.get_known_marks(address, operand.size);
    if ((marks & kTouched) == 0) marks &= ~kInput;
    if (marks == 0) return;
    state_.add_marks(address, operand.size, marks & ~(kInput | kOutsideStacks));

    OpenGroup& group = find_group(operand, marks, stack_pointer);
    group.marks |= marks;
    const MarkedAccess access{get_distance(address, group.address), operand.size, marks};
    std::vector<MarkedAccess>& accesses = get_marks(group).accesses;
    for (auto earlier = accesses.rbegin(); earlier != accesses.rend(); ++earlier) {
      if (earlier->offset == access.offset && earlier->size == access.size) {
        earlier->marks |= marks;
        return;
      }
      if (earlier->offset < access.offset + access.size &&
          access.offset < earlier->offset + earlier->size) {
        break;
      }
    }
    accesses.push_back(access);
  }

  MarkGroup& get_marks(const OpenGroup& group) {
    return operations_[group.position].mark_groups[group.number];
  }

  // Returns a group that can set `marks` for `operand`. Unless `stack_pointer` is null, the
  // group's is near it.
  OpenGroup& find_group(const MemoryOperand& operand, uint8_t marks,
                        const SymbolicValue* stack_pointer) {
    const SymbolicValue address = state_.values.get_address(operand);
    const uint8_t conflicting_marks =
        ((marks & kInput) != 0 ? kWritten : 0) | ((marks & kWritten) != 0 ? kInput : 0);
    size_t min_position = stack_pointer != nullptr ? position_ : run_begin_;
    for (auto group = open_groups_.rbegin(); group != open_groups_.rend(); ++group) {
      if (is_near(address, group->address) &&
          (stack_pointer == nullptr ||
           is_near(*stack_pointer, registers_[group->position][kRsp]))) {
        return *group;
      }
      if ((group->marks & conflicting_marks) != 0) {
        min_position = group->position;
        break;
      }
    }
    return add_group(operand, min_position);
  }

  // The group goes to the last operation from `min_position` on that needs no saving of the flags.
  OpenGroup& add_group(const MemoryOperand& operand, size_t min_position) {
    const SymbolicValue address = state_.values.get_address(operand);
    const auto has_dead_flags = [&](size_t position) {
      return (operations_[position].free_state & kAllFlags) == kAllFlags;
    };
    size_t position = position_;
    MemoryOperand base = operand;
    for (size_t earlier = position_; !has_dead_flags(position) && earlier-- > min_position;) {
      if (!has_dead_flags(earlier)) continue;
      if (const std::optional<MemoryOperand> equal = find_equal_operand(operand, earlier)) {
        position = earlier;
        base = *equal;
      }
    }
    std::vector<MarkGroup>& groups = operations_[position].mark_groups;
    const auto next = std::ranges::upper_bound(open_groups_, position, {}, &OpenGroup::position);
    groups.push_back({base});
    return *open_groups_.insert(next, {position, groups.size() - 1, address});
  }

  // Returns an operand that has, at `position`, the address that `operand` has now.
  std::optional<MemoryOperand> find_equal_operand(const MemoryOperand& operand,
                                                  size_t position) const {
    const RegisterValues& registers = registers_[position];
    const auto is_unchanged = [&](Register reg) {
      return reg == kNoRegister || (registers[reg] == state_.values.get_value(reg) &&
                                    (operations_[position].free_state & to_state(reg)) == 0);
    };
    if (is_unchanged(operand.memory.base) && is_unchanged(operand.memory.index)) return operand;
    const SymbolicValue address = state_.values.get_address(operand);
    for (size_t index = 0; index < registers.size(); ++index) {
      const auto reg = static_cast<Register>(index);
      if (is_near(address, registers[reg]) &&
          (operations_[position].free_state & to_state(reg)) == 0) {
        return MemoryOperand{.memory = {reg, get_distance(address, registers[reg])}};
      }
    }
    return std::nullopt;
  }

  const GuestCode& code_;
  const bool has_profile_;
  std::vector<GuestOperation>& operations_;
  PathState& state_;
  size_t position_ = 0;
  size_t run_begin_ = 0;
  std::vector<RegisterValues> registers_;  // Before each operation so far.
  std::vector<OpenGroup> open_groups_;     // Those of the run, in the order of execution.
};

// A loop's header starts with the state of the edges that enter it, without the registers and marks
// that the loop may change. The planner guesses those, and repeats until the back edges agree.
class MarkPlanner {
 public:
  MarkPlanner(Fragment& fragment, const GuestCode& code, bool has_profile)
      : fragment_(fragment),
        code_(code),
        has_profile_(has_profile),
        blocks_(fragment.blocks.size()) {}

  void plan_fragment() {
    do {
      for (BlockIndex index = 0; index < blocks_.size(); ++index) {
        PathState state = join_predecessors(index);
        if (fragment_.is_loop_header(index)) blocks_[index].initial_state = state;
        BlockMarkPlanner(code_, has_profile_, fragment_.blocks[index], state).plan_block(index);
        blocks_[index].final_state = std::move(state);
      }
    } while (widen_loop_headers());
  }

 private:
  struct BlockState {
    PathState initial_state;  // Of a loop header.
    PathState final_state;
    StateSet varying_registers = 0;
    uint8_t removed_marks = 0;
    bool forgets_checks = false;
  };

  PathState join_predecessors(BlockIndex index) const {
    const std::vector<BlockIndex>& predecessors = fragment_.blocks[index].predecessors;
    if (predecessors.empty()) return {};
    const BlockState& block = blocks_[index];
    PathState state = blocks_[predecessors[0]].final_state;
    StateSet varying_registers = block.varying_registers;
    for (const BlockIndex predecessor : std::span(predecessors).subspan(1)) {
      if (predecessor >= index) {
        state.values.forget_memory();
        break;
      }
      const PathState& other = blocks_[predecessor].final_state;
      varying_registers |= state.values.find_different_registers(other.values);
      state.intersect_with(other);
    }
    state.values.forget_registers(varying_registers, make_point(index, 0));
    state.forget_marks(block.removed_marks);
    if (block.forgets_checks) state.checked_addresses.clear();
    return state;
  }

  // Returns whether a header had a guess that a back edge refutes.
  bool widen_loop_headers() {
    bool has_changed = false;
    for (BlockIndex index = 0; index < blocks_.size(); ++index) {
      for (const BlockIndex predecessor : fragment_.blocks[index].predecessors) {
        if (predecessor < index) continue;
        has_changed |= widen_header(blocks_[index], blocks_[predecessor].final_state, index);
      }
    }
    return has_changed;
  }

  static bool widen_header(BlockState& header, const PathState& repeated, BlockIndex index) {
    const PathState& initial = header.initial_state;
    // The registers that the edges into the loop disagree on are unknown already.
    ValueTracker unknown_values;
    unknown_values.forget_registers(kAllState, make_point(index, 0));
    const StateSet new_registers = initial.values.find_different_registers(repeated.values) &
                                   initial.values.find_different_registers(unknown_values);
    header.varying_registers |= new_registers;
    uint8_t new_marks = 0;
    for (size_t number = 0; number < initial.marked_ranges.size(); ++number) {
      const PathState::MarkedRange& range = initial.marked_ranges[number];
      new_marks |= range.marks & ~repeated.get_common_marks(range, number);
    }
    header.removed_marks |= new_marks;
    const bool loses_check = std::ranges::any_of(initial.checked_addresses, [&](const auto& item) {
      return std::ranges::count(repeated.checked_addresses, item) == 0;
    });
    header.forgets_checks |= loses_check;
    return new_registers != 0 || new_marks != 0 || loses_check;
  }

  Fragment& fragment_;
  const GuestCode& code_;
  const bool has_profile_;
  std::vector<BlockState> blocks_;
};

}  // namespace

void plan_marks(Fragment& fragment, const GuestCode& code, bool has_profile) {
  MarkPlanner(fragment, code, has_profile).plan_fragment();
}

}  // namespace heddle::runtime
