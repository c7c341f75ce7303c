// What the scheduler needs from an executor: running guest code, and access to guest memory.
#pragma once

#include <algorithm>
#include <span>
#include <string>

#include "runtime/host/detect/guest_memory.h"
#include "runtime/host/model/page_aliases.h"
#include "runtime/host/model/process_memory.h"
#include "runtime/host/support/hash.h"

namespace heddle::runtime {

struct FusedSteps;
struct FusionPlan;
struct SegmentAccesses;
struct SyncObject;

// A segment is the run of one thread from the reply to one request to its next request. A step has
// one or more.
struct SegmentResult {
  Context context;
  Request request;
  std::span<const PageAccess> accesses;
  bool has_shared_write = false;  // An instrumented write outside the thread's own stack.
  bool is_divisible = false;      // See host/machine/native/segment_parts.h.
  bool has_few_accesses = false;  // They are in at most kMaxFusedLineCount lines.
  // If the segment is memoized, all its accesses, of which `accesses` is a part. A predicted
  // segment lists only those to other threads' stacks, so other functions of them need
  // evaluate_query.
  const SegmentAccesses* memoized_accesses = nullptr;
  std::span<const WatchedAccess> watched_accesses;  // If the segment is memoized.
  HeapActivity heap_activity;
  uint64_t access_count = 0;                // As max_step_accesses counts them.
  uint64_t access_hash = 0;                 // Of the addresses that the segment accesses.
  const FusedSteps* fused_steps = nullptr;  // Only from Machine::run_fused_steps.

  // Functions of `context` and `request`, which the scheduler computes at the first use of a result
  // that ends at an operation. They are valid only in this process.
  struct Arrival {
    SyncObject* object;  // Null until then. It is the one of process 0.
    uint64_t hash;       // As hash_arrival.
  };
  mutable Arrival arrival{};
};

// The write of an operation to its object.
struct WordWrite {
  Word value;
  uint64_t address;
  uint32_t size;
};

// The spin detector hashes the rest of a larger stack only once this part repeats.
inline constexpr uint64_t kStackTopBytes = 1024;

class Machine : public GuestMemory {
 public:
  // The calls from here to the next step are made on behalf of `thread`.
  virtual void begin_step(ThreadId /*thread*/) {}
  // The step's stale read or delayed store precedes the `store_count` newest stores of its object.
  virtual void record_skipped_stores(uint32_t /*store_count*/) {}

  // The result is valid until the next call. Its request is never Service::kSystemCall.
  virtual const SegmentResult& run_segment(ThreadId thread, const Context& context, Word reply) = 0;

  // Runs steps of `plan` from its first operation, at which `thread` is suspended, as one segment.
  // If the result has no `fused_steps`, guest memory is undefined.
  virtual const SegmentResult& run_fused_steps(ThreadId /*thread*/, const Context& /*context*/,
                                               const FusionPlan& /*plan*/) {
    static constexpr SegmentResult kNoSteps{};
    return kNoSteps;
  }

  // These return false if the access faults. `size` is at most sizeof(Word).
  virtual bool read_word(uint64_t address, uint32_t size, Word& value) = 0;
  virtual bool write_word(const WordWrite& write) = 0;
  // As read_word, to decide whether an operation would block. Unlike the other calls, these differ
  // between equivalent schedules.
  virtual bool probe_word(uint64_t address, uint32_t size, Word& value) {
    return read_word(address, size, value);
  }

  // Returns the protection that the kernel model has given to `page`. Call this only after a fault,
  // since it is not predicted.
  virtual PageProtection get_protection(uint64_t /*page*/) const {
    return PageProtection::kReadWrite;
  }
  // Identifies the pages that the guest cannot read although the host can. Call this only in a
  // query without inputs, which no tape answers.
  virtual uint64_t hash_unreadable_pages() const { return 0; }

  // `context` is where the thread's last segment ended. Returns 0 for a stack other than its own.
  uint64_t hash_stack_top(ThreadId thread, const Context& context) {
    const AddressRange stack = get_stack_range(thread, context);
    if (!stack.contains(context.rsp)) return 0;
    return hash_memory({context.rsp, std::min(stack.end, context.rsp + kStackTopBytes)});
  }

  // The result ends before a null byte or a fault.
  std::string read_string(uint64_t address, size_t max_length = 1024) {
    std::string text;
    Word byte = 0;
    while (text.size() < max_length && read_word(address++, 1, byte) && byte != 0) {
      text.push_back(static_cast<char>(byte));
    }
    return text;
  }

  // Never returns 0.
  uint64_t hash_memory(AddressRange range) {
    const auto compute_hash = [&] {
      load_memory(range);
      record_hashed_input(range);
      return hash_bytes(to_pointer(range.begin), range.size());
    };
    return evaluate_query(combine_hashes(range.begin, range.end), compute_hash) | 1;
  }

  // Called before a thread's stack and TLS are first used.
  virtual void prepare_thread(ThreadId thread) = 0;

  // Only a schedule that forks calls this.
  virtual SwitchableMemory& get_switchable_memory() = 0;

  // The accesses of a segment and the objects of operations have canonical addresses.
  PageAliases& get_aliases() { return aliases_; }

 protected:
  // As record_query_input, if the query's result is a hash of these bytes alone.
  virtual void record_hashed_input(AddressRange /*range*/) {}

 private:
  PageAliases aliases_;
};

}  // namespace heddle::runtime
