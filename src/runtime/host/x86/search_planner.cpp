#include "runtime/host/x86/search_planner.h"

#include <algorithm>
#include <optional>

#include "runtime/host/shadow/monitored_code.h"
#include "runtime/host/x86/deferred_effects.h"
#include "runtime/host/x86/search_emitter.h"

namespace heddle::runtime {
namespace {

constexpr StateSet kSearchRegisters = 0xffff & ~to_state(kRsp);
constexpr StateSet kCallbackRegisters = to_state(kR10) | to_state(kR11);
// SearchResult::tag has 16 bits for the number.
constexpr size_t kMaxSearchLoopCount = UINT16_MAX;

std::vector<Register> list_registers(StateSet state) {
  std::vector<Register> registers;
  for_each_bit(state & 0xffff,
               [&](uint64_t index) { registers.push_back(static_cast<Register>(index)); });
  return registers;
}

bool is_search_instruction(const Instruction& instruction) {
  const auto is_plain_read = [](const MemoryOperand& operand) {
    return operand.size == 0 ||
           (operand.size <= sizeof(uint64_t) && !operand.is_written && !operand.is_thread_local &&
            operand.absolute_address == 0 && operand.memory.base != kRsp &&
            operand.memory.displacement < INT32_MAX / 2);
  };
  switch (instruction.flow) {
    case Flow::kCallback:
      return !instruction.is_guessed_callback() && (instruction.kills & kReturnSlot) != 0 &&
             instruction.callback->mark == HEDDLE_MARK_CHECKED_READ &&
             !get_stack_access_flag(instruction);
    case Flow::kNext:
    case Flow::kMove:
      return instruction.has_only_integer_state && (instruction.changes & to_state(kRsp)) == 0 &&
             std::ranges::all_of(instruction.get_operands(), is_plain_read);
    case Flow::kBranch:
    case Flow::kConditionalMove:
    case Flow::kSelectReturnAddress:
      return true;
    default:
      return false;
  }
}

bool adds_constant(const Instruction& instruction) {
  if (instruction.value_operation == ValueOperation::kLoadAddress) {
    const Memory& address = instruction.operands[0].memory;
    return address.base == instruction.destination && address.index == kNoRegister;
  }
  return (instruction.value_operation == ValueOperation::kAdd ||
          instruction.value_operation == ValueOperation::kSubtract) &&
         instruction.source == kNoRegister && instruction.operand_count == 0;
}

// Returns, in ascending order, the blocks from `header` on that are on a cycle through it which has
// only search instructions. A fragment that starts in a search has it in one loop with its
// caller's.
std::vector<BlockIndex> list_search_blocks(const Fragment& fragment, BlockIndex header) {
  const auto list_reached_blocks = [&](std::vector<BlockIndex> Block::*edges) {
    std::vector<BlockIndex> reached;
    const auto add_neighbors = [&](BlockIndex index) {
      for (const BlockIndex next : fragment.blocks[index].*edges) {
        if (next >= header && std::ranges::count(reached, next) == 0 &&
            std::ranges::all_of(fragment.blocks[next].operations, is_search_instruction,
                                &GuestOperation::instruction)) {
          reached.push_back(next);
        }
      }
    };
    add_neighbors(header);
    for (size_t position = 0; position < reached.size(); ++position)
      add_neighbors(reached[position]);
    std::ranges::sort(reached);
    return reached;
  };
  std::vector<BlockIndex> body;
  std::ranges::set_intersection(list_reached_blocks(&Block::successors),
                                list_reached_blocks(&Block::predecessors),
                                std::back_inserter(body));
  return !body.empty() && body.front() == header ? body : std::vector<BlockIndex>();
}

class SearchPlanner {
 public:
  SearchPlanner(Fragment& fragment, std::vector<BlockIndex> body)
      : fragment_(fragment), body_(std::move(body)) {}

