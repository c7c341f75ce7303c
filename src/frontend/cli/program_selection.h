// The options --program and --baseline of the commands that start a run.
#pragma once

#include <set>

#include <memory>
#include <string>
#include <vector>

#include "cluster/node/connection.h"
#include "frontend/suite/suite.h"

namespace heddle {

// Loads the programs of `suite` that match a shell pattern, or all if there is none. The name of an
// entry matches all its test cases. Throws kInvalidInput if a pattern matches nothing.
Submission load_matching_programs(Suite suite, const std::vector<std::string>& patterns);

// `name` is a run ID, or "latest" for the newest sealed run among those that have the most programs
// of `submission`. Returns null if "latest" finds none.
std::shared_ptr<const RunReport> fetch_baseline(Connection& connection, const std::string& name,
                                                const Submission& submission);

// Returns the indexes of the programs of `run` that match. Throws kInvalidInput if a pattern has no
// match.
std::set<size_t> find_matching_programs(const RunInfo& run,
                                        const std::vector<std::string>& patterns);

}  // namespace heddle
