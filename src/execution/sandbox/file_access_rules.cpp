#include "execution/sandbox/file_access_rules.h"

#include <fcntl.h>
#include <linux/landlock.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/error.h"

namespace heddle {
namespace {

// The rights of Landlock ABI 2. The system call filter covers what later versions add.
constexpr long kLandlockVersion = 2;
constexpr uint64_t kAllRights = (LANDLOCK_ACCESS_FS_REFER << 1) - 1;
constexpr uint64_t kReadFileRights = LANDLOCK_ACCESS_FS_READ_FILE | LANDLOCK_ACCESS_FS_EXECUTE;
constexpr uint64_t kReadDirectoryRights = kReadFileRights | LANDLOCK_ACCESS_FS_READ_DIR;

void permit_path(int ruleset, const std::filesystem::path& path, uint64_t rights) {
  const FileDescriptor target = open_file(path, O_PATH);
  const landlock_path_beneath_attr rule{.allowed_access = rights, .parent_fd = target.get()};
  if (syscall(SYS_landlock_add_rule, ruleset, LANDLOCK_RULE_PATH_BENEATH, &rule, 0) != 0) {
    throw_system_error("add a Landlock rule for " + path.string());
  }
}

}  // namespace

void check_landlock_support() {
  if (syscall(SYS_landlock_create_ruleset, nullptr, 0, LANDLOCK_CREATE_RULESET_VERSION) <
      kLandlockVersion) {
    throw Error(
        ErrorCode::kUnavailable,
        "the sandbox needs Linux 5.19 or later with Landlock enabled and permitted; upgrade the "
        "kernel or the container runtime, "
        "or set HEDDLE_SANDBOX=off to run trusted programs without a sandbox");
  }
}

FileDescriptor create_file_access_rules(const std::vector<std::filesystem::path>& readable_paths) {
  check_landlock_support();
  const landlock_ruleset_attr attributes{.handled_access_fs = kAllRights};
  FileDescriptor ruleset(
      static_cast<int>(syscall(SYS_landlock_create_ruleset, &attributes, sizeof attributes, 0)));
  if (ruleset.get() < 0) throw_system_error("create a Landlock ruleset");

  for (const auto& path : readable_paths) {
    permit_path(ruleset.get(), path,
                std::filesystem::is_directory(path) ? kReadDirectoryRights : kReadFileRights);
  }
  // Landlock itself denies the memory, environment and descriptors of processes outside the
  // sandbox.
  permit_path(ruleset.get(), "/proc", kReadDirectoryRights);
  for (const char* device : {"/dev/null", "/dev/zero"}) {
    permit_path(ruleset.get(), device, kReadFileRights | LANDLOCK_ACCESS_FS_WRITE_FILE);
  }
  for (const char* device : {"/dev/random", "/dev/urandom"}) {
    permit_path(ruleset.get(), device, kReadFileRights);
  }
  return ruleset;
}

}  // namespace heddle
