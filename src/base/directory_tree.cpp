#include "base/directory_tree.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/file.h"

namespace heddle {
namespace {

// Follows no symbolic link, also if another process replaces an entry meanwhile.
void grant_owner_access(const std::filesystem::path& path) {
  const FileDescriptor directory(open(path.c_str(), O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  const std::string opened_path = "/proc/self/fd/" + std::to_string(directory.get());
  if (directory.get() < 0 || chmod(opened_path.c_str(), S_IRWXU) != 0) return;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(opened_path, error), end; entry != end;
       entry.increment(error)) {
    grant_owner_access(entry->path());
  }
}

}  // namespace

std::error_code remove_directory_tree(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::remove_all(path, error);
  if (error == std::errc::permission_denied) {
    grant_owner_access(path);
    std::filesystem::remove_all(path, error);
  }
  return error;
}

}  // namespace heddle
