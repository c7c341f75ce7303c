// Every node keeps the catalog in memory, and each answer about a run carries its record. So a long
// list of programs is an artifact of the run, which only those load who need the programs.
#pragma once

#include "base/task_scope.h"
#include "cluster/run/run.h"
#include "storage/ledger/ledger_client.h"

namespace heddle {

// Sets run.program_list if the list is long, without its artifact_id. Throws kInvalidInput if it is
// too long. Call it before validate_run.
void plan_program_list(RunInfo& run);

// Uploads the programs of `run` if it has a program_list, and yields the run with its artifact_id.
void store_programs(LedgerClient& ledger, RunInfo run, const Callback<RunInfo>& on_run);

// It remembers the last list, so that repeated answers about one run need no download.
class ProgramListLoader {
 public:
  explicit ProgramListLoader(LedgerClient& ledger) : ledger_(ledger), scope_(ledger.get_loop()) {}

  // Yields `run` with its programs. `on_run` may be called before this returns.
  void load_programs(RunInfo run, const Callback<RunInfo>& on_run);

 private:
  LedgerClient& ledger_;
  std::string last_artifact_id_;
  std::vector<ProgramSpec> last_programs_;
  TaskScope scope_;
};

}  // namespace heddle
