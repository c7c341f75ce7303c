// Runs the iterations of reduction loops for the translator, and reuses their results.
//
// A checksum is computed when data is written and again when it is verified, in another segment,
// often by another thread, at another address and in another inlined copy of the loop. The key of a
// result therefore has only the loop's function, its accumulators and the content that it reads.
#pragma once

#include <tsl/robin_set.h>

#include <memory>

#include "runtime/host/support/system.h"
#include "runtime/host/x86/code_cache.h"
#include "runtime/host/x86/loops/reduction_loop.h"

namespace heddle::runtime {

class ReductionRunner {
 public:
  ReductionRunner(CodeCache& cache, GuestCode& code) : cache_(cache), code_(code) {}

  // Whether a reduction loop starts or ends at `guest_address`. No fragment may contain such an
  // address except as its first, since the loop must be entered through its own.
  bool is_loop_boundary(uint64_t guest_address);

  // If a reduction loop starts at `guest_address`, emits its entry code into `assembler`. The
  // loop's fragment must follow.
  void emit_loop_entry(Assembler& assembler, uint64_t guest_address);

  // Handles a TranslatorExit::Kind::kReductionLoop: advances the guest to the start of the loop's
  // last iteration if that is far enough. Returns the code at which to continue.
  uint64_t skip_iterations(uint64_t guest_address, ScratchRegisters& registers);

 private:
  static constexpr size_t kMaxAccumulatorCount = 6;
  static constexpr uint64_t kSetCount = uint64_t{1} << 17;

  struct LoopSite {
    ReductionLoop loop;
    void (*run_iterations)();  // Has the loop's instructions, without callbacks and marks.
    uint64_t continuation;     // Loads the callee-saved registers and jumps to the translation.
    // This many entries into the loop do not call the host. Loops that are short get more.
    int32_t* bypass_count;
    uint32_t short_run_count = 0;   // Consecutive ones.
    void (*run_lanes)() = nullptr;  // The same as run_iterations for ReductionLoop::interleaved.
  };

  using Accumulators = std::array<uint64_t, kMaxAccumulatorCount>;

  struct Result {
    ContentHash key;
    Accumulators accumulators;
  };
  using ResultSet = std::array<Result, 4>;  // The newest one first.

  // Returns null unless a supported loop starts at `guest_address`.
  LoopSite* find_site(uint64_t guest_address);
  using LoopFunction = void (*)();
  // `emit_body` emits one iteration.
  LoopFunction emit_iterations(auto emit_body);
  // Returns false, and changes no register, unless it can run the iterations without a fault.
  bool try_skip_iterations(const LoopSite& site, LoopVariables& variables);
  bool can_read_operands(const ReductionLoop& loop, const LoopVariables& variables,
                         uint64_t iteration_count) const;
  void run_chunk(const LoopSite& site, LoopVariables& variables, uint64_t iteration_count);
  // These two return the accumulators after `iteration_count` iterations.
  Accumulators find_result(const LoopSite& site, const LoopVariables& variables,
                           uint64_t iteration_count);
  static Accumulators compute_result(const LoopSite& site, const LoopVariables& variables,
                                     uint64_t iteration_count);
  // As compute_result, and stores the results of the other lanes. Requires the key in key_words_.
  Accumulators compute_lanes(const LoopSite& site, const LoopVariables& variables,
                             uint64_t iteration_count);
  ContentHash hash_key() const;
  void add_result(const Result& result);
  void add_content_to_key(AddressRange range);

  CodeCache& cache_;
  GuestCode& code_;
  tsl::robin_map<uint64_t, std::unique_ptr<LoopSite>, AddressHash> sites_;
  tsl::robin_set<uint64_t, AddressHash> exit_addresses_;
  ResultSet* const results_ =
      reinterpret_cast<ResultSet*>(reserve_host_memory(kSetCount * sizeof(ResultSet)));
  std::vector<uint64_t> key_words_;  // A buffer that is kept between calls.
};

}  // namespace heddle::runtime
