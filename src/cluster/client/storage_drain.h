// The check that precedes the drain of a storage group.
#pragma once

#include "cluster/run/cluster_status.h"

namespace heddle {

// Throws unless the other groups have space for the group's data and a margin. A drain cannot be
// undone, and one that cannot end would leave the cluster with fewer groups that take results.
void check_drain_fits(const ClusterStatus& status, uint32_t group_number);

}  // namespace heddle
