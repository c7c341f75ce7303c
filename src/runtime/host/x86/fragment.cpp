#include "runtime/host/x86/fragment.h"

#include <algorithm>

namespace heddle::runtime {
namespace {

constexpr size_t kMaxPeeledOperationCount = 900;

void list_postorder(const Fragment& fragment, BlockIndex index, std::vector<bool>& is_visited,
                    std::vector<BlockIndex>& order) {
  is_visited[index] = true;
  for (const BlockIndex successor : fragment.blocks[index].successors) {
    if (!is_visited[successor]) list_postorder(fragment, successor, is_visited, order);
  }
  order.push_back(index);
}

}  // namespace

void Fragment::sort_blocks() {
  std::vector<bool> is_visited(blocks.size());
  std::vector<BlockIndex> order;
  list_postorder(*this, 0, is_visited, order);
  std::ranges::reverse(order);
  std::vector<BlockIndex> new_indexes(blocks.size());
  std::vector<Block> sorted;
  for (const BlockIndex index : order) {
    new_indexes[index] = sorted.size();
    sorted.emplace_back(std::move(blocks[index])).predecessors.clear();
  }
  blocks = std::move(sorted);
  for (BlockIndex index = 0; index < blocks.size(); ++index) {
    for (BlockIndex& successor : blocks[index].successors) {
      successor = new_indexes[successor];
      blocks[successor].predecessors.push_back(index);
    }
  }
}

void Fragment::merge_blocks() {
  sort_blocks();
  for (Block& block : blocks) {
    while (block.successors.size() == 1) {
      Block& next = blocks[block.successors[0]];
      if (next.predecessors.size() != 1) break;
      block.operations.insert(block.operations.end(), next.operations.begin(),
                              next.operations.end());
      block.successors = std::exchange(next.successors, {});
    }
  }
  sort_blocks();
}

void Fragment::peel_loops() {
  size_t peeled_count = 0;
  // Inner loops have later headers, and come first.
  for (BlockIndex header = blocks.size() - 1; header != 0; --header) {
    if (!is_loop_header(header) || std::exchange(blocks[header].is_peeled_header, true)) continue;
    const std::vector<BlockIndex> body = list_loop_blocks(header);
    size_t operation_count = 0;
    for (const BlockIndex index : body) operation_count += blocks[index].operations.size();
    if (body.empty() || peeled_count + operation_count > kMaxPeeledOperationCount) continue;
    peeled_count += operation_count;

    const BlockIndex copied_header = copy_blocks(body);
    for (BlockIndex index = copied_header; index < blocks.size(); ++index) {
      std::ranges::replace(blocks[index].successors, copied_header, header);
    }
    for (const BlockIndex predecessor : blocks[header].predecessors) {
      if (predecessor >= header) continue;
      std::ranges::replace(blocks[predecessor].successors, header, copied_header);
    }
    sort_blocks();
    header = blocks.size();
  }
}

BlockIndex Fragment::add_block(Block block) {
  blocks.push_back(std::move(block));
  return blocks.size() - 1;
}

BlockIndex Fragment::copy_blocks(std::span<const BlockIndex> originals) {
  const BlockIndex first_copy = blocks.size();
  for (const BlockIndex index : originals) add_block(blocks[index]);
  for (BlockIndex copy = first_copy; copy < first_copy + originals.size(); ++copy) {
    for (size_t edge = 0; edge < blocks[copy].successors.size(); ++edge) {
      BlockIndex successor = blocks[copy].successors[edge];
      if (const auto member = std::ranges::find(originals, successor); member != originals.end()) {
        successor = first_copy + (member - originals.begin());
      } else if (blocks[successor].is_exit) {
        successor = add_block(blocks[successor]);
      }
      blocks[copy].successors[edge] = successor;
    }
  }
  return first_copy;
}

bool Fragment::is_loop_header(BlockIndex index) const {
  const std::vector<BlockIndex>& predecessors = blocks[index].predecessors;
  return !predecessors.empty() && predecessors.back() >= index;
}

std::vector<BlockIndex> Fragment::list_loop_blocks(BlockIndex header) const {
  std::vector<BlockIndex> body{header};
  for (size_t position = 0; position < body.size(); ++position) {
    for (const BlockIndex predecessor : blocks[body[position]].predecessors) {
      if (predecessor < header && position != 0) return {};
      if (predecessor >= header && std::ranges::count(body, predecessor) == 0) {
        body.push_back(predecessor);
      }
    }
  }
  std::ranges::sort(body);
  return body;
}

}  // namespace heddle::runtime
