// The programs of each run with their slots and leases, in one scheduling round.
#pragma once

#include "cluster/coordinator/active_run.h"
#include "cluster/coordinator/program_survey.h"

namespace heddle {

struct RunSurvey {
  ActiveRun* run;
  std::vector<ProgramSurvey> programs;
  bool has_live_lease = false;
  bool has_new_plan = false;
};

using RunSurveyMap = std::map<std::string_view, RunSurvey>;

// Sets the slots and the leases of each survey; survey_program sets the rest.
RunSurveyMap collect_surveys(const ActiveRunMap& runs, WorkerRegistry& workers,
                             const RoundContext& context);

}  // namespace heddle
