// The threads that execute the requests of Linux AIO and io_uring. Each job in flight has a thread
// of ThreadRole::kKernelWorker, so the jobs take effect in any order, and the race detector checks
// their buffers against the program's accesses.
#pragma once

#include "runtime/guest/kernel/core/scheduling.h"
#include "runtime/guest/kernel/core/user_memory.h"

namespace heddle::runtime {

struct IoJob {
  void (*run_job)(IoJob& job) = nullptr;
  bool may_block = false;  // Such a job never waits for a worker, since others might depend on it.
  OrderingClock start_clock;
  IoJob* next_job = nullptr;
};

// It may make a step. The job happens after this call.
void start_io_job(IoJob& job);

// Gives `transfer` the `length` bytes at `address`, or if `is_vector`, a copy of the `length` iovec
// elements there. Returns 0 or an error.
int load_io_buffers(Transfer& transfer, uint64_t address, uint64_t length, bool is_vector);

}  // namespace heddle::runtime
