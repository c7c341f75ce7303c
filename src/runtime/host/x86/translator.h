// Translates the guest's machine code, as it is reached, into code that does the same and also
// marks every byte that it reads or writes. That includes libc, other libraries, intrinsics and
// inline assembly, so a segment's inputs and outputs are known exactly.
//
// A basic block is first translated by itself, with a counter. Once it is hot, an optimized
// fragment replaces it. Both tiers set the same marks and end a part at the same callback.
#pragma once

#include "runtime/host/x86/code_cache.h"
#include "runtime/host/x86/dead_registers.h"
#include "runtime/host/x86/fragment_builder.h"
#include "runtime/host/x86/loops/reduction_runner.h"

namespace heddle::runtime {

// At most one may exist.
class Translator {
 public:
  Translator();

  uint64_t get_translation(uint64_t guest_address) { return get_entry(guest_address).code; }
  DeadRegisterFilter& get_dead_register_filter() { return dead_registers_; }

  // Returns where translated code continues.
  uint64_t handle_exit(uint64_t exit_index, ScratchRegisters& registers);

 private:
  // The translations that start at one guest address.
  struct Entry {
    uint64_t code = 0;                         // The best one.
    uint64_t basic_code = 0;                   // After the counter.
    const int32_t* remaining_count = nullptr;  // Executions until the block is hot.
    bool is_optimized = false;
    bool is_included = false;     // In any optimized fragment.
    std::vector<uint64_t> jumps;  // The ends of those to `code`.
  };

  // The reference is valid until the next call.
  Entry& get_entry(uint64_t guest_address);
  void emit_counter(uint64_t guest_address, Entry& entry, StateSet free_state);
  uint64_t optimize_block(uint64_t guest_address);
  uint64_t link_jump(uint64_t instruction_end, uint64_t guest_address);
  uint64_t add_indirect_entry(uint64_t guest_address);
  uint64_t add_return_entry(uint64_t guest_address);
  uint64_t handle_access_limit(const TranslatorExit& exit, ScratchRegisters& registers);

  GuestCode code_;
  CodeCache cache_;
  ReductionRunner reductions_{cache_, code_};
  const BoundaryTest is_boundary_ =
      std::bind_front(&ReductionRunner::is_loop_boundary, &reductions_);
  DeadRegisterFilter dead_registers_{code_};
  uint64_t part_end_code_ = 0;
  StridedMarker strided_marker_;
  tsl::robin_map<uint64_t, Entry, AddressHash> entries_;
};

}  // namespace heddle::runtime
