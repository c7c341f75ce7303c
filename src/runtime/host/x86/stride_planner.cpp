#include "runtime/host/x86/stride_planner.h"

#include <algorithm>
#include <map>
#include <optional>

#include "runtime/host/support/unwinder.h"
#include "runtime/host/x86/access_marks.h"
#include "runtime/host/x86/value_tracker.h"

namespace heddle::runtime {
namespace {

constexpr int64_t kMaxStride = 512;
constexpr int64_t kMaxPointerOffset = 1024;

// One kind of access by one operand, in an arbitrary iteration.
struct LoopAccess {
  size_t block_number;  // In the loop's body.
  size_t position;
  uint8_t access_bit;  // For GuestOperation::strided_accesses.
  MemoryOperand operand;
  uint8_t marks;
  SymbolicValue address;
  SymbolicValue stack_pointer;
  int64_t stride = 0;  // 0 unless it is constant and each iteration makes the access.
  bool is_strided = false;
};

class StridePlanner {
 public:
  StridePlanner(Fragment& fragment, std::vector<BlockIndex> body)
      : fragment_(fragment), body_(std::move(body)), header_(body_.front()) {}

  // Returns false if the loop has no stream, or cannot run as a StridedLoop.
  bool analyze_loop(StridedLoop& loop) {
    if (!select_counter(loop)) return false;
    find_unconditional_blocks();
    ValueTracker values;
    const SymbolicValue stack_pointer = values.get_value(kRsp);
    accesses_ = interpret_iteration(values, 1);
    if (values.get_value(kRsp) != stack_pointer) return false;
    const std::vector<LoopAccess> next_accesses = interpret_iteration(values, 2);
    for (size_t index = 0; index < accesses_.size(); ++index) {
      LoopAccess& access = accesses_[index];
      if (follows_write(index)) access.marks &= ~kInput;
      const SymbolicValue& next = next_accesses[index].address;
      if (next.symbol == access.address.symbol && is_unconditional_[access.block_number] &&
          access.stack_pointer.symbol == stack_pointer.symbol) {
        access.stride = static_cast<int64_t>(next.offset - access.address.offset);
      }
    }
    for (const LoopAccess& access : accesses_) add_pointer(access, loop);
    list_strided_accesses(loop);
    return !loop.accesses.streams.empty();
  }

  // Adds the blocks that count the iterations with marks and then continue in a copy without them.
  void add_unmarked_copy(const StridedLoop& loop) {
    const BlockIndex copy = fragment_.copy_blocks(body_);
    const auto make_operation = [&](Flow flow) {
      const bool moves_counter = flow == Flow::kLoadCounter || flow == Flow::kStoreCounter;
      return GuestOperation{.instruction = {.flow = flow,
                                            .condition = kNotZero,
                                            .changes = moves_counter ? to_state(loop.counter) : 0},
                            .loop = &loop};
    };
    const auto add_block = [&](Flow flow, std::vector<BlockIndex> successors, bool is_frequent) {
      return fragment_.add_block(
          {.operations = {make_operation(flow)},
           .successors = std::move(successors),
           .execution_count = is_frequent ? fragment_.blocks[header_].execution_count : 0});
    };
    const BlockIndex start = add_block(Flow::kLoadCounter, {copy}, true);
    const BlockIndex extension = add_block(Flow::kExtendLoop, {header_, start}, false);
    const BlockIndex pause = add_block(Flow::kStoreCounter, {extension}, false);
    const BlockIndex unmarked_latch = add_block(Flow::kCountUnmarkedIteration, {pause, copy}, true);
    const BlockIndex marked_latch =
        add_block(Flow::kCountMarkedIteration, {extension, header_}, true);
    const BlockIndex preheader = add_block(Flow::kStartLoop, {header_}, true);
    for (const BlockIndex predecessor : fragment_.blocks[header_].predecessors) {
      std::ranges::replace(fragment_.blocks[predecessor].successors, header_,
                           predecessor < header_ ? preheader : marked_latch);
    }

    StridedLoop::Progress progress;
    for (size_t number = 0; number < body_.size(); ++number) {
      remove_marks(number, fragment_.blocks[copy + number], loop, progress);
      std::vector<BlockIndex> successors = fragment_.blocks[copy + number].successors;
      for (BlockIndex& successor : successors) {
        if (successor == copy) {
          successor = unmarked_latch;
        } else if (successor - copy >= body_.size()) {
          successor = add_block(Flow::kStoreCounter, {successor}, false);
          fragment_.blocks[successor].operations.push_back(make_operation(Flow::kEndLoop));
          fragment_.blocks[successor].operations.back().progress = progress;
        }
      }
      fragment_.blocks[copy + number].successors = successors;
    }
    add_recording(loop);
  }

