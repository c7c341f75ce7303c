// The programs of each run that one scheduling round considers, with their slots and leases.
#pragma once

#include "cluster/coordinator/active_run.h"
#include "cluster/coordinator/program_survey.h"

namespace heddle {

struct RunSurvey {
  ActiveRun* run;
  std::map<uint32_t, ProgramSurvey> programs;  // By program index.
  std::vector<SlotHandle> batch_slots;
  BatchReportMap live_batches;  // Valid until the next heartbeat.
  bool has_live_lease = false;  // Or a live batch.
  bool is_surveyed = false;     // The run is exploring and schedulable.
  bool has_new_plan = false;
};

using RunSurveyMap = std::map<std::string_view, RunSurvey>;

// Lists the programs that have slots or leases. survey_program sets the rest of their surveys.
RunSurveyMap collect_surveys(const ActiveRunMap& runs, WorkerRegistry& workers,
                             const RoundContext& context);

}  // namespace heddle
