#include "runtime/host/x86/fragment_builder.h"

#include <cstring>
#include <map>
#include <queue>
#include <set>

#include "runtime/abi/scope_table.h"
#include "runtime/host/x86/if_conversion.h"

namespace heddle::runtime {
namespace {

constexpr size_t kMaxBlockLength = 120;
constexpr size_t kMaxFragmentLength = 500;
constexpr size_t kMaxInlineDepth = 6;
// A colder block is left out, so the first fragment of nested loops has only the inner one.
constexpr uint64_t kMinExecutionCount = kHotExecutionCount / 3;

// These functions of the runtime write to no stack outside their own frames.
bool keeps_return_address(uint64_t function) {
  return std::ranges::count(
             std::array{to_address(std::memcmp), to_address(heddle_check_read),
                        to_address(heddle_check_write), to_address(heddle_mark_reused_block),
                        to_address(heddle_mark_freed_block), to_address(heddle_pop_temporary_block),
                        to_address(__heddle_begin_scope), to_address(__heddle_end_scope)},
             function) != 0;
}

class FragmentBuilder {
 public:
  // Blocks are added while the fragment has fewer than `max_length` instructions.
  FragmentBuilder(GuestCode& code, const BlockProfile& profile, const BoundaryTest& is_boundary,
                  size_t max_length)
      : code_(code), profile_(profile), is_boundary_(is_boundary), max_length_(max_length) {}

  Fragment build_fragment(uint64_t address) {
    fragment_.add_block({.successors = {0}, .execution_count = get_execution_count(address)});
    pending_edges_.push({1.0, 0, 0, {address, {}}, false});
    while (!pending_edges_.empty()) {
      const Edge edge = pending_edges_.top();
      pending_edges_.pop();
      const BlockIndex target = find_or_add_block(edge);
      fragment_.blocks[edge.source].successors[edge.number] = target;
    }
    fragment_.merge_blocks();
    return std::move(fragment_);
  }

 private:
  struct Position {
    uint64_t address;
    std::vector<uint64_t> return_addresses;  // Of the inlined calls, outermost first.

    bool operator<(const Position& other) const {
      return address != other.address
                 ? address < other.address
                 : std::ranges::lexicographical_compare(return_addresses, other.return_addresses);
    }
  };

  struct Edge {
    double probability;  // Of reaching it from the entry without repeating a block.
    BlockIndex source;
    uint32_t number;  // Among the successors of `source`.
    Position target;
    bool is_conditional;

    bool operator<(const Edge& other) const { return probability < other.probability; }
  };

  uint64_t get_execution_count(uint64_t address) const { return profile_(address).value_or(0); }

  BlockIndex find_or_add_block(const Edge& edge) {
    const Position& position = edge.target;
    if (const auto known = indexes_.find(position); known != indexes_.end()) return known->second;
    const uint64_t count = edge.is_conditional ? get_execution_count(position.address)
                                               : fragment_.blocks[edge.source].execution_count;
    const bool is_recursive =
        !position.return_addresses.empty() &&
        std::ranges::count(position.return_addresses, position.return_addresses.back()) > 1;
    if (length_ >= max_length_ || (edge.is_conditional && count < kMinExecutionCount) ||
        is_recursive || position.return_addresses.size() > kMaxInlineDepth ||
        (length_ != 0 && is_boundary_(position.address))) {
      return add_exit({.address = position.address,
                       .target = position.address,
                       .flow = Flow::kJump,
                       .uses = code_.find_live_state(position.address, kAllState)});
    }
    const BlockIndex index = fragment_.add_block({.execution_count = count});
    fragment_.block_addresses.push_back(position.address);
    // Each iteration of a basic block must pass its counter.
    if (max_length_ > 1) indexes_[position] = index;
    add_successors(index, list_instructions(position.address, fragment_.blocks[index]), edge);
    return index;
  }

  BlockIndex add_exit(const Instruction& instruction) {
    return fragment_.add_block({.operations = {{instruction}}, .is_exit = true});
  }

