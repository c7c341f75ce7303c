// A replica's length and the term of its leader, changed together so that a leader cannot extend
// the replica after its successor has read the length.
#pragma once

#include <atomic>
#include <cstdint>

namespace replication {

class FencedReplica {
 public:
  // Rejects all later writes of terms below `term`, and returns the length.
  uint32_t fence_earlier_terms(uint32_t term) {
    State state = state_.load();
    while (state.term < term && !state_.compare_exchange_weak(state, {term, state.length})) {
    }
    return state.length;
  }

  // Returns false if the replica has been fenced by a term above `term`.
  bool try_set_length(uint32_t term, uint32_t length) {
    State state = state_.load();
    do {
      if (state.term > term) return false;
    } while (!state_.compare_exchange_weak(state, {term, length}));
    return true;
  }

  uint32_t get_length() const { return state_.load().length; }

 private:
  struct State {
    uint32_t term;
    uint32_t length;
  };

  std::atomic<State> state_{State{0, 0}};
};

}  // namespace replication