  // Returns nullopt unless the loop is a search loop.
  std::optional<SearchLoop> analyze_loop() {
    if (!scan_instructions() || !select_exit_target()) return std::nullopt;
    select_entry();
    if (fragment_.blocks[entry_].operations.empty() ||
        fragment_.blocks[exit_target_].operations.empty())
      return std::nullopt;
    const std::vector<StateSet> live_states = find_live_states(fragment_);
    const StateSet live_before = live_states[entry_];
    const StateSet live_after = live_states[exit_target_];
    key_state_ = live_before & (used_state_ | changed_state_);
    result_state_ = live_after & changed_state_;
    const StateSet cleared = result_state_ & kCallbackRegisters & ~(live_before | assigned_state_);
    const std::vector<Register> dead_before = list_registers(kSearchRegisters & ~live_before);
    const std::vector<Register> dead_after = list_registers(kSearchRegisters & ~live_after);
    SearchLoop loop{.keys = list_registers(key_state_),
                    .results = list_registers(result_state_ & ~cleared),
                    .cleared_registers = list_registers(cleared),
                    .has_live_return_slot = (result_state_ & kReturnSlot) != 0};
    const size_t word_count =
        loop.keys.size() + loop.results.size() + (loop.has_live_return_slot ? 1 : 0);
    if (((live_before | live_after) & kAllFlags) != 0 || (key_state_ & kReturnSlot) != 0 ||
        dead_before.size() < 2 || dead_after.empty() || word_count > SearchState::kMaxWordCount) {
      return std::nullopt;
    }
    loop.entry_register = dead_before[0];
    loop.scratch_register = dead_before[1];
    loop.final_register = dead_after[0];
    loop.signature = {get_guest_address(entry_), get_guest_address(exit_target_), key_state_,
                      result_state_, cleared};
    return loop;
  }

  void add_lookup(const SearchLoop& loop) {
    for (const BlockIndex index : body_) fragment_.blocks[index].is_in_known_search = true;
    const uint64_t count = fragment_.blocks[exit_target_].execution_count;
    const auto add_block = [&](Instruction instruction, std::vector<BlockIndex> successors,
                               uint64_t execution_count) {
      instruction.kills |= kAllFlags;
      instruction.changes = instruction.kills;
      return fragment_.add_block({.operations = {{.instruction = instruction, .search = &loop}},
                                  .successors = std::move(successors),
                                  .execution_count = execution_count});
    };
    const StateSet entry = to_state(loop.entry_register);
    const StateSet scratch = to_state(loop.scratch_register);
    Instruction load{
        .flow = Flow::kLoadSearchResult, .uses = entry, .kills = result_state_ | scratch};
    if (loop.has_live_return_slot) {
      load.operands[load.operand_count++] = {.memory = {kRsp, -8}, .is_written = true, .size = 8};
    }
    const BlockIndex hit = add_block(load, {exit_target_}, count);
    const BlockIndex store = add_block({.flow = Flow::kStoreSearchResult,
                                        .uses = result_state_,
                                        .kills = to_state(loop.final_register)},
                                       {exit_target_}, 0);
    const BlockIndex miss =
        add_block({.flow = Flow::kStartSearch, .uses = key_state_ | entry, .kills = scratch},
                  {add_probing_copy(store)}, 0);
    const BlockIndex lookup = add_block({.flow = Flow::kLookUpSearch,
                                         .condition = kNotZero,
                                         .uses = key_state_,
                                         .kills = entry | scratch},
                                        {hit, miss}, count);
    const BlockIndex bypass =
        add_block({.flow = Flow::kBypassSearch}, {get_entry(fragment_.copy_blocks(body_))}, 0);
    const BlockIndex start =
        add_block({.flow = Flow::kCountSearch, .condition = kSign}, {lookup, bypass}, count);
    for (const BlockIndex predecessor : fragment_.blocks[entry_].predecessors) {
      if (is_in_loop(predecessor)) continue;
      std::ranges::replace(fragment_.blocks[predecessor].successors, entry_, start);
    }
  }

 private:
  bool is_in_loop(BlockIndex index) const { return std::ranges::binary_search(body_, index); }
  // The lookup of another search loop stands for that loop's entry.
  uint64_t get_guest_address(BlockIndex index) const {
    const GuestOperation& first = fragment_.blocks[index].operations.front();
    return first.search != nullptr ? first.search->signature[0] : first.instruction.address;
  }
  // Of the copy of the loop that starts at block `copy`.
  BlockIndex get_entry(BlockIndex copy) const {
    return copy + (std::ranges::find(body_, entry_) - body_.begin());
  }

