// A cluster's ID keeps its storage nodes from merging the runs of another cluster. It is a file of
// the certificate directory that a rotation keeps. A cluster whose bundles lack it has no ID.
#pragma once

#include "cluster/node/cluster_config.h"

namespace heddle {

// Derives the ID from the current authority, unless the cluster has one.
void create_cluster_id(const ClusterConfig& config);

void export_cluster_id(const ClusterConfig& config, const ClusterConfig& bundle);

// Whether a storage node's `data_directory` has this cluster's mark. Throws kInvalidInput if it has
// the mark of another.
bool check_cluster_mark(const ClusterConfig& config, const std::filesystem::path& data_directory);

// Marks an unmarked `data_directory` as this cluster's. Throws kInvalidInput if it `is_foreign`.
void claim_data_directory(const ClusterConfig& config, const std::filesystem::path& data_directory,
                          bool is_foreign);

// Marks a `data_directory` without a store as that of the storage group `group_number`. Throws
// kInvalidInput if it is another group's: the deletions of a drained group must never spread.
void claim_group_directory(const std::filesystem::path& data_directory, uint32_t group_number);

// Whether the node of `data_directory` has once caught up in this cluster. Such a node knows every
// earlier run of the cluster, so it can recognize the unmarked directory of another.
bool is_directory_established(const ClusterConfig& config,
                              const std::filesystem::path& data_directory);
// A failure is only logged.
void mark_directory_established(const ClusterConfig& config,
                                const std::filesystem::path& data_directory);

}  // namespace heddle
