// Gives ranges to the slots of one program. Every coordinator plans for all partitions, so that
// their plans agree, and sends only the commands for its own.
#pragma once

#include "cluster/coordinator/program_snapshot.h"

namespace heddle {

// Gives each idle slot a free range, or requests a split for it. Returns the number of grants.
size_t plan_grants_and_splits(const ProgramSnapshot& snapshot, const RoundContext& context,
                              int64_t min_piece_ms);

// Ends leases that run into covered or leased keys or past the subtree of a chain, leases of a pass
// that is not open, and leases of a higher pass whose slots a lower pass could use.
void plan_truncations(const ProgramSnapshot& snapshot, const RoundContext& context);

}  // namespace heddle
