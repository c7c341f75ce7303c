// Answers the requests that are not visible operations; abi/request.h describes them.
#pragma once

#include "runtime/host/scheduler/absent_paths.h"
#include "runtime/host/scheduler/fault_offers.h"
#include "runtime/host/scheduler/throw_sites.h"
#include "runtime/host/scheduler/time_policy.h"
#include "search/schedule/restriction.h"

namespace heddle::runtime {

// Call it once, before the program runs.
void set_death_rules(const runtime_api::DeathRules& rules);

class ServiceExecutor {
 public:
  ServiceExecutor(ScheduleState& state, LoopPolicy& loops, TimePolicy& time)
      : state_(state), loops_(loops), time_(time) {}

  // Returns the reply to the request of the running `thread`, or nothing if it does not continue.
  [[gnu::noinline]] std::optional<Word> execute_service(ThreadId thread);

  const ThrowSites& get_throw_sites() const { return throw_sites_; }
  const AbsentPaths& get_absent_paths() const { return absent_paths_; }
  const FaultOffers& get_faults() const { return faults_; }
  // Returns ScheduleResult::death_site, if a request has ended the schedule.
  uint64_t find_death_site() const;

 private:
  // In service_executor_signals.cpp.
  Interruption interrupt_thread(ThreadId thread, uint64_t request_address, uint64_t entry_address);

  // In service_executor_mappings.cpp. Executes a service on the pages of a mapping.
  void execute_mapping_service(ThreadId thread);
  // Adds `distance` to the objects of pending operations at `old_addresses`.
  void move_pending_objects(AddressRange old_addresses, uint64_t distance);

  // In service_executor_processes.cpp.
  Word execute_process_service(ThreadId thread);
  void copy_process(ThreadId parent, ProcessId child);
  void record_fork_site(ProcessId child);
  // For a death of `process` by `signal` at the running thread's position.
  uint64_t compute_death_site(ProcessId process, int signal) const;
  ChildFailure classify_failure(ProcessId process, int signal) const;
  ThreadId stop_process(ThreadId killer, ProcessId process, int exit_code);
  void record_kill();
  void add_restriction(Restriction restriction);
  void end_other_threads(ThreadId thread, ProcessId process);
  void end_process(ThreadId thread, ProcessId process);
  void cancel_request(ThreadId thread);
  void end_thread(ThreadId thread);
  // Ends the schedule, unless the test expects the death of the thread's process.
  std::optional<Word> handle_failure(ThreadId thread);

  ScheduleState& state_;
  LoopPolicy& loops_;
  TimePolicy& time_;
  ThrowSites throw_sites_{state_.undo_log};
  AbsentPaths absent_paths_{state_.undo_log};
  FaultOffers faults_{state_};
  std::array<uint64_t, kMaxThreadCount> fork_sites_{};  // By process.
  ThreadSet framework_children_;
};

}  // namespace heddle::runtime
