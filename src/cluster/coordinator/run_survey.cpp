#include "cluster/coordinator/run_survey.h"

namespace heddle {
namespace {

RunSurvey* find_run_survey(RunSurveyMap& surveys, const v1::ProgramReference& reference) {
  const auto entry = surveys.find(reference.run_id());
  if (entry == surveys.end()) return nullptr;
  return entry->second.run->get_info().generation == reference.generation() ? &entry->second
                                                                            : nullptr;
}

ProgramSurvey* add_program_survey(RunSurvey* run_survey, const v1::ProgramReference& reference) {
  if (run_survey == nullptr || !run_survey->run->has_program(reference)) return nullptr;
  ProgramSurvey& survey = run_survey->programs[reference.program_index()];
  survey.program = &run_survey->run->get_programs()[reference.program_index()];
  survey.accepts_slots = true;
  return &survey;
}

void add_worker(RunSurveyMap& surveys, WorkerState& worker, const RoundContext& context) {
  const v1::HeartbeatRequest& heartbeat = worker.get_heartbeat();
  for (int index = 0; worker.accepts_work() && index < heartbeat.slots_size(); ++index) {
    const SlotHandle slot{&worker, static_cast<uint32_t>(index)};
    const v1::ProgramReference& reference = slot.get_report().program();
    RunSurvey* run_survey = find_run_survey(surveys, reference);
    if (run_survey != nullptr && is_batch_reference(reference)) {
      run_survey->batch_slots.push_back(slot);
    } else if (ProgramSurvey* survey = add_program_survey(run_survey, reference)) {
      survey->slots.push_back(slot);
    }
  }
  // If storage is down for everyone, another worker would do no better.
  const auto is_expired = [&](const RunSurvey& survey) {
    return !worker.is_live || (heartbeat.is_upload_stalled() &&
                               survey.run->get_storage_uptime_ms() > context.lease_timeout_ms);
  };
  for (const auto& [lease_id, lease] : worker.get_leases()) {
    RunSurvey* run_survey = find_run_survey(surveys, lease.report.program());
    ProgramSurvey* survey = add_program_survey(run_survey, lease.report.program());
    if (survey == nullptr) continue;
    survey->leases.push_back({&worker, &lease, is_expired(*run_survey)});
    run_survey->has_live_lease |= !survey->leases.back().is_expired;
  }
  for (const v1::BatchReport& batch : heartbeat.batches()) {
    RunSurvey* run_survey = find_run_survey(surveys, batch.program());
    if (run_survey == nullptr || is_expired(*run_survey)) continue;
    run_survey->live_batches[batch.batch_id()] = &batch;
    run_survey->has_live_lease = true;
  }
}

}  // namespace

RunSurveyMap collect_surveys(const ActiveRunMap& runs, WorkerRegistry& workers,
                             const RoundContext& context) {
  RunSurveyMap surveys;
  for (const auto& [run_id, run] : runs) surveys[run_id] = {run.get()};
  for (auto& [name, worker] : workers.get_workers()) add_worker(surveys, worker, context);
  return surveys;
}

}  // namespace heddle
