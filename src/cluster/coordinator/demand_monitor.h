// Publishes the work that the runs have left, for autoscalers.
#pragma once

#include "base/metrics.h"
#include "cluster/coordinator/active_run.h"

namespace heddle {

class DemandMonitor {
 public:
  DemandMonitor(EventLoop& loop, const ActiveRunMap& runs);

 private:
  void publish_demand_periodically();

  const ActiveRunMap& runs_;
  Gauge gauge_{"heddle_coordinator_remaining_core_seconds",
               "The estimated work that the running runs have left."};
  TaskScope scope_;
};

}  // namespace heddle
