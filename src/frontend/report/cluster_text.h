// The tables of `heddle list` and `heddle cluster status`.
#pragma once

#include <string>
#include <vector>

#include "cluster/run/cluster_status.h"
#include "cluster/run/run.h"

namespace heddle {

std::string format_run_list_text(const std::vector<RunInfo>& runs);
std::string format_cluster_status_text(const ClusterStatus& status);

}  // namespace heddle
