// The order of work for programs whose subtrees of the root take long.
//
// Switches to one thread at consecutive steps mostly lead to the same orders of the dependent
// operations, so an executor that has run one such subtree gets the next ones cheaply. In key order
// the subtrees of all other threads lie between them. So a lease ends with its subtree, and its
// slot continues with the same thread at the previous step. Such a sequence is a chain.
#pragma once

#include "cluster/coordinator/program_snapshot.h"

namespace heddle {

// Returns the end of the subtree that `lease` is running, if that may belong to a chain.
std::optional<Prefix> find_current_subtree_end(const Lease& lease);

// Hands out the free keys of one pass during one round.
class SubtreeSelector {
 public:
  SubtreeSelector(const std::vector<Prefix>& partition_keys, const PassSnapshot& pass,
                  RangeSet free_keys);

  bool is_free(const Prefix& key) const { return free_keys_.contains(key); }

  // Takes the first free keys of `range` that lie in one partition.
  std::optional<KeyRange> take_keys(const KeyRange& range);

  // Call for each chain that continues with the subtree `entry` in this round.
  void add_head(const PrefixEntry& entry);

  // Takes keys for a new chain, far from the running ones. Only workers know which subtrees exist,
  // so the range may have none, or several unless `has_further_slots`.
  std::optional<KeyRange> take_chain_start(bool has_further_slots);

 private:
  // The thread and the step of the subtree that a chain is running.
  using ChainHead = std::pair<uint32_t, uint32_t>;

  // Computes the missing values of lookaheads_.
  void measure_lookaheads();
  bool is_in_lookahead(const PrefixEntry& entry) const;
  // Returns the first free keys at `step` that are in no lookahead.
  std::optional<KeyRange> find_unapproached_keys(uint32_t step) const;
  // Takes keys at a step that is a multiple of `min_alignment` or a higher power of two.
  std::optional<KeyRange> take_aligned_start(uint32_t min_alignment, bool has_further_slots);
  // Adds the best step of each free range within `range` to start_steps_.
  void add_start_steps(const KeyRange& range);

  const std::vector<Prefix>& partition_keys_;
  RangeSet free_keys_;
  // The highest values in the cursors of the running leases.
  uint32_t max_step_ = 0;
  uint32_t max_thread_ = 0;
  // The lookahead of a chain is the free subtrees that it would run next. This has their number.
  std::map<ChainHead, std::optional<uint32_t>> lookaheads_;
  // The alignment and the step of each candidate, with its free range.
  std::multimap<std::pair<uint32_t, uint32_t>, KeyRange, std::greater<>> start_steps_;
  bool has_start_steps_ = false;
};

}  // namespace heddle