 private:
  size_t get_block_number(BlockIndex index) const {
    return std::ranges::find(body_, index) - body_.begin();
  }

  // The counter is a register that the loop does not use. Counting changes the flags.
  bool select_counter(StridedLoop& loop) const {
    const std::vector<GuestOperation>& first_operations = fragment_.blocks[header_].operations;
    if (first_operations.empty() || (first_operations[0].free_state & kAllFlags) != kAllFlags) {
      return false;
    }
    StateSet unused = 0xffff & ~to_state(kRsp);
    for (const BlockIndex index : body_) {
      if (index != header_ && fragment_.is_loop_header(index)) return false;
      for (const GuestOperation& operation : fragment_.blocks[index].operations) {
        const Instruction& instruction = operation.instruction;
        if (instruction.may_reach_host() || instruction.flow == Flow::kProbeSearch) return false;
        unused &=
            ~(instruction.uses | (instruction.flow != Flow::kCallback ? instruction.changes : 0));
      }
    }
    if (unused == 0) return false;
    loop.counter =
        (unused & to_state(kR10)) != 0 ? kR10 : static_cast<Register>(std::bit_width(unused) - 1);
    return true;
  }

  // A block runs in each whole iteration if no edge of the loop skips it.
  void find_unconditional_blocks() {
    size_t furthest_target = 0;
    for (size_t number = 0; number < body_.size(); ++number) {
      is_unconditional_.push_back(furthest_target == number);
      for (const BlockIndex successor : fragment_.blocks[body_[number]].successors) {
        const size_t target = get_block_number(successor);
        if (target == body_.size()) continue;
        furthest_target = std::max(furthest_target, target == 0 ? body_.size() : target);
      }
    }
  }

  // Advances `values` from the header to the header, and returns the accesses in between.
  std::vector<LoopAccess> interpret_iteration(ValueTracker& values, uint64_t iteration) const {
    std::vector<LoopAccess> accesses;
    // The last element is for the back edges.
    std::vector<std::optional<ValueTracker>> initial_values(body_.size() + 1);
    const auto make_point = [&](size_t number, size_t position) {
      return iteration << 48 | number << 24 | position;
    };
    initial_values[0] = values;
    for (size_t number = 0; number < body_.size(); ++number) {
      const Block& block = fragment_.blocks[body_[number]];
      values = *initial_values[number];
      for (size_t position = 0; position < block.operations.size(); ++position) {
        const Instruction& instruction = block.operations[position].instruction;
        list_accesses(instruction, values, {number, position}, accesses);
        values.apply_instruction(instruction, make_point(number, position + 1));
      }
      for (const BlockIndex successor : block.successors) {
        size_t target = get_block_number(successor);
        if (target == body_.size()) continue;
        if (target == 0) target = body_.size();
        if (!initial_values[target]) initial_values[target] = values;
        ValueTracker& joined = *initial_values[target];
        joined.forget_registers(joined.find_different_registers(values), make_point(target, 0));
        joined.intersect_memory(values);
      }
    }
    values = *initial_values.back();
    return accesses;
  }

  // `access` has the instruction's position.
  static void list_accesses(const Instruction& instruction, const ValueTracker& values,
                            LoopAccess access, std::vector<LoopAccess>& accesses) {
    for_each_access(instruction, [&](const MemoryOperand& operand, uint8_t marks, uint8_t bit) {
      access.access_bit = bit;
      access.operand = operand;
      access.marks = marks;
      access.address = values.get_address(operand);
      access.stack_pointer = values.get_value(kRsp);
      accesses.push_back(access);
    });
  }

