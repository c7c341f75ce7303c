#pragma once

#include "storage/metadata/memory_metadata_store.h"
#include "support/simulated_network.h"

namespace heddle {

inline const std::string kMetadataNodeName = "metadata";

// Returns a connection to `database` that is subject to the simulation's delays, losses and
// partitions. After a timeout, a write may or may not have been applied.
std::unique_ptr<MetadataStore> make_remote_metadata_store(Simulation& simulation,
                                                          const std::string& node_name,
                                                          SimulatedNode& node,
                                                          MetadataDatabase& database);

}  // namespace heddle
