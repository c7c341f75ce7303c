#include "cluster/coordinator/run_survey.h"

namespace heddle {

RunSurveyMap collect_surveys(const ActiveRunMap& runs, WorkerRegistry& workers,
                             const RoundContext& context) {
  RunSurveyMap surveys;
  for (const auto& [run_id, run] : runs) {
    RunSurvey& survey = surveys[run_id] = {run.get()};
    for (ProgramState& program : run->get_programs()) survey.programs.push_back({&program});
  }
  const auto find_run_survey = [&](const v1::ProgramReference& reference) -> RunSurvey* {
    const auto entry = surveys.find(reference.run_id());
    return entry != surveys.end() && entry->second.run->has_program(reference) ? &entry->second
                                                                               : nullptr;
  };
  for (auto& [name, worker] : workers.get_workers()) {
    const v1::HeartbeatRequest& heartbeat = worker.get_heartbeat();
    for (int index = 0; worker.accepts_work() && index < heartbeat.slots_size(); ++index) {
      const v1::ProgramReference& reference = heartbeat.slots(index).program();
      RunSurvey* survey = find_run_survey(reference);
      if (survey == nullptr) continue;
      survey->programs[reference.program_index()].slots.push_back(
          {&worker, static_cast<uint32_t>(index)});
    }
    for (const auto& [lease_id, lease] : worker.get_leases()) {
      const v1::ProgramReference& reference = lease.report.program();
      RunSurvey* survey = find_run_survey(reference);
      if (survey == nullptr) continue;
      ProgramSurvey& program_survey = survey->programs[reference.program_index()];
      // If storage is down for everyone, another worker would do no better.
      const bool is_expired =
          !worker.is_live || (heartbeat.is_upload_stalled() &&
                              survey->run->get_storage_uptime_ms() > context.lease_timeout_ms);
      survey->has_live_lease |= !is_expired;
      program_survey.leases.push_back({&worker, &lease, is_expired});
    }
  }
  return surveys;
}

}  // namespace heddle
