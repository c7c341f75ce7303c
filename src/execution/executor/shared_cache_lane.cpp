#include "execution/executor/shared_cache_lane.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <set>

#include "base/log.h"
#include "runtime_api/shared_cache_layout.h"

namespace heddle {
namespace {

using runtime_api::kSharedLaneCount;

off_t get_file_offset(uint64_t lane) {
  return static_cast<off_t>(runtime_api::get_lane_offset(lane));
}

std::string get_public_path(const FileDescriptor& file) {
  return fmt::format("/proc/{}/fd/{}", getpid(), file.get());
}

// Returns no descriptor if `link` is absent or stale. A stale link may lead to any file, since
// process IDs are reused, and is removed.
FileDescriptor open_linked_file(const std::filesystem::path& link, const std::string& file_name) {
  if (!std::filesystem::is_symlink(link)) return {};
  const FileDescriptor target(open(link.c_str(), O_PATH | O_CLOEXEC));
  struct stat status {};
  if (fstat(target.get(), &status) == 0 && status.st_uid == geteuid() &&
      std::filesystem::read_symlink(get_public_path(target)) ==
          "/memfd:" + file_name + " (deleted)") {
    return open_file(get_public_path(target), O_RDWR);
  }
  unlink(link.c_str());
  return {};
}

FileDescriptor create_memory_file(const std::string& file_name) {
  FileDescriptor file(memfd_create(file_name.c_str(), MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (file.get() < 0 || ftruncate(file.get(), get_file_offset(kSharedLaneCount)) != 0 ||
      fcntl(file.get(), F_ADD_SEALS, F_SEAL_GROW | F_SEAL_SHRINK | F_SEAL_SEAL) != 0) {
    throw_system_error("create the shared cache");
  }
  return file;
}

}  // namespace

SharedCacheLane::SharedCacheLane(const std::filesystem::path& link_directory,
                                 const std::string& program_identity) {
  rlimit size_limit{};
  getrlimit(RLIMIT_FSIZE, &size_limit);
  if (size_limit.rlim_cur < runtime_api::get_lane_offset(kSharedLaneCount)) return;

  const std::string file_name = "heddle-" + program_identity;
  const auto get_link = [&](uint64_t lane) {
    return link_directory / fmt::format("{}.{}", program_identity, lane);
  };
  // Of two callers that find no file, both choose lane 0, so the second one starts over.
  while (true) {
    std::error_code error;  // symlink reports it.
    std::filesystem::create_directories(link_directory, error);
    const bool has_directory = !error;
    file_.reset();
    std::set<std::filesystem::path> used_links;
    for (std::filesystem::directory_iterator entry(link_directory, error), end; entry != end;
         entry.increment(error)) {
      if (entry->path().stem() != program_identity) continue;
      if (FileDescriptor file = open_linked_file(entry->path(), file_name); file.get() >= 0) {
        file_ = std::move(file);
        used_links.insert(entry->path());
      }
    }
    // Without the listing, a lane that is in use would be chosen again and again.
    if (error && error != std::errc::no_such_file_or_directory) break;
    for (lane_ = 0; used_links.contains(get_link(lane_));) ++lane_;
    if (lane_ == kSharedLaneCount) break;
    if (file_.get() < 0) file_ = create_memory_file(file_name);
    lseek(file_.get(), get_file_offset(lane_), SEEK_SET);
    link_ = get_link(lane_);
    if (symlink(get_public_path(file_).c_str(), link_.c_str()) == 0) return;
    // The last user of the directory removes it.
    if (errno == EEXIST || (errno == ENOENT && has_directory)) continue;
    const std::string cause = std::generic_category().message(errno);
    log_warning("cannot share memoized segments", {{"path", link_.string()}, {"cause", cause}});
    break;
  }
  file_.reset();
}

SharedCacheLane::~SharedCacheLane() {
  if (file_.get() < 0) return;
  fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, get_file_offset(lane_),
            runtime_api::kSharedLaneBytes);
  unlink(link_.c_str());
}

}  // namespace heddle
