// Executes the iterations of a FusionPlan as one segment of translated code. It performs their
// operations itself, and marks the bytes that it uses like those of the code. So the result is an
// ordinary function of the segment's inputs.
#pragma once

#include <tsl/robin_set.h>

#include "runtime/host/detect/stack_reader.h"
#include "runtime/host/machine/memo/segment_recorder.h"
#include "runtime/host/model/fused_steps.h"
#include "runtime/host/x86/translator.h"

namespace heddle::runtime {

class FusionRunner {
 public:
  // While this class runs steps, `machine` must mark the inputs of its queries.
  FusionRunner(Machine& machine, StackReader& stacks, VersionedMemory& memory,
               Translator& translator, AccessCollector& collector)
      : machine_(machine),
        stacks_(stacks),
        memory_(memory),
        translator_(translator),
        collector_(collector) {}

  // The reply in the key of such a segment.
  static Word hash_plan(const FusionPlan& plan);

  // As execute_segment. It runs as many iterations as follow the plan, possibly none, and leaves
  // out the last one before a step that does not.
  SegmentResult execute_steps(ThreadId thread, const Context& context, const FusionPlan& plan,
                              FusedSteps& steps);

 private:
  enum class Collection { kAtEnd, kAfterEachStep };
  using CommitFunction = void (VersionedMemory::*)(const VersionedMemory::Commit&, uint64_t);

  // Runs up to `max_count` steps from the first one, and returns how many follow the plan. The next
  // one may have run too.
  uint32_t run_steps(uint32_t max_count, Collection collection);
  // These two return false if the step does not follow the plan. `state` is that of its object.
  bool run_step(uint32_t position, uint64_t state);
  bool add_visit(uint32_t position, uint64_t previous_state);
  // Commits or reverts the writes of the last collection.
  void end_writes(CommitFunction end_commit);
  bool has_planned_accesses(const SegmentResult& result) const;
  void describe_steps(FusedSteps& steps) const;

  Machine& machine_;
  StackReader& stacks_;
  VersionedMemory& memory_;
  Translator& translator_;
  AccessCollector& collector_;

  // These describe the current call of execute_steps.
  ThreadId thread_ = 0;
  Context first_context_;
  const FusionPlan* plan_ = nullptr;

  // These describe the current call of run_steps.
  Context context_;
  Request request_;
  uint64_t access_count_ = 0;
  Fingerprint fingerprint_;
  std::array<uint64_t, kMaxFusedPeriod> object_states_{};  // As in FusionPlan.
  std::vector<FusedSteps::Visit> visits_;
  tsl::robin_set<uint64_t> visit_keys_;
};

}  // namespace heddle::runtime
