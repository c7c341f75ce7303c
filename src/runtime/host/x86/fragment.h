// A fragment is a control-flow graph of guest code with one entry, and the unit of translation.
// docs/contributors/translator.md lists the passes that build, annotate and emit it.
#pragma once

#include <vector>

#include "runtime/host/x86/search_loop.h"
#include "runtime/host/x86/strided_loop.h"

namespace heddle::runtime {

// The marks of one access. `offset` is from the address of its group's base.
struct MarkedAccess {
  int32_t offset;
  uint8_t size;
  uint8_t marks;
};

// The test of is_below_stack_pointer for one callback. `offset` is from the address of its group's
// base, and `stack_offset` from the stack pointer at the group.
struct FrameCheck {
  int32_t offset;
  int32_t stack_offset;
};

// The accesses of straight-line code whose addresses differ by constants.
struct MarkGroup {
  MemoryOperand base;
  std::vector<MarkedAccess> accesses;  // In program order.
  std::vector<FrameCheck> frame_checks;
  // If not, each of those callbacks has kOutsideStacks, and needs its check only without that mark.
  bool always_checks_frames = false;
};

enum class CallbackAccounting : uint8_t {
  kCharged,       // By this callback's or an earlier one's charged_access_count.
  kPerIteration,  // By a StridedLoop, for each of its iterations.
  kConditional,   // By a StridedLoop, which refunds it unless it runs.
};

struct GuestOperation {
  Instruction instruction;
  // What translated code may overwrite before the instruction.
  StateSet free_state = 0;
  // For a callback: the callbacks from this one on that are subtracted from the access budget here.
  int32_t charged_access_count = 0;
  std::vector<MarkGroup> mark_groups;  // Set before the instruction, in this order.
  CallbackAccounting accounting = CallbackAccounting::kCharged;
  uint8_t strided_accesses = 0;  // The bits of for_each_access whose marks a StridedLoop sets.
  // For the operations on the StridedLoopState.
  const StridedLoop* loop = nullptr;
  StridedLoop::Progress progress;
  const SearchLoop* search = nullptr;  // For the operations on the SearchState.

  bool is_charged_callback() const {
    return instruction.flow == Flow::kCallback && accounting == CallbackAccounting::kCharged;
  }
};

using BlockIndex = uint32_t;

struct Block {
  std::vector<GuestOperation> operations;
  // The second one is the target of the last operation's conditional jump. Without any, the last
  // operation leaves the fragment.
  std::vector<BlockIndex> successors;
  std::vector<BlockIndex> predecessors;
  uint64_t execution_count = 0;  // An estimate.
  // Callbacks that were charged, but do not run on the paths through this block.
  int32_t refunded_access_count = 0;
  // Whether the block is a rarely taken way out of the fragment. It has one predecessor.
  bool is_exit = false;
  bool is_peeled_header = false;
  bool is_in_known_search = false;  // Or in a copy of its loop.

  void add_instruction(const Instruction& instruction) { operations.push_back({instruction}); }
};

struct Fragment {
  // Block 0 is the entry and has no predecessor.
  std::vector<Block> blocks;
  std::vector<uint64_t> block_addresses;  // Of the basic blocks that it includes.

  // Removes unreachable blocks, puts the others in reverse postorder and lists their predecessors.
  // An edge then leads to a higher index unless it closes a loop.
  void sort_blocks();
  // Appends each block to its only predecessor, if it is the only successor.
  void merge_blocks();
  // Emits the first iteration of each loop separately, so the others find its marks set.
  void peel_loops();

  BlockIndex add_block(Block block);
  // Appends copies of `originals` and of their exits. Edges between the originals become edges
  // between the copies. Returns the index of the first copy; the others follow in order.
  BlockIndex copy_blocks(std::span<const BlockIndex> originals);

  // These require sorted blocks.
  bool is_loop_header(BlockIndex index) const;
  // Returns the blocks of the loop in ascending order, or none if it has a second entry.
  std::vector<BlockIndex> list_loop_blocks(BlockIndex header) const;
};

}  // namespace heddle::runtime
