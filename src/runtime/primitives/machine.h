// What the scheduler needs from an executor: running guest code, and access to guest memory.
#pragma once

#include <span>

#include "runtime/abi/transitions.h"
#include "runtime/access/access_set.h"

namespace heddle::runtime {

// A segment is the run of one thread from the reply to one request to its next request. A step has
// one or more.
struct SegmentResult {
  Context context;
  Request request;
  std::span<const PageAccess> accesses;
  bool has_shared_write = false;  // An instrumented write outside the thread's own stack.
};

class Machine {
 public:
  virtual ~Machine() = default;

  // The result is valid until the next call. Its request is never Service::kSystemCall.
  virtual const SegmentResult& run_segment(ThreadId thread, const Context& context, Word reply) = 0;

  // These return false if the access faults. `size` is at most sizeof(Word).
  virtual bool read_word(uint64_t address, uint32_t size, Word& value) = 0;
  virtual bool write_word(uint64_t address, uint32_t size, Word value) = 0;

  // Lets the host read `range` directly, until the next call of another function.
  virtual void load_memory(AddressRange range) = 0;

  // Called before a thread's stack and TLS are first used.
  virtual void prepare_thread(ThreadId thread) = 0;
};

}  // namespace heddle::runtime
