// Epochs keep an acknowledgement that a storage node gave before it lost its disk from completing a
// majority afterwards.
//
// Each start of a node is a new incarnation, named by a random non-zero number. A peer adopts the
// incarnation before it supplies data to it. If the peer's acknowledgement still names the previous
// incarnation, the peer therefore stored the object before the merge, and the merge includes it. A
// restarted peer has adopted nothing, and agrees with no node until it has heard from it again.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace heddle {

inline constexpr size_t kMaxStorageNodeCount = 9;

// The incarnation of each storage node as one node knows it; 0 if unknown.
using Epoch = std::vector<uint64_t>;

// Bit i stands for storage node i.
using NodeMask = uint32_t;

inline size_t get_majority_count(size_t node_count) { return node_count / 2 + 1; }

// Whether `nodes` contains a majority whose members agree on each other's incarnations. `epochs`
// has the epoch that each node reported.
bool contains_quorum(const std::vector<Epoch>& epochs, NodeMask nodes);

// Throws kInvalidInput unless `node_count` is from 1 to kMaxStorageNodeCount.
void check_storage_node_count(size_t node_count);

}  // namespace heddle
