// A client that sends random requests, one at a time, and has every answer checked.
#pragma once

#include <deque>

#include "simulation/run_history.h"
#include "support/simulated_cluster.h"

namespace heddle {

class Workload {
 public:
  // Draws the features of the programs and the kinds of requests, independently of each other.
  Workload(SimulatedCluster& cluster, LedgerHistory& ledger, bool has_many_programs);
  ~Workload() { simulation_.observe_call = nullptr; }

  // Makes at least a third of the requests drain the first worker, or undo that.
  void target_drains() {
    enabled_requests_.insert(enabled_requests_.end(), 4, &Workload::toggle_drain);
  }

  // Requests may fail as unavailable meanwhile.
  void send_requests(int64_t duration_ms);
  // Requires a cluster without faults. Every run must seal by itself. After a resume, its report
  // must omit only the schedules that diverge or cannot run.
  void finish_runs();

  // The runs whose submission succeeded and whose deletion was not requested.
  std::vector<std::string> list_retained_run_ids() const;
  uint64_t get_answer_count() const { return answer_count_; }

 private:
  using Request = void (Workload::*)(RunHistory&);

  // Returns nothing if the cluster is unavailable, or the run may be deleted.
  template <typename Value = std::monostate>
  std::optional<Value> call_client(auto method, const RunHistory& run, auto... arguments);

  SimulatedProgram draw_program();
  SimulatedProgram draw_small_program();
  RunOptions draw_run_options();
  bool is_unrunnable(const Prefix& prefix) const;

  void submit_run();
  std::optional<RunReport> read_report(RunHistory& run, bool is_exact);
  std::optional<std::string> read_listing(const RunHistory& run, uint32_t program_index,
                                          ListingKind kind);
  void query_status(RunHistory& run) { read_report(run, false); }
  void query_listings(RunHistory& run);
  void cancel_run(RunHistory& run);
  void resume_run(RunHistory& run);
  void delete_run(RunHistory& run);
  void toggle_drain(RunHistory& run);
  Result<> drain_first_worker(bool is_draining);
  void check_and_end_drain();
  // Sends a copy of a client's change to a coordinator later, as a delayed attempt.
  void repeat_change_later(const ObservedCall& call);

  RunReport wait_for_seal(RunHistory& run);
  void check_nothing_is_omitted(const RunHistory& run, const RunReport& report);
  void check_run_list();

  SimulatedCluster& cluster_;
  Simulation& simulation_;
  LedgerHistory& ledger_;
  const bool has_many_programs_;
  const bool has_bugs_;
  const bool has_divergences_;
  const bool has_conflicts_;
  const bool has_unrunnable_schedules_;
  const int64_t max_run_count_;
  std::vector<Request> enabled_requests_;
  SimulatedNode delayed_client_{simulation_, "delayed-client"};

  std::deque<RunHistory> runs_;
  uint64_t submission_count_ = 0;
  uint64_t answer_count_ = 0;
  // Of the first worker. It is unknown after a request without a definite answer.
  std::optional<bool> is_drained_ = false;
  bool expects_availability_ = false;
};

}  // namespace heddle
