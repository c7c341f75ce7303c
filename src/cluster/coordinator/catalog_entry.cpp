#include "cluster/coordinator/catalog_entry.h"

#include <fmt/core.h>

#include <algorithm>

namespace heddle {
namespace {

constexpr char kCatalogEntryTag = '\0';  // No content starts with this byte.
constexpr size_t kMaxRefusalMessageBytes = 2'000;

}  // namespace

std::string encode_catalog_entry(const v1::CatalogEntry& entry) {
  return entry.outcomes().empty() ? entry.content() : kCatalogEntryTag + entry.SerializeAsString();
}

v1::CatalogEntry decode_catalog_entry(const std::string& value) {
  if (value.starts_with(kCatalogEntryTag)) {
    return parse_message<v1::CatalogEntry>(value.substr(1)).get_value();
  }
  v1::CatalogEntry entry;
  entry.set_content(value);
  return entry;
}

uint64_t count_changes(const v1::CatalogEntry& entry) {
  return entry.dropped_outcome_count() + entry.outcomes_size();
}

std::optional<v1::ChangeOutcome> find_change_outcome(const v1::CatalogEntry& entry,
                                                     const v1::ChangeId& change_id) {
  for (const v1::ChangeOutcome& outcome : entry.outcomes()) {
    if (outcome.nonce() == change_id.nonce()) return outcome;
  }
  if (change_id.earlier_change_count() >= entry.dropped_outcome_count()) return std::nullopt;
  throw Error(ErrorCode::kUnavailable,
              fmt::format("more than {} commands for this run or worker finished during this one",
                          kMaxStoredOutcomeCount));
}

void add_change_outcome(v1::CatalogEntry& entry, const v1::ChangeId& change_id,
                        const Result<>& result) {
  v1::ChangeOutcome& outcome = *entry.add_outcomes();
  outcome.set_nonce(change_id.nonce());
  if (!result.is_ok()) {
    const Error& error = result.get_error();
    outcome.set_refusal_code(std::ranges::find(kRefusalCodes, error.get_code()) -
                             kRefusalCodes.begin());
    outcome.set_refusal_message(std::string(error.what()).substr(0, kMaxRefusalMessageBytes));
  }
  if (entry.outcomes_size() <= kMaxStoredOutcomeCount) return;
  entry.mutable_outcomes()->DeleteSubrange(0, 1);
  entry.set_dropped_outcome_count(entry.dropped_outcome_count() + 1);
}

}  // namespace heddle
