// Keeps the directories of program images for a few seconds after their last use. The cases of a
// binary thus share its files, their verification and its idle test processes.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <thread>

#include "execution/executor/program_image.h"

namespace heddle {

// Thread-safe. It must outlive the images that it returns.
class ImageCache {
 public:
  // Caches with one `shared_directory`, which defaults to `work_directory`, link their equal files,
  // so that their executors can share memoized segments.
  ImageCache(std::filesystem::path work_directory, const std::filesystem::path& shared_directory);
  ~ImageCache();

  struct Entry {
    ProgramImage image;
    std::filesystem::path lane_directory;  // For SharedCacheLane.
    uint64_t generation = 0;
  };

  // Throws as create_code_directory.
  Entry get_image(const Program& program);

  // Throws kCorruptData if a file of `entry` is damaged, or any other file has been since `entry`
  // was returned, because executors may have shared wrong segments. Later images are created anew.
  void verify_image(const Entry& entry, VerificationDepth depth);

 private:
  struct Slot {
    std::mutex creation_mutex;
    std::unique_ptr<ImageDirectory> directory;
    int64_t use_time_us = 0;
  };
  using Slots = std::map<std::string, std::shared_ptr<Slot>>;
  using CreateDirectory = decltype(&create_code_directory);

  Entry find_image(const Program& program);
  std::shared_ptr<ImageDirectory> get_directory(const Program& program, const Manifest& files,
                                                CreateDirectory create_directory,
                                                uint64_t generation);
  std::filesystem::path get_shared_directory(uint64_t generation) const;
  // Removes the unused directories that exceed the timeout or the limit on their number.
  void remove_unused_directories(int64_t timeout_us);

  const std::filesystem::path work_directory_;
  const std::filesystem::path shared_directory_;
  std::atomic<uint64_t> generation_ = 0;  // The number of damaged images so far.
  std::mutex mutex_;                      // Guards slots_ and the use times.
  Slots slots_;
  std::jthread expiry_thread_;
};

}  // namespace heddle
