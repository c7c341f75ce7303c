// The detector's view of the executor: reading guest memory, and the checks that it can save.
#pragma once

#include <span>

#include "runtime/abi/transitions.h"
#include "runtime/host/detect/word_access.h"

namespace heddle::runtime {

class GuestMemory {
 public:
  virtual ~GuestMemory() = default;

  // Whether the executor answers from an equivalent earlier schedule. Guest memory is then not
  // current, and the race filter has already checked the accesses.
  bool is_predicted() const { return is_predicted_; }

  // Lets the host read `range` directly, until the next call of another function. Outside
  // evaluate_query, this prevents the prediction of the schedule.
  virtual void load_memory(AddressRange range) = 0;

  static AddressRange get_used_stack(ThreadId thread, const Context& context) {
    const AddressRange stack = get_stack_range(thread, context);
    return {context.rsp, stack.contains(context.rsp) ? stack.end : context.rsp + kMebibyte};
  }
  void load_stack(ThreadId thread, const Context& context) {
    load_memory(get_used_stack(thread, context));
  }

  // Returns compute(), or the result of an earlier call. That must depend only on what `query_hash`
  // identifies and on the bytes that it passes to record_query_input. The result is 0 if a
  // prediction has failed; the schedule then ends at its next segment, and is discarded.
  uint64_t evaluate_query(uint64_t query_hash, auto compute) {
    uint64_t result = 0;
    if (!begin_query(query_hash, result)) end_query(result = compute());
    return result;
  }
  virtual void record_query_input(AddressRange /*range*/) {}
  // The word below each of `stack_pointers`, which are never freed, is such an input.
  virtual void record_return_addresses(std::span<const uint64_t> /*stack_pointers*/) {}

  // The race filter checks `access`, which is not one of a segment.
  virtual void record_checked_access(const PageAccess& /*access*/) {}
  virtual void record_checked_word(WordAccess /*access*/) {}

  // These two return true if an earlier schedule shows that the last segment, or `access`, touches
  // no freed byte that needs a report. Otherwise the caller must check that.
  bool is_segment_verified() const { return is_segment_verified_; }
  virtual bool verify_host_access(const PageAccess& /*access*/) { return false; }

 protected:
  // Returns true if `result` is known. Otherwise end_query follows.
  virtual bool begin_query(uint64_t /*query_hash*/, uint64_t& /*result*/) { return false; }
  virtual void end_query(uint64_t /*result*/) {}

  bool is_predicted_ = false;
  bool is_segment_verified_ = false;
};

}  // namespace heddle::runtime
