// The API of a cluster, as the command line and the dashboard use it.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "cluster/run/cluster_status.h"
#include "cluster/run/run_report.h"
#include "execution/program/program.h"
#include "rpc/transport.h"
#include "storage/verifier/run_verifier.h"

namespace heddle {

struct ClientOptions {
  std::vector<std::string> coordinator_names;
  std::vector<std::string> storage_node_names;
  // A request is retried on all nodes for this long, then fails with kUnavailable.
  int64_t timeout_ms = 10'000;
  // wait_for_run outlasts an outage of this length once a coordinator has answered.
  int64_t reconnect_timeout_ms = INT64_MAX;
};

struct SubmittedProgram {
  std::string name;
  Program program;
  TreeLimits limits;
  bool is_skipped = false;
};

struct Submission {
  RunOptions options;
  std::vector<SubmittedProgram> programs;
  std::shared_ptr<const RunReport> baseline;  // Of a sealed run, or null.
};

// A resumed run has no deadline unless one is given here, and does not stop at its first bug.
struct ResumeOptions {
  std::optional<uint32_t> bound;  // For all programs. A lower limit is refused.
  std::optional<int64_t> deadline_ms;
  std::optional<uint32_t> max_slots;
  std::optional<uint32_t> max_switches;  // For the programs that have this limit.
  // Their chunks are set aside permanently, and other workers repeat those ranges.
  std::vector<std::string> excluded_workers;
};

// Throws kInvalidInput if `run` has no such program, or if this release cannot execute it.
const ProgramSpec& find_executable_program(const RunInfo& run, const std::string& name);

class ClusterConnection;

// Call the methods on `loop`. Callbacks run on it, and never after the client is destroyed. An
// unknown run ID fails with kNotFound. An empty `program_name` selects a run's only program.
class Client {
 public:
  using ProgressHandler = std::function<void(const RunReport&)>;

  Client(EventLoop& loop, Transport& transport, ClientOptions options);
  ~Client();

  // Uploads the programs and yields the run ID once the run is durable. Retries create one run.
  void submit_run(Submission submission, Callback<std::string> on_run_id);

  // Whether a user of another team has submitted the run, and is no administrator.
  bool is_run_of_another_team(const std::string& run_id) const;

  // The run without its results.
  void get_run(const std::string& run_id, Callback<RunInfo> on_run);
  // The same without a long list of programs, so its cost does not depend on their number.
  void get_run_record(const std::string& run_id, Callback<RunInfo> on_run);
  // The sealed report, or the live counts, bugs and estimates of a running run.
  void get_status(const std::string& run_id, Callback<RunReport> on_report);
  // As get_status, but for a running run it reads all stored chunks, so every count is exact.
  void get_report(const std::string& run_id, Callback<RunReport> on_report);
  // Yields the sealed report. `on_progress` may be empty; it gets the status twice a second.
  void wait_for_run(const std::string& run_id, ProgressHandler on_progress,
                    Callback<RunReport> on_report);
  // The same after cancel_run. Fails with the cause if an outage or the seal's failures last longer
  // than options.timeout_ms. Yields the live status if the run has been resumed since.
  void wait_for_cancelled_run(const std::string& run_id, Callback<RunReport> on_report);

  // Streams `heddle schedules` or `heddle unexplored` for the program request.program_name. A JSON
  // line names its program, so a JSON listing without a name has all programs, as of one moment.
  // The client sets request.program_index and request.chunk_set_id.
  void stream_listing(const std::string& run_id, ListingRequest request, Callback<> on_done);

  // Both succeed once the change is durable; wait_for_run yields the resulting report. Cancelling
  // a sealed run changes nothing.
  void cancel_run(const std::string& run_id, Callback<> on_done);
  void resume_run(const std::string& run_id, ResumeOptions options, Callback<> on_done);

  // Yields the runs, newest first. Of each program, only the name and the limits are set.
  void list_runs(Callback<std::vector<RunInfo>> on_runs);
  // Fails with kInvalidInput for a running run.
  void delete_run(const std::string& run_id, Callback<> on_done);

  // Downloads a stored program into the existing `artifact_directory`. Fails with kInvalidInput if
  // this release cannot execute it.
  void fetch_program(const std::string& run_id, const std::string& program_name,
                     const std::filesystem::path& artifact_directory, Callback<Program> on_program);
  // The same for a program of any release.
  void fetch_program_files(const ProgramSpec& spec, const std::filesystem::path& artifact_directory,
                           Callback<Program> on_program);

  // Queries each coordinator and storage node once. Never fails.
  void get_cluster_status(Callback<ClusterStatus> on_status);
  // With `is_draining`, succeeds once the worker holds no work and no unacknowledged chunk. The
  // worker gets no work, also after a restart, until a call without `is_draining`.
  void drain_worker(const std::string& worker_name, bool is_draining, Callback<> on_done);
  // Starts to move the group's data to the other groups, and succeeds once it is deleted there. The
  // drain goes on without this client. `on_progress` may be empty; it gets the status each second.
  void drain_storage_group(uint32_t group_number,
                           std::function<void(const ClusterStatus&)> on_progress,
                           const Callback<>& on_done);

 private:
  std::unique_ptr<ClusterConnection> connection_;
};

}  // namespace heddle
