#include "runtime/guest/kernel/core/io_workers.h"

#include <climits>

#include "runtime/guest/kernel/core/linked_queue.h"
#include "runtime/guest/sync/threads.h"

namespace heddle::runtime {
namespace {

// Of jobs that do not block. Further ones wait for a worker, in the order of their start.
constexpr ptrdiff_t kMaxRunningJobCount = 32;

struct IoWorker {
  bool has_nonblocking_job() const { return job != nullptr && !job->may_block; }

  ThreadId thread;
  IoJob* job;  // Null while it is idle.
};

struct alignas(kPageSize) IoWorkers {
  LinkedQueue<IoJob, &IoJob::next_job> backlog;
  // The creation of a thread is refused before the array is full.
  std::array<IoWorker, kMaxThreadCount> workers;
};

constinit IoWorkers io_workers{};

void* run_io_worker(void* argument) {
  IoWorker& worker = *static_cast<IoWorker*>(argument);
  while (true) {
    worker.job->start_clock.acquire();
    worker.job->run_job(*worker.job);
    worker.job = io_workers.backlog.pop_node();
    if (worker.job != nullptr) begin_step(nullptr);
    while (worker.job == nullptr) wait_for_wakeup();
  }
}

}  // namespace

void start_io_job(IoJob& job) {
  job.start_clock.release();
  auto& workers = io_workers.workers;
  if (!job.may_block &&
      std::ranges::count_if(workers, &IoWorker::has_nonblocking_job) >= kMaxRunningJobCount) {
    return io_workers.backlog.push_node(job);
  }
  IoWorker& worker = *std::ranges::find(workers, nullptr, &IoWorker::job);
  worker.job = &job;
  if (worker.thread != 0) return wake_thread(worker.thread);
  worker.thread = create_kernel_thread(ThreadRole::kKernelWorker, run_io_worker, &worker);
}

int load_io_buffers(Transfer& transfer, uint64_t address, uint64_t length, bool is_vector) {
  const uint64_t part_count = is_vector ? length : 1;
  if (part_count > IOV_MAX) return -EINVAL;
  auto* parts = static_cast<iovec*>(allocate_memory(part_count * sizeof(iovec)));
  if (!is_vector) {
    *parts = {to_pointer(address), length};
  } else if (copy_from_user(parts, to_pointer(address), part_count * sizeof(iovec)) != 0) {
    return -EFAULT;
  }
  transfer.is_checked = false;
  const int error = transfer.set_buffers(parts, part_count);
  transfer.is_checked = true;
  return error;
}

}  // namespace heddle::runtime