  // Whether each iteration writes the bytes of access `index` before it makes that access.
  bool follows_write(size_t index) const {
    const LoopAccess& access = accesses_[index];
    return std::ranges::any_of(std::span(accesses_).first(index), [&](const LoopAccess& write) {
      return (write.marks & kWritten) != 0 && is_unconditional_[write.block_number] &&
             write.address == access.address && write.operand.size >= access.operand.size;
    });
  }

  static bool shares_pointer(const LoopAccess& access, const LoopAccess& first) {
    return access.stride == first.stride && access.address.symbol == first.address.symbol &&
           access.address.offset - first.address.offset + kMaxPointerOffset < 2 * kMaxPointerOffset;
  }

  // Adds the streams of the accesses near `first`, whose operand gives their pointer.
  void add_pointer(const LoopAccess& first, StridedLoop& loop) {
    const auto is_known = [&](const LoopAccess* known) { return shares_pointer(first, *known); };
    if (first.stride == 0 || first.stride < -kMaxStride || first.stride > kMaxStride ||
        pointers_.size() == StridedAccesses::kMaxPointerCount ||
        std::ranges::any_of(pointers_, is_known)) {
      return;
    }
    std::map<uint8_t, std::vector<LoopAccess*>> accesses_by_marks;
    for (LoopAccess& access : accesses_) {
      if (!access.is_strided && shares_pointer(access, first) &&
          std::ranges::none_of(
              pointers_, [&](const LoopAccess* known) { return shares_pointer(access, *known); })) {
        accesses_by_marks[access.marks].push_back(&access);
      }
    }
    StridedAccesses::Pointer pointer{static_cast<int32_t>(first.stride), INT32_MAX, INT32_MIN, 0};
    for (auto& [marks, accesses] : accesses_by_marks) {
      const std::optional<StridedAccesses::Access> stream = join_accesses(accesses, first);
      if (!stream) continue;
      for (LoopAccess* access : accesses) access->is_strided = true;
      pointer.begin_offset = std::min(pointer.begin_offset, stream->offset);
      pointer.end_offset = std::max<int32_t>(pointer.end_offset, stream->offset + stream->size);
      pointer.marks |= marks;
      add_stream(*stream, loop.accesses.streams);
    }
    if (pointer.marks == 0) return;
    pointers_.push_back(&first);
    loop.accesses.pointers.push_back(pointer);
    loop.operands.push_back(first.operand);
  }

  static StridedAccesses::Access to_strided_access(const LoopAccess& access,
                                                   const LoopAccess& first, size_t pointer_index) {
    return {static_cast<uint32_t>(pointer_index),
            static_cast<int32_t>(access.address.offset - first.address.offset), access.operand.size,
            access.marks};
  }

  // Returns the union of `accesses` if it has no gap, and leaves none to the next iteration's.
  std::optional<StridedAccesses::Access> join_accesses(std::span<LoopAccess* const> accesses,
                                                       const LoopAccess& first) const {
    std::vector<StridedAccesses::Access> parts;
    for (const LoopAccess* access : accesses) {
      parts.push_back(to_strided_access(*access, first, pointers_.size()));
    }
    std::ranges::sort(parts, {}, &StridedAccesses::Access::offset);
    StridedAccesses::Access stream = parts.front();
    for (const StridedAccesses::Access& part : parts) {
      const uint32_t distance = part.offset - stream.offset;
      if (distance > stream.size) return std::nullopt;
      stream.size = std::max(stream.size, distance + part.size);
    }
    return stream.size >= std::abs(first.stride) ? std::optional(stream) : std::nullopt;
  }

  // A callback's stream joins that of the accesses that it announces.
  static void add_stream(const StridedAccesses::Access& stream,
                         std::vector<StridedAccesses::Access>& streams) {
    const auto is_write = [](uint8_t marks) { return (marks & (kWritten | kCheckedWrite)) != 0; };
    for (StridedAccesses::Access& known : streams) {
      if (known.pointer_index == stream.pointer_index && known.offset == stream.offset &&
          known.size == stream.size && is_write(known.marks) == is_write(stream.marks)) {
        known.marks |= stream.marks;
        return;
      }
    }
    streams.push_back(stream);
  }

