// The dashboard and the HTML report, with their data from a Client. Both replay the bugs of stored
// programs on this machine, in the sandbox, to draw their timelines.
#pragma once

#include <string>

#include "base/system_event_loop.h"
#include "cluster/client/client.h"
#include "frontend/web/dashboard_server.h"

namespace heddle {

// Returns a value for ReportOptions::provide_trace. Each call of it runs `loop`. The arguments must
// outlive it.
TraceProvider make_trace_provider(SystemEventLoop& loop, Client& client, const RunReport& report);

using ClusterStatusQuery = std::function<void(Callback<ClusterStatus>)>;

// Prints the dashboard's URL to standard output, then runs `loop` until the process is terminated.
// Throws if it cannot listen.
[[noreturn]] void serve_dashboard(SystemEventLoop& loop, Client& client,
                                  const ClusterStatusQuery& query_cluster_status,
                                  const DashboardOptions& options);

}  // namespace heddle
