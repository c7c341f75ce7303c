// The holders of certificates that the cluster file does not list. The administrator's directory
// has a file for each, certificates/holders/KIND.NAME, which a rotation keeps.
#pragma once

#include "cluster/node/cluster_config.h"

namespace heddle {

enum class HolderKind { kPool, kUser };

struct BundleHolder {
  HolderKind kind = HolderKind::kPool;
  std::string name;
  std::string team_name;  // Of a user.
  bool is_administrator = false;

  // Returns KIND.NAME, which is no node's name.
  std::string get_certificate_name() const;
  // Relative to the administrator's directory.
  std::filesystem::path get_bundle_path() const;
};

// Throws kInvalidInput if the holder's name or its team's is invalid.
void check_holder_name(const BundleHolder& holder);

std::vector<BundleHolder> list_holders(const ClusterConfig& config);

// Records `holder`. issue_missing_certificates then creates its certificate. Returns whether it has
// revoked an earlier one, with another team or other rights.
bool add_holder(const ClusterConfig& config, const BundleHolder& holder);

// Revokes the holder's certificate, and deletes its bundle. Throws kInvalidInput if there is
// no such holder.
void remove_holder(const ClusterConfig& config, const BundleHolder& holder);

}  // namespace heddle
