#pragma once

#include "storage/ledger/replica_groups.h"

namespace heddle {

// As LedgerClient::put_chunks. With `write_back_group`, they are a reader's copies of chunks of
// that group, and overtake the run's queued uploads.
void write_chunks(ReplicaGroups& groups, std::vector<std::string> chunks,
                  std::optional<uint32_t> write_back_group, Callback<> on_done);

}  // namespace heddle