  void list_strided_accesses(StridedLoop& loop) const {
    for (const LoopAccess& access : accesses_) {
      const Instruction& instruction =
          fragment_.blocks[body_[access.block_number]].operations[access.position].instruction;
      if (instruction.flow == Flow::kCallback) {
        ++loop.max_callback_count;
        loop.unconditional_callback_count += is_unconditional_[access.block_number] ? 1 : 0;
        loop.may_keep_avx512_state &=
            !is_unconditional_[access.block_number] || is_runtime_code(instruction.address);
      }
      if (!access.is_strided) {
        loop.accesses.has_other_writes |= (access.marks & kWritten) != 0;
        continue;
      }
      const auto pointer = std::ranges::find_if(
          pointers_, [&](const LoopAccess* first) { return shares_pointer(access, *first); });
      loop.accesses.accesses.push_back(
          to_strided_access(access, **pointer, pointer - pointers_.begin()));
      // A tail call of a callback has pushed a return address.
      const auto stack_offset = static_cast<int32_t>(access.stack_pointer.offset);
      const bool is_tail_call =
          instruction.flow == Flow::kCallback && (instruction.kills & kReturnSlot) == 0;
      loop.min_stack_offset = std::min(loop.min_stack_offset, stack_offset);
      loop.max_stack_offset =
          std::max(loop.max_stack_offset, stack_offset + (is_tail_call ? 8 : 0));
    }
  }

  // `block` is the copy of block `number`. Advances `progress` to its end.
  void remove_marks(size_t number, Block& block, const StridedLoop& loop,
                    StridedLoop::Progress& progress) const {
    for (GuestOperation& operation : block.operations) {
      operation.free_state &= ~to_state(loop.counter);
      if (operation.instruction.flow != Flow::kCallback) continue;
      operation.accounting = is_unconditional_[number] ? CallbackAccounting::kPerIteration
                                                       : CallbackAccounting::kConditional;
      progress.callback_count += is_unconditional_[number] ? 1 : 0;
    }
    for (const LoopAccess& access : accesses_) {
      if (access.block_number != number || !access.is_strided) continue;
      block.operations[access.position].strided_accesses |= access.access_bit;
      ++progress.access_count;
    }
  }

  // The iterations with marks store the registers of each pointer's operand.
  void add_recording(const StridedLoop& loop) {
    for (size_t index = pointers_.size(); index-- != 0;) {
      const LoopAccess& first = *pointers_[index];
      std::vector<GuestOperation>& operations =
          fragment_.blocks[body_[first.block_number]].operations;
      operations.insert(
          operations.begin() + static_cast<ptrdiff_t>(first.position),
          {.instruction = {.flow = Flow::kRecordPointer, .immediate = index}, .loop = &loop});
    }
  }

  Fragment& fragment_;
  const std::vector<BlockIndex> body_;
  const BlockIndex header_;
  std::vector<bool> is_unconditional_;       // By the number of a block in the body.
  std::vector<LoopAccess> accesses_;         // In program order.
  std::vector<const LoopAccess*> pointers_;  // The first access near each.
};

}  // namespace

void plan_strided_loops(Fragment& fragment, std::deque<StridedLoop>& loops) {
  // The new blocks leave the order and the predecessors within the other innermost loops valid.
  std::vector<std::pair<StridePlanner, StridedLoop*>> planners;
  planners.reserve(fragment.blocks.size());
  for (BlockIndex header = 0; header < fragment.blocks.size(); ++header) {
    if (!fragment.is_loop_header(header)) continue;
    std::vector<BlockIndex> body = fragment.list_loop_blocks(header);
    if (body.empty()) continue;
    auto& [planner, loop] =
        planners.emplace_back(StridePlanner(fragment, std::move(body)), &loops.emplace_back());
    if (planner.analyze_loop(*loop)) continue;
    planners.pop_back();
    loops.pop_back();
  }
  for (auto& [planner, loop] : planners) planner.add_unmarked_copy(*loop);
  fragment.merge_blocks();
}

}  // namespace heddle::runtime