  // A loop with an induction variable is a scan, for which the stride planner does more.
  bool scan_instructions() {
    StateSet stepped_registers = 0;
    StateSet computed_registers = 0;
    bool has_load = false;
    for (const BlockIndex index : body_) {
      StateSet assigned = 0;
      for (const GuestOperation& operation : fragment_.blocks[index].operations) {
        const Instruction& instruction = operation.instruction;
        used_state_ |= instruction.uses & ~kReturnSlot;
        changed_state_ |= instruction.changes | instruction.kills;
        assigned = instruction.flow == Flow::kCallback ? 0 : assigned | instruction.changes;
        (adds_constant(instruction) ? stepped_registers : computed_registers) |=
            instruction.changes;
        has_load |= instruction.operands[0].size != 0;
      }
      assigned_state_ |= assigned;
    }
    return has_load && (stepped_registers & ~computed_registers & kSearchRegisters) == 0;
  }

  // The edge from the fragment's start is the rarest, and has the lowest source.
  void select_entry() {
    BlockIndex max_source = 0;
    entry_ = body_.front();
    for (const BlockIndex index : body_) {
      for (const BlockIndex source : fragment_.blocks[index].predecessors) {
        if (source <= max_source || is_in_loop(source)) continue;
        max_source = source;
        entry_ = index;
      }
    }
  }

  // Only the runs that end at the most frequent target are stored.
  bool select_exit_target() {
    for (const BlockIndex index : body_) {
      for (const BlockIndex successor : fragment_.blocks[index].successors) {
        const Block& target = fragment_.blocks[successor];
        if (target.is_exit || is_in_loop(successor)) continue;
        if (exit_target_ == 0 ||
            target.execution_count > fragment_.blocks[exit_target_].execution_count) {
          exit_target_ = successor;
        }
      }
    }
    return exit_target_ != 0;
  }

  // Returns the entry of a copy that probes each access, and leads to `store`.
  BlockIndex add_probing_copy(BlockIndex store) {
    const BlockIndex copy = fragment_.copy_blocks(body_);
    for (Block& block : std::span(fragment_.blocks).subspan(copy, body_.size())) {
      block.is_peeled_header = true;
      std::ranges::replace(block.successors, exit_target_, store);
      for (const GuestOperation& operation : std::exchange(block.operations, {})) {
        const Instruction& instruction = operation.instruction;
        // The operand of a probe is neither read nor written, and so gets no marks.
        const MemoryOperand probed = instruction.flow == Flow::kCallback
                                         ? MemoryOperand{.memory = {kRdi}}
                                         : MemoryOperand{.memory = instruction.operands[0].memory,
                                                         .size = instruction.operands[0].size};
        if (instruction.flow == Flow::kCallback || probed.size != 0) {
          block.add_instruction(
              {.flow = Flow::kProbeSearch,
               .uses = to_state(probed.memory.base) | to_state(probed.memory.index),
               .operands = {probed}});
        }
        block.operations.push_back(operation);
      }
    }
    return get_entry(copy);
  }

  Fragment& fragment_;
  const std::vector<BlockIndex> body_;
  BlockIndex entry_ = 0;
  BlockIndex exit_target_ = 0;
  StateSet used_state_ = 0;
  StateSet changed_state_ = 0;
  StateSet assigned_state_ = 0;  // Changed after the last callback of a block.
  StateSet key_state_ = 0;
  StateSet result_state_ = 0;
};

}  // namespace

void plan_search_loops(Fragment& fragment, CodeCache& cache) {
  // Monitored code has other marks.
  if (monitor_marking != MonitorMarking::kOff) return;
  for (BlockIndex header = 1; header < fragment.blocks.size(); ++header) {
    if (!fragment.is_loop_header(header) || fragment.blocks[header].is_in_known_search) continue;
    std::vector<BlockIndex> body = list_search_blocks(fragment, header);
    if (body.empty() || cache.search_loops.size() == kMaxSearchLoopCount) continue;
    SearchPlanner planner(fragment, std::move(body));
    std::optional<SearchLoop> loop = planner.analyze_loop();
    if (!loop) continue;
    // Execution moves between the fragments that include a loop, so they share its results.
    const auto known =
        std::ranges::find(cache.search_loops, loop->signature, &SearchLoop::signature);
    const bool is_new = known == cache.search_loops.end();
    loop->number = is_new ? cache.search_loops.size() + 1 : known->number;
    loop->credit = is_new ? &cache.add_counter<int64_t>(kInitialSearchCredit) : known->credit;
    planner.add_lookup(cache.search_loops.emplace_back(std::move(*loop)));
    fragment.sort_blocks();
    header = 0;
  }
}

}  // namespace heddle::runtime
