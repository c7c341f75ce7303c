#pragma once

#include "storage/ledger/replica_groups.h"

namespace heddle {

// As LedgerClient::put_chunks. With `write_back_choice`, they are a reader's copies of stored
// chunks, and overtake the run's queued uploads.
void write_chunks(ReplicaGroups& groups, std::vector<std::string> chunks,
                  const std::optional<GroupChoice>& write_back_choice, Callback<> on_done);

}  // namespace heddle
