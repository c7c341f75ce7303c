// What a user who is no administrator may write to a storage node.
//
// The ID of such a user's run ends with the team's name, so every node of every group knows the
// team without the catalog, and before the run is submitted.
#pragma once

#include <string>
#include <string_view>

#include "proto/storage.pb.h"
#include "rpc/caller.h"

namespace heddle {

// Returns the ID under which `caller` submits a run. `run_id` is "DATE-RANDOM".
std::string add_team_suffix(const std::string& run_id, const Caller& caller);
// Returns "" for the run of an administrator.
std::string_view get_team_suffix(std::string_view run_id);

// Throws kPermissionDenied if `caller` is a user who may not submit a run with this ID.
void check_team_suffix(const Caller& caller, const std::string& run_id);

// These throw kPermissionDenied, or reduce a user's request to what it may do. A user writes no new
// chunk: its write-back succeeds once repair has brought the chunk to the node.
void restrict_request(const Caller& caller, v1::PutObjectRequest& request);
void restrict_request(const Caller& caller, const v1::CopyChunksRequest& request);

}  // namespace heddle
