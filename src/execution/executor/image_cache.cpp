#include "execution/executor/image_cache.h"

#include <condition_variable>
#include <csignal>

#include "base/clock.h"
#include "base/error.h"
#include "base/subprocess.h"

namespace heddle {
namespace {

constexpr int64_t kUnusedDirectoryTimeoutUs = 5'000'000;
constexpr auto kExpiryInterval = std::chrono::seconds(1);

}  // namespace

ImageCache::ImageCache(std::filesystem::path work_directory,
                       const std::filesystem::path& shared_directory)
    : work_directory_(std::move(work_directory)),
      shared_directory_(shared_directory.empty() ? work_directory_ : shared_directory),
      expiry_thread_([this](const std::stop_token& stop_token) {
        sigset_t all_signals;
        sigfillset(&all_signals);
        pthread_sigmask(SIG_BLOCK, &all_signals, nullptr);
        std::mutex mutex;
        std::unique_lock lock(mutex);
        std::condition_variable_any timer;
        while (!timer.wait_for(lock, stop_token, kExpiryInterval,
                               [&] { return stop_token.stop_requested(); })) {
          remove_unused_directories(kUnusedDirectoryTimeoutUs);
        }
      }) {}

ImageCache::~ImageCache() {
  expiry_thread_ = {};
  remove_unused_directories(0);
}

ImageCache::Entry ImageCache::get_image(const Program& program) {
  remove_unused_directories(kUnusedDirectoryTimeoutUs);
  try {
    Entry entry = find_image(program);
    verify_image(entry, VerificationDepth::kChangedFiles);
    return entry;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kCorruptData) throw;
  }
  return find_image(program);
}

ImageCache::Entry ImageCache::find_image(const Program& program) {
  const uint64_t generation = generation_;
  const Manifest& manifest = program.manifest;
  const Manifest code{.executable = manifest.executable,
                      .libraries = manifest.libraries,
                      .commands = {manifest.commands.executables, manifest.commands.libraries},
                      .child_executable_names = manifest.child_executable_names};
  ProgramImage image(manifest, get_directory(program, code, create_code_directory, generation),
                     get_directory(program, {.input_files = manifest.input_files},
                                   create_input_directory, generation));
  // An executor must use only the segments of those whose files it verifies.
  std::filesystem::path lane_directory =
      get_shared_directory(generation) / image.get_sharing_name();
  return {std::move(image), std::move(lane_directory), generation};
}

std::shared_ptr<ImageDirectory> ImageCache::get_directory(const Program& program,
                                                          const Manifest& files,
                                                          CreateDirectory create_directory,
                                                          uint64_t generation) {
  const std::string key = std::to_string(generation) + " " + encode_manifest(files);
  std::shared_ptr<Slot> slot;
  {
    const std::lock_guard lock(mutex_);
    std::shared_ptr<Slot>& cached_slot = slots_[key];
    if (!cached_slot) cached_slot = std::make_shared<Slot>();
    cached_slot->use_time_us = get_steady_time_us();
    slot = cached_slot;
  }
  const std::lock_guard lock(slot->creation_mutex);
  if (!slot->directory) {
    std::filesystem::create_directories(work_directory_);
    std::unique_ptr<ImageDirectory> directory = create_directory(program, work_directory_);
    directory->sharing_name =
        directory->file_verifier.share_files(get_shared_directory(generation) / "files");
    slot->directory = std::move(directory);
  }
  // The users of the directory own the slot, so that its count tells whether it is in use.
  return {slot, slot->directory.get()};
}

void ImageCache::verify_image(const Entry& entry, VerificationDepth depth) {
  if (entry.generation != generation_) {
    throw Error(ErrorCode::kCorruptData, "a file of this worker has changed while it was in use");
  }
  try {
    entry.image.verify_files(depth);
  } catch (const Error&) {
    uint64_t generation = entry.generation;
    generation_.compare_exchange_strong(generation, generation + 1);
    throw;
  }
}

// After damage, the executors share nothing with earlier ones or with other workers.
std::filesystem::path ImageCache::get_shared_directory(uint64_t generation) const {
  return generation == 0 ? shared_directory_
                         : work_directory_ / ("shared-" + std::to_string(generation));
}

void ImageCache::remove_unused_directories(int64_t timeout_us) {
  // Each slot of a worker may be between two cases of its binary.
  const size_t max_unused_count = size_t{2} * (get_available_core_count() + 1);
  std::vector<std::shared_ptr<Slot>> removed_slots;
  {
    const std::lock_guard lock(mutex_);
    const int64_t time_us = get_steady_time_us();
    std::multimap<int64_t, Slots::iterator> unused_slots;
    for (auto slot = slots_.begin(); slot != slots_.end(); ++slot) {
      if (slot->second.use_count() > 1) {
        slot->second->use_time_us = time_us;
      } else {
        unused_slots.emplace(slot->second->use_time_us, slot);
      }
    }
    for (const auto& [use_time_us, slot] : unused_slots) {
      const bool is_within_limit = unused_slots.size() - removed_slots.size() <= max_unused_count;
      if (is_within_limit && time_us - use_time_us < timeout_us) break;
      removed_slots.push_back(std::move(slots_.extract(slot).mapped()));
    }
  }
  if (removed_slots.empty()) return;
  removed_slots.clear();
  for (uint64_t generation = 0; generation <= generation_; ++generation) {
    remove_unused_pool_files(get_shared_directory(generation) / "files");
  }
}

}  // namespace heddle
