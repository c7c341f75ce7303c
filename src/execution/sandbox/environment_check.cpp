#include <asm/hwcap2.h>
#include <linux/const.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#include <atomic>

#include "base/error.h"
#include "execution/sandbox/sandboxed_process.h"

namespace heddle {
namespace {

// The runtime reserves many times this, and touches little of it.
constexpr size_t kReservedBytes = size_t{1} << 40;

void require_feature(bool is_available, const char* message) {
  if (!is_available) throw Error(ErrorCode::kUnavailable, message);
}

bool can_reserve_address_space() {
  void* region = mmap(nullptr, kReservedBytes, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  return region != MAP_FAILED && munmap(region, kReservedBytes) == 0;
}

}  // namespace

void check_sandbox_support() {
  static std::atomic<bool> is_supported = false;
  if (is_supported) return;
  require_feature(can_reserve_address_space(),
                  "test processes cannot reserve their address space; set `ulimit -v unlimited`, "
                  "`ulimit -d unlimited`, and the sysctl vm.overcommit_memory to 0 or 1");
  require_feature(
      prctl(PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_OFF, 0L, 0L, 0L) == 0 &&
          (getauxval(AT_HWCAP2) & HWCAP2_FSGSBASE) != 0,
      "the kernel lacks syscall user dispatch or FSGSBASE; use Linux 5.19 or later, and "
      "no emulation of it such as gVisor");
  // The destructor ends the process.
  const SandboxedProcess process({.command = {get_executable_path(), "--version"},
                                  .readable_paths = {"/"},
                                  .working_directory = "/"});
  is_supported = true;
}

}  // namespace heddle
