// The catalog is a small key-value map on the storage nodes. docs/contributors/ledger.md has the
// protocol.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>

namespace heddle {

inline constexpr size_t kCatalogPageBytes = size_t{4} << 20;
// The message of the kPermissionDenied with which a node refuses a record of a lower epoch.
inline constexpr char kStaleEpochMessage[] = "another coordinator has a higher epoch";

// The period in which one coordinator may write the catalog. A node that holds a record of an epoch
// has thereby promised to refuse all lower epochs.
struct WriterEpoch {
  uint64_t number = 0;
  uint64_t writer_id = 0;  // Random, so that two coordinators never share an epoch.

  auto operator<=>(const WriterEpoch&) const = default;  // NOLINT(modernize-use-nullptr)
};

// Of two records of one key, that with the higher version wins.
struct RecordVersion {
  WriterEpoch epoch;
  uint64_t write_number = 0;

  auto operator<=>(const RecordVersion&) const = default;  // NOLINT(modernize-use-nullptr)
};

// `record` is a v1::CatalogRecord.
RecordVersion get_record_version(const auto& record) {
  return {{record.epoch_number(), record.writer_id()}, record.write_number()};
}

}  // namespace heddle
