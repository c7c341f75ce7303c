// The value of a run's or a worker's key in the catalog: its content, and the outcomes of the last
// changes that clients requested for it.
//
// A client repeats a request on another coordinator after a timeout, and the first attempt may
// arrive at any later time. The first attempt to commit therefore stores its outcome, also a
// refusal, in the same record as its effect. Every other attempt only returns that outcome.
#pragma once

#include <optional>
#include <string>

#include "cluster/run/control_protocol.h"

namespace heddle {

inline constexpr int kMaxStoredOutcomeCount = 256;

// An entry without outcomes is stored as its content alone. Decoding throws kCorruptData.
std::string encode_catalog_entry(const v1::CatalogEntry& entry);
v1::CatalogEntry decode_catalog_entry(const std::string& value);

// The number of changes that have been decided for the entry's key.
uint64_t count_changes(const v1::CatalogEntry& entry);

// Returns nothing if the change is undecided. Throws kUnavailable if its outcome may have been
// dropped, in which case no attempt may apply it any more.
std::optional<v1::ChangeOutcome> find_change_outcome(const v1::CatalogEntry& entry,
                                                     const v1::ChangeId& change_id);

// Drops the oldest outcome if there are more than kMaxStoredOutcomeCount.
void add_change_outcome(v1::CatalogEntry& entry, const v1::ChangeId& change_id,
                        const Result<>& result);

}  // namespace heddle
