// A run gets its own copy of all that it takes from its baseline, before it is submitted. So the
// coordinators treat it as any other run, and deleting the baseline cannot affect it.
#pragma once

#include <memory>

#include "cluster/client/cluster_connection.h"

namespace heddle {

// Stores under the ID of `run` the bugs of `baseline`, which is sealed, and the chunks of its
// unchanged programs, and notes both in `run`. If the baseline is deleted meanwhile, the run
// explores what was not yet copied.
void copy_baseline(ClusterConnection& connection, std::shared_ptr<const RunReport> baseline,
                   std::shared_ptr<RunInfo> run, const Callback<>& on_done);

// Returns a callback that sets RunReport::baseline before it calls `on_report`.
Callback<RunReport> add_baseline_bugs(ClusterConnection& connection, Callback<RunReport> on_report);

}  // namespace heddle
