// A worker node. It only makes outbound calls, so several may share a process and a transport.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "cluster/worker/worker_environment.h"
#include "rpc/transport.h"

namespace heddle {

// Worker::stop_work takes at most this long.
inline constexpr int64_t kWorkerStopTimeoutMs = 8'000;

struct WorkerOptions {
  std::string node_name;
  std::vector<std::string> coordinator_names;
  std::vector<std::string> storage_node_names;
  std::string pool_name;    // Empty for a worker of the cluster file.
  uint32_t slot_count = 1;  // Executors that run in parallel: one per core.
  // A range's first chunk is sent after the minimum; the interval doubles up to the maximum.
  int64_t min_chunk_interval_ms = 500;
  int64_t max_chunk_interval_ms = 8'000;
  uint64_t max_spool_bytes = uint64_t{1} << 30;  // Execution pauses at this much unacknowledged.
  uint64_t max_artifact_cache_bytes = uint64_t{8} << 30;  // Artifacts in use are exempt.
};

// The constructor starts the node. Destroying it cancels the executors and is otherwise a crash.
class Worker {
 public:
  Worker(EventLoop& loop, Transport& transport, std::shared_ptr<WorkerEnvironment> environment,
         WorkerOptions options);
  ~Worker();

  // Whether the last heartbeat to some coordinator was answered.
  bool is_connected() const;

  // Ends all ranges at their cursors, stores their results and tells the coordinators. Fails with
  // kUnavailable if storage has not acknowledged all results in time. Call it at most once.
  void stop_work(const Callback<>& on_stopped);

 private:
  class Service;
  std::unique_ptr<Service> service_;
};

}  // namespace heddle
