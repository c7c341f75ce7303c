#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <string>

#include "base/hash.h"

namespace heddle {

// Hashes each file of a submission once, however many programs use it. Thread-safe.
class FileHashes {
 public:
  // Throws as compute_file_hash.
  std::string get_hash(const std::filesystem::path& canonical_path) {
    std::unique_lock map_lock(mutex_);
    Entry& entry = entries_[canonical_path.string()];
    map_lock.unlock();
    const std::lock_guard entry_lock(entry.mutex);
    if (entry.hash.empty()) entry.hash = compute_file_hash(canonical_path);
    return entry.hash;
  }

 private:
  struct Entry {
    std::mutex mutex;
    std::string hash;
  };

  std::mutex mutex_;
  std::map<std::string, Entry> entries_;
};

}  // namespace heddle
