// Atomic operations and fences. By default an operation reads the newest store of its object, and a
// write becomes the newest. memory_deviations.h has the alternatives.
#pragma once

#include <optional>
#include <utility>

#include "runtime/host/model/primitive.h"

namespace heddle::runtime {

struct AtomicOperands {
  AtomicValue current;  // In memory.
  AtomicValue value;
  Word expected;
  uint64_t size;
};

struct AtomicResult {
  AtomicValue read_value;
  bool is_older = false;  // Whether the operation is a stale read or a delayed store.
  bool has_failed_spuriously = false;
  std::optional<Word> newest_value;  // What the caller must write to memory.
};

AtomicResult execute_atomic_access(Operation& operation, const AtomicOperands& operands);

struct AtomicEffect {
  bool is_write;
  bool is_changed;
  bool is_increase;  // Of the object as a signed integer.

  bool operator==(const AtomicEffect&) const = default;
};

struct NewestAtomicResult {
  uint64_t reply;
  uint64_t state;  // Afterwards.
  AtomicEffect effect;
};

// The values alone, of an operation without a deviation on at most 8 bytes that hold `state`.
NewestAtomicResult compute_newest_result(const Request& request, uint64_t state);

// Preserves the order of signed integers of `size` bytes, which must not be 0.
inline __int128 to_signed_rank(Word state, uint32_t size) {
  return static_cast<__int128>(state << 8 * (sizeof(Word) - size));
}

// Returns false if `request` would leave the current state of its object unchanged.
bool may_change_object(SyncState& sync, const Request& request);

// For a request with kLargeObjectFlag. Returns the reply.
[[gnu::noinline]] Word execute_large_atomic(Operation& operation);

// `order` is a std::memory_order.
void execute_fence(SyncState& sync, ThreadId thread, int order);

// What any thread has done so far happens before what any thread does next.
void execute_process_fence(SyncState& sync, ThreadId thread);

// A seq_cst fence that neither acquires nor releases, as in the kernel's futex code.
[[gnu::noinline]] void add_visibility_fence(SyncState& sync, ThreadId thread);

// An instruction of inline assembly loads from memory after its step, so a stale value stays there
// for one segment. Call this after each segment.
inline void restore_displaced_value(SyncState& sync) {
  if (!sync.displaced_value) [[likely]]
    return;
  const auto [write, stale_value] = *std::exchange(sync.displaced_value, std::nullopt);
  Word value = 0;
  sync.machine.read_word(write.address, write.size, value);
  if (value == stale_value) sync.machine.write_word(write);
}

}  // namespace heddle::runtime
