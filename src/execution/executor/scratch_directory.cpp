#include "execution/executor/scratch_directory.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>

#include "base/directory_tree.h"
#include "execution/program/input_path.h"

namespace heddle {
namespace {

// Opens `root`/`name`, creating missing directories. Follows no symbolic link, since the test
// process could point one outside the sandbox.
FileDescriptor open_subdirectory(const std::filesystem::path& root,
                                 const std::filesystem::path& name) {
  FileDescriptor directory = open_file(root, O_PATH | O_DIRECTORY);
  for (const std::filesystem::path& component : name) {
    mkdirat(directory.get(), component.c_str(), 0755);
    const int child =
        openat(directory.get(), component.c_str(), O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC);
    if (child < 0) throw_system_error("create " + (root / name).string());
    directory.reset(child);
  }
  return directory;
}

std::filesystem::path get_descriptor_path(const FileDescriptor& descriptor) {
  return "/proc/self/fd/" + std::to_string(descriptor.get());
}

}  // namespace

ScratchDirectory::ScratchDirectory(const ProgramImage& image)
    : image_(image), root_(image.get_directory().parent_path()) {
  int depth = 0;
  for (const ProgramFile& file : image.get_manifest().input_files) {
    depth = std::max(depth, count_parent_references(file.name));
  }
  for (int level = 0; level < depth; ++level) working_subdirectory_ /= kLevelName;
}

void ScratchDirectory::reset_content() const {
  for (std::filesystem::path level = working_subdirectory_;; level = level.parent_path()) {
    const FileDescriptor directory = open_subdirectory(get_root(), level);
    for (const auto& entry : std::filesystem::directory_iterator(get_descriptor_path(directory))) {
      if (level == working_subdirectory_ || entry.path().filename() != kLevelName) {
        if (const std::error_code error = remove_directory_tree(entry.path())) {
          throw std::filesystem::filesystem_error("cannot remove", entry.path(), error);
        }
      }
    }
    if (level.empty()) break;
  }

  for (const ProgramFile& input : image_.get_manifest().input_files) {
    const std::filesystem::path name = (working_subdirectory_ / input.name).lexically_normal();
    const FileDescriptor directory = open_subdirectory(get_root(), name.parent_path());
    const FileDescriptor file =
        open_file(get_descriptor_path(directory) / name.filename(), O_WRONLY | O_CREAT | O_EXCL);
    write_descriptor(file.get(), input.name, image_.read_verified_file(input));
    // The mode and the times are the same for every schedule.
    const std::array<timespec, 2> epoch{};
    if (fchmod(file.get(), 0644) != 0 || futimens(file.get(), epoch.data()) != 0) {
      throw_system_error("set the attributes of " + input.name);
    }
  }
}

}  // namespace heddle
