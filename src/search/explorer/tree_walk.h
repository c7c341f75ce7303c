// The walk of one pass over a key range of a schedule tree.
//
// It seeks from the root to the first key and visits what TreeLimits::get_pass_filter selects. A
// batch holds the first unexecuted prefixes in key order, from all levels of the tree, because most
// nodes have too few children to amortize an executor call. Executions wait in the tree until all
// lower keys are done, so the memory is bounded by the batch size times the depth.
#pragma once

#include <list>

#include "search/explorer/range_walk.h"
#include "search/schedule/tree.h"

namespace heddle {

class TreeWalk final : public RangeWalk {
 public:
  TreeWalk(uint32_t pass, std::optional<uint32_t> max_switches, KeyRange range);
  TreeWalk(const TreeWalk&) = delete;
  TreeWalk& operator=(const TreeWalk&) = delete;

  void plan_batch(size_t max_count) override;
  const Prefix* find_planned_ancestor() const override;
  std::vector<const Record*> list_ancestors() const override;
  std::vector<Execution> execute_batch(Executor& executor, uint32_t time_budget_ms) const override;
  void accept_executions(std::vector<Execution> executions, const ExecutionSink& sink) override;
  KeyRange get_remaining_range() const override;
  std::vector<RangePiece> propose_pieces(size_t max_piece_count) const override;
  void shrink_range(const Prefix& end_key) override;

 private:
  struct Node {
    // Until is_executed, the record has only the prefix and the expected preemption count.
    Execution execution;
    bool is_executed = false;
    std::list<Node> children;  // Those that are planned and whose subtrees are not yet emitted.
    ChildCursor next_child;    // The first child after `children`.
    // The values of emitted_count_ after this node, and after its last finished child's subtree.
    uint64_t entry_count = 0;
    uint64_t finished_count = 0;

    const Prefix& get_prefix() const { return execution.record.prefix; }
  };

  // Consecutive unvisited children of one node, with equal estimated subtree sizes.
  struct SiblingGroup {
    const Node* parent;
    ChildCursor first_child;
    uint64_t child_count;
    double subtree_size;
  };

  ChildCursor find_first_child(const Node& parent) const;
  // Returns null if `parent` has no further child in the range.
  Node* append_next_child(Node& parent) const;
  void collect_unexecuted_nodes(Node& node, size_t max_count);
  void store_execution(Node& node, Execution execution) const;
  void emit_executions(const ExecutionSink& sink);
  std::vector<SiblingGroup> list_remaining_siblings() const;

  TreeLimits limits_;  // The bound is the pass.
  KeyRange range_;
  Node root_;
  // From the root to the first node that is not emitted; empty at the end of the walk.
  std::vector<Node*> path_{&root_};
  uint64_t emitted_count_ = 0;
  std::vector<Node*> batch_nodes_;
  std::vector<Prefix> batch_prefixes_;  // It never shrinks, so that its buffers are reused.
};

// A batch amortizes the executor call, but departs from key order, which costs cache hits.
size_t choose_batch_size(double schedule_time_us);

}  // namespace heddle
