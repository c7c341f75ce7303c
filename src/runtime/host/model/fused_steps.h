// The iterations of a tight loop over atomic operations, executed as one segment.
// scheduler/step_fusion.h decides where, and machine/memo/fusion_runner.h executes them.
#pragma once

#include <array>
#include <bitset>

#include "runtime/host/model/atomic.h"
#include "runtime/host/model/fingerprint.h"

namespace heddle::runtime {

struct LiveFrames;

inline constexpr uint32_t kMaxFusedPeriod = 8;  // In steps per iteration.
// Per step. Fused steps are new more often than single ones, so they must be cheap to run.
inline constexpr uint32_t kMaxFusedAccessCount = 64;
inline constexpr uint32_t kMaxFusedLineCount = 32;
// The spin detector compares an arrival with fewer than this many earlier ones.
inline constexpr uint32_t kSpinWindowSize = 256;

// Identifies the registers and the request with which a thread arrives at an operation.
inline uint64_t hash_arrival(const Context& context, const Request& request) {
  return hash_words(context) ^ std::rotl(hash_words(request), 1);
}

// Nearly every spin has such an operation. At any other, the stack is hashed only once the
// registers have repeated, which saves most of that work and delays the detection by an iteration.
inline bool is_typical_of_spin(const RequestHeader& header) {
  using enum OperationKind;
  const OperationKind kind = header.operation;
  return kind == kAtomicLoad || kind == kAtomicExchange || kind == kAtomicCompareExchange ||
         kind == kYield || kind == kSleep ||
         (header.wait_mode == WaitMode::kTry && is_lock_operation(kind));
}

// What one step of a loop has in common with the same step of all other iterations.
struct LoopStep {
  struct Site {
    Site() = default;
    Site(const Context& context, const Request& request, const LiveFrames* frames)
        : header(std::bit_cast<uint64_t>(request.header)),
          object(request.object),
          rip(context.rip),
          rsp(context.rsp),
          frames(frames) {}

    uint64_t header = 0;
    uint64_t object = 0;
    uint64_t rip = 0;
    uint64_t rsp = 0;
    const LiveFrames* frames = nullptr;  // Null unless other threads have accessed the stack.

    bool operator==(const Site&) const = default;
  } site;

  AtomicEffect effect;

  // Of the segment that follows the operation, as in SegmentResult.
  struct Accesses {
    uint64_t hash;
    uint64_t count;
    bool has_shared_write;

    bool operator==(const Accesses&) const = default;
  } accesses;
};

inline LoopStep::Accesses summarize_accesses(const SegmentResult& segment) {
  return {segment.access_hash, segment.access_count, segment.has_shared_write};
}

struct FusionPlan {
  std::span<const LoopStep> get_steps() const { return std::span(steps).first(period); }

  Request first_request;
  std::array<LoopStep, kMaxFusedPeriod> steps;
  uint32_t period;
  uint32_t max_step_count;  // A multiple of `period`.
  // Whether an operation changes its object. If so, the iterations may access different memory.
  bool has_change;
  bool checks_frames;
  // Whether arrivals may differ only in the top of the stack, and not in hash_arrival. If so, those
  // that are not typical of a spin must have the values `arrival_hashes`.
  bool compares_stacks;
  std::array<uint64_t, kMaxFusedPeriod> arrival_hashes;
  // The value that each operation of the last iteration has left in its object.
  std::array<uint64_t, kMaxFusedPeriod> object_states;
};

struct FusedSteps {
  // An arrival at an operation.
  struct Visit {
    uint64_t hash;            // As hash_arrival.
    uint64_t stack_top_hash;  // 0 unless FusionPlan::compares_stacks.
    uint64_t previous_state;  // Of the previous operation's object, before that operation.

    // No two visits of the steps have the same key.
    uint64_t get_key() const { return hash ^ stack_top_hash; }
  };

  // Each step ends with a visit. These return at most kSpinWindowSize at either end.
  std::span<const Visit> get_first_visits() const {
    return std::span(first_visits).first(std::min<uint64_t>(step_count, kSpinWindowSize));
  }
  std::span<const Visit> get_last_visits() const {
    return std::span(last_visits).first(get_first_visits().size());
  }

  uint64_t step_count = 0;               // A multiple of FusionPlan::period.
  Fingerprint fingerprint;               // Of those steps alone.
  std::bitset<8192> first_visit_filter;  // By the remainders of their hashes and of their keys.
  std::array<Visit, kSpinWindowSize> first_visits{};
  std::array<Visit, kSpinWindowSize> last_visits{};
};

}  // namespace heddle::runtime
