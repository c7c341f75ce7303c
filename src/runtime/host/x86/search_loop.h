// A search loop follows pointers or halves a range, and writes nothing. Its results are reused
// within a segment. docs/contributors/translator.md has the argument that this is exact.
#pragma once

#include <array>
#include <vector>

#include "runtime/host/x86/instruction.h"

namespace heddle::runtime {

struct alignas(kLineSize) SearchResult {
  uint64_t tag;  // SearchLoop::number << 48, plus ControlBlock::search_epoch; or 0.
  int64_t budget_change;
  std::array<uint64_t, 6> words;  // The keys, the results, and the return slot.
};

struct SearchState {
  static constexpr uint32_t kResultCount = 1 << 13;
  static constexpr size_t kMaxWordCount = 14;

  // These describe the running loop.
  uint64_t result_offset;  // In `results`.
  int64_t negated_budget;  // At its start.
  bool is_rejected;        // Its result must not be stored.

  std::array<SearchResult, kResultCount> results;
  // Few loops have more words than a SearchResult.
  std::array<std::array<uint64_t, 8>, kResultCount> further_words;
};

struct SearchLoop {
  // The guest addresses of its entry and its end, and the sets of keys, results and cleared
  // registers.
  std::array<uint64_t, 5> signature{};
  uint64_t number = 0;                      // Equal for equal signatures.
  std::vector<Register> keys;               // The registers that determine the loop's run.
  std::vector<Register> results;            // Those that it may change and that are live after it.
  std::vector<Register> cleared_registers;  // Further results, which are always 0.
  bool has_live_return_slot = false;
  // These are dead before the loop, and the last one is dead after it.
  Register entry_register = kNoRegister;
  Register scratch_register = kNoRegister;
  Register final_register = kNoRegister;
  // Hits raise it and all runs lower it. While it is negative, the loop runs without the table.
  int64_t* credit = nullptr;
};

}  // namespace heddle::runtime