  // Returns the last instruction.
  const Instruction& list_instructions(uint64_t address, Block& block) {
    std::optional<uint64_t> size_argument;  // The constant in rsi.
    for (;; ++length_) {
      const Instruction& instruction = code_.get_instruction(address);
      block.add_instruction(instruction);
      if (instruction.is_guessed_callback() && size_argument == instruction.callback->size) {
        block.operations.back().instruction.target = 0;
      }
      if ((instruction.changes & to_state(kRsi)) != 0) {
        size_argument =
            instruction.moves_immediate() ? std::optional(instruction.immediate) : std::nullopt;
      }
      address = instruction.next;
      if (!instruction.falls_through() || instruction.flow == Flow::kBranch ||
          block.operations.size() == kMaxBlockLength || profile_(address) ||
          is_boundary_(address)) {
        ++length_;
        return instruction;
      }
    }
  }

  void add_edge(Edge edge) {
    std::vector<BlockIndex>& successors = fragment_.blocks[edge.source].successors;
    edge.number = successors.size();
    successors.push_back(0);
    pending_edges_.push(std::move(edge));
  }

  // `edge` leads to block `index`, which ends with `last`.
  void add_successors(BlockIndex index, const Instruction& last, Edge edge) {
    edge.source = index;
    edge.is_conditional = false;
    switch (last.flow) {
      case Flow::kBranch:
        return add_branch_edges(last, edge);
      case Flow::kReturn:
        if (!edge.target.return_addresses.empty()) add_inlined_return(last, edge);
        return;
      case Flow::kCall:
        if (keeps_return_address(last.target)) unguarded_returns_.insert(last.next);
        edge.target.return_addresses.push_back(last.next);
        edge.target.address = last.target;
        return add_edge(edge);
      case Flow::kJump:
        fragment_.blocks[index].operations.pop_back();
        edge.target.address = last.target;
        return add_edge(edge);
      default:
        edge.target.address = last.next;
        if (last.falls_through()) add_edge(edge);
    }
  }

  void add_branch_edges(const Instruction& branch, Edge edge) {
    const uint64_t total_count =
        get_execution_count(branch.next) + get_execution_count(branch.target);
    const double probability = edge.probability / static_cast<double>(total_count + 1);
    edge.is_conditional = true;
    for (const uint64_t address : {branch.next, branch.target}) {
      edge.target.address = address;
      edge.probability = probability * static_cast<double>(get_execution_count(address));
      add_edge(edge);
    }
  }

  // The guest may have changed its return address, so an exit has the original instruction.
  void add_inlined_return(const Instruction& original, Edge edge) {
    edge.target.address = edge.target.return_addresses.back();
    edge.target.return_addresses.pop_back();
    Instruction pop = original;
    pop.flow = Flow::kInlinedReturn;
    pop.operand_count = 0;
    if (unguarded_returns_.contains(edge.target.address)) {
      fragment_.blocks[edge.source].operations.back().instruction = pop;
      return add_edge(edge);
    }
    const uint64_t count = fragment_.blocks[edge.source].execution_count;
    const BlockIndex match = fragment_.add_block({.operations = {{pop}}, .execution_count = count});
    const BlockIndex mismatch = add_exit(original);

    Block& block = fragment_.blocks[std::exchange(edge.source, match)];
    block.successors = {match, mismatch};
    Instruction& guard = block.operations.back().instruction;
    guard.flow = Flow::kReturnGuard;
    guard.target = edge.target.address;
    guard.changes = 0;
    guard.stack_adjustment = 0;
    add_edge(edge);
  }

  GuestCode& code_;
  const BlockProfile& profile_;
  const BoundaryTest& is_boundary_;
  const size_t max_length_;
  Fragment fragment_;
  std::map<Position, BlockIndex> indexes_;
  std::set<uint64_t> unguarded_returns_;  // Return addresses.
  std::priority_queue<Edge> pending_edges_;
  size_t length_ = 0;
};

}  // namespace

Fragment build_basic_fragment(GuestCode& code, uint64_t address, const BoundaryTest& is_boundary) {
  const BlockProfile profile = [](uint64_t /*address*/) { return std::nullopt; };
  return FragmentBuilder(code, profile, is_boundary, 1).build_fragment(address);
}

Fragment build_optimized_fragment(GuestCode& code, uint64_t address, const BlockProfile& profile,
                                  const BoundaryTest& is_boundary) {
  Fragment fragment =
      FragmentBuilder(code, profile, is_boundary, kMaxFragmentLength).build_fragment(address);
  convert_branches(fragment);
  return fragment;
}

}  // namespace heddle::runtime
