// Spends a fifth of a slot's time on random schedules of a program that cannot complete. They find
// bugs that need more switches than the passes reach, and never count as coverage.
//
// No coordinator knows of them. Each interleaver starts at a random sample number, and its chunks
// belong to the lease or the batch beside which it runs.
#pragma once

#include "cluster/worker/range_execution.h"

namespace heddle {

class SampleInterleaver {
 public:
  SampleInterleaver(const v1::AssignCommand& assignment, const WorkerOptions& options,
                    uint64_t random_number);

  // Blocks. Runs the samples that are due after `slice`, and adds their chunks and time to it.
  // Throws as RangeExecution::run_slice does.
  void run_due_samples(ExecutorSession& session, SliceResult& slice);
  // Starts no further sample. Callable from any thread.
  void stop_samples() { range_.truncate_range({}); }

 private:
  void run_slice(ExecutorSession& session, SliceResult& slice);

  RangeExecution range_;
};

}  // namespace heddle
