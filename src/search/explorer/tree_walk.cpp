#include "search/explorer/tree_walk.h"

#include <algorithm>
#include <cmath>

#include "search/explorer/subtree_size.h"

namespace heddle {

TreeWalk::TreeWalk(uint32_t pass, std::optional<uint32_t> max_switches, KeyRange range)
    : limits_{pass, max_switches}, range_(std::move(range)) {}

ChildCursor TreeWalk::find_first_child(const Node& parent) const {
  const Record& record = parent.execution.record;
  ChildCursor cursor(record.switch_points, limits_.get_pass_filter(record, limits_.bound));
  if (cursor.is_valid() && is_proper_ancestor(record.prefix, range_.begin)) {
    cursor.seek_switch(range_.begin[record.prefix.size()]);
  }
  return cursor;
}

TreeWalk::Node* TreeWalk::append_next_child(Node& parent) const {
  if (!parent.next_child.is_valid()) return nullptr;
  Prefix prefix;
  prefix.reserve(parent.get_prefix().size() + 1);
  prefix = parent.get_prefix();
  prefix.push_back(parent.next_child.get_switch());
  if (prefix >= range_.end) {
    parent.next_child = {};
    return nullptr;
  }
  Node& child = parent.children.emplace_back();
  child.execution.record.prefix = std::move(prefix);
  child.execution.record.preemption_count =
      parent.execution.record.preemption_count + parent.next_child.is_preemption();
  parent.next_child.advance_cursor();
  return &child;
}

void TreeWalk::collect_unexecuted_nodes(Node& node, size_t max_count) {
  if (!node.is_executed) return batch_nodes_.push_back(&node);
  for (Node& child : node.children) {
    if (batch_nodes_.size() == max_count || child.get_prefix() >= range_.end) return;
    collect_unexecuted_nodes(child, max_count);
  }
  while (batch_nodes_.size() < max_count) {
    Node* child = append_next_child(node);
    if (child == nullptr) return;
    batch_nodes_.push_back(child);
  }
}

void TreeWalk::plan_batch(size_t max_count) {
  batch_nodes_.clear();
  collect_unexecuted_nodes(root_, max_count);
  batch_prefixes_.resize(std::max(batch_prefixes_.size(), batch_nodes_.size()));
  for (size_t index = 0; index < batch_nodes_.size(); ++index) {
    batch_prefixes_[index] = batch_nodes_[index]->get_prefix();
  }
}

const Prefix* TreeWalk::find_planned_ancestor() const {
  const Prefix& prefix = batch_prefixes_.front();
  return is_proper_ancestor(prefix, range_.begin) ? &prefix : nullptr;
}

std::vector<const Record*> TreeWalk::list_ancestors() const {
  std::vector<const Record*> records;
  for (size_t depth = 0; depth + 1 < path_.size(); ++depth)
    records.push_back(&path_[depth]->execution.record);
  return records;
}

std::vector<Execution> TreeWalk::execute_batch(Executor& executor, uint32_t time_budget_ms) const {
  return executor.execute_schedules({batch_prefixes_.data(), batch_nodes_.size()}, time_budget_ms);
}

void TreeWalk::store_execution(Node& node, Execution execution) const {
  Record& planned = node.execution.record;
  Record& record = execution.record;
  if (!record.divergence && !record.blocked_cause &&
      record.preemption_count != planned.preemption_count) {
    const auto describe = [](const Record& described) {
      return std::to_string(described.preemption_count) + " preemptions in the prefix";
    };
    record = {.divergence = Divergence{std::nullopt, describe(planned), describe(record)}};
  }
  record.prefix = std::move(planned.prefix);
  record.preemption_count = planned.preemption_count;
  node.execution = std::move(execution);
  node.is_executed = true;
  node.next_child = find_first_child(node);
}

void TreeWalk::accept_executions(std::vector<Execution> executions, const ExecutionSink& sink) {
  for (size_t index = 0; index < executions.size(); ++index) {
    store_execution(*batch_nodes_.at(index), std::move(executions[index]));
  }
  emit_executions(sink);
}

void TreeWalk::emit_executions(const ExecutionSink& sink) {
  while (!path_.empty() && path_.back()->is_executed && path_.back()->get_prefix() < range_.end) {
    Node* node = path_.back();
    sink(node->execution);
    if (node->execution.record.blocked_cause) {
      node->children.clear();
      node->next_child = {};
    }
    node->entry_count = node->finished_count = ++emitted_count_;
    while (node->children.empty() && append_next_child(*node) == nullptr) {
      path_.pop_back();
      if (path_.empty()) return;
      node = path_.back();
      node->children.pop_front();
      node->finished_count = emitted_count_;
    }
    path_.push_back(&node->children.front());
  }
}

KeyRange TreeWalk::get_remaining_range() const {
  if (path_.empty()) return {range_.end, range_.end};
  return {std::min(std::max(path_.back()->get_prefix(), range_.begin), range_.end), range_.end};
}

// Nodes past the new end stay in the tree, because a batch in progress may point to them.
void TreeWalk::shrink_range(const Prefix& end_key) {
  const KeyRange remaining = get_remaining_range();
  range_.end = std::clamp(end_key, remaining.begin, remaining.end);
}

// Each level's predicted sizes are scaled by the ratio of the actual to the predicted size of its
// finished subtrees. A level with few of those takes the ratio of the level below it.
std::vector<TreeWalk::SiblingGroup> TreeWalk::list_remaining_siblings() const {
  constexpr double kPriorCount = 4;
  std::vector<SiblingGroup> siblings;
  double scale = 1;
  for (size_t depth = path_.size() - 1; depth-- > 0;) {
    const Node& parent = *path_[depth];
    const PrefixEntry current = path_[depth + 1]->get_prefix().back();
    const PrefixEntry after_current{current.step, current.choice.get_successor()};
    const bool is_current_visited = depth + 2 < path_.size();
    const PrefixEntry end = is_proper_ancestor(parent.get_prefix(), range_.end)
                                ? range_.end[depth]
                                : get_end_key().front();

    const size_t level_start = siblings.size();
    double predicted_finished_count = 0;
    ChildCursor cursor = find_first_child(parent);
    for (const ChildGroup& group : list_child_groups(parent.execution.record, limits_)) {
      const PrefixEntry group_end = std::min(end, group.span->get_step_end(group.first_step));
      predicted_finished_count +=
          group.subtree_size * cursor.seek_switch(std::min(current, group_end));
      if (is_current_visited) cursor.seek_switch(std::min(after_current, group_end));
      const ChildCursor first_child = cursor;
      const uint64_t child_count = cursor.seek_switch(group_end);
      if (child_count > 0)
        siblings.push_back({&parent, first_child, child_count, group.subtree_size});
      if (group_end == end) break;
    }
    scale = (static_cast<double>(parent.finished_count - parent.entry_count) + kPriorCount) /
            (predicted_finished_count + kPriorCount / scale);
    for (SiblingGroup& group : std::span(siblings).subspan(level_start)) {
      if (group.subtree_size > 1) group.subtree_size = std::max(1.0, group.subtree_size * scale);
    }
  }
  return siblings;
}

std::vector<RangePiece> TreeWalk::propose_pieces(size_t max_piece_count) const {
  if (is_finished() || !root_.is_executed || path_.back()->get_prefix() < range_.begin) return {};
  const std::vector<SiblingGroup> siblings = list_remaining_siblings();
  double unassigned_count = 0;  // In the last piece, which is still open, and after it.
  for (const SiblingGroup& group : siblings)
    unassigned_count += group.subtree_size * group.child_count;

  std::vector<RangePiece> pieces{{get_remaining_range(), 0}};
  for (SiblingGroup group : siblings) {
    while (pieces.size() < max_piece_count) {
      RangePiece& piece = pieces.back();
      const double target_count = unassigned_count / (max_piece_count - pieces.size() + 1);
      const double missing_child_count =
          std::max(std::round((target_count - piece.estimated_count) / group.subtree_size),
                   piece.estimated_count > 0 ? 0.0 : 1.0);
      if (missing_child_count >= group.child_count) break;

      for (auto count = static_cast<uint64_t>(missing_child_count); count > 0; --count) {
        group.first_child.advance_cursor();
        --group.child_count;
      }
      piece.estimated_count += missing_child_count * group.subtree_size;
      unassigned_count -= piece.estimated_count;
      piece.range.end = group.parent->get_prefix();
      piece.range.end.push_back(group.first_child.get_switch());
      pieces.push_back({{piece.range.end, range_.end}, 0});
    }
    pieces.back().estimated_count += group.subtree_size * group.child_count;
  }
  return pieces;
}

size_t choose_batch_size(double schedule_time_us) {
  // Long enough to amortize a call; a split discards at most this much work per tree level.
  constexpr double kBatchTimeUs = 2'000;
  constexpr double kMaxScheduleCount = 512;
  return static_cast<size_t>(std::clamp(kBatchTimeUs / schedule_time_us, 1.0, kMaxScheduleCount));
}

}  // namespace heddle
