// Decides how an existing RocksDB store is opened. Opening for writing removes the files that the
// MANIFEST does not name, so the decision rests on a read-only view.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

namespace heddle {

enum class OpenAction : uint8_t {
  kOpen,
  kSalvage,       // Move the store aside, and copy its intact objects into a new one.
  kKeepFiles,     // Call keep_discardable_files, then decide again.
  kOpenReadOnly,  // The store may be intact, so a salvage that cannot fit must not replace it.
};

struct StoreCondition {
  bool has_damaged_log = false;  // Of the only copy. A replica gets the lost writes from its peers.
  bool may_lack_writes = false;  // As WriteSequence::may_lack_unnumbered_writes.
  // The remaining members matter only with may_lack_writes.
  std::optional<bool> has_kept_files;  // Whether kKeepFiles has succeeded, once it was tried.
  uint64_t available_bytes = 0;
  uint64_t used_bytes = 0;
  uint64_t reserve_bytes = 0;
  uint64_t uncompressed_bytes = 0;  // Needed only after kKeepFiles has failed.
};

inline OpenAction choose_open_action(const StoreCondition& store) {
  // A salvage needs twice the uncompressed size of a batch, which may end with a chunk of 16 MiB.
  constexpr uint64_t kSalvageMarginBytes = uint64_t{64} << 20;
  if (store.has_damaged_log) return OpenAction::kSalvage;
  if (!store.may_lack_writes || store.has_kept_files == true) return OpenAction::kOpen;
  const auto has_space = [&](uint64_t margin_bytes) {
    return store.available_bytes >= 2 * store.used_bytes + store.reserve_bytes + margin_bytes;
  };
  if (!store.has_kept_files.has_value()) {
    return has_space(store.reserve_bytes + kSalvageMarginBytes) ? OpenAction::kSalvage
                                                                : OpenAction::kKeepFiles;
  }
  // Only a salvage makes this store writable, and a small store has small batches.
  return has_space(std::min(kSalvageMarginBytes, 3 * store.uncompressed_bytes))
             ? OpenAction::kSalvage
             : OpenAction::kOpenReadOnly;
}

}  // namespace heddle
