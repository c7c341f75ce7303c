#include "runtime/guest/libc/cancellation_points.h"

#include <sys/syscall.h>

#include <utility>

#include "runtime/guest/kernel/core/kernel_thread.h"
#include "runtime/guest/libc/libc_wrapper.h"

namespace heddle::runtime {

bool is_cancellation_point(uint64_t system_call_number) {
  static constexpr std::array kScopedNumbers{SYS_open, SYS_openat, SYS_creat, SYS_read,
                                             SYS_connect};
  static constexpr std::array kNumbers{
      SYS_pread64,  SYS_pwrite64,        SYS_readv,    SYS_fsync,      SYS_fdatasync,
      SYS_poll,     SYS_ppoll,           SYS_pselect6, SYS_epoll_wait, SYS_epoll_pwait,
      SYS_accept,   SYS_accept4,         SYS_sendto,   SYS_sendmsg,    SYS_recvfrom,
      SYS_recvmsg,  SYS_writev,          SYS_preadv,   SYS_pwritev,    SYS_preadv2,
      SYS_pwritev2, SYS_sendmmsg,        SYS_recvmmsg, SYS_select,     SYS_epoll_pwait2,
      SYS_msync,    SYS_sync_file_range, SYS_write,    SYS_fallocate,  SYS_wait4,
      SYS_waitid};
  const auto number = static_cast<int>(system_call_number);
  return std::ranges::count(kScopedNumbers, number) != 0
             ? get_kernel_thread().is_in_cancellation_point
             : std::ranges::count(kNumbers, number) != 0;
}

CancellationScope::CancellationScope(bool is_active)
    : has_entered_(is_active &&
                   !std::exchange(get_kernel_thread().is_in_cancellation_point, true)) {}

CancellationScope::~CancellationScope() {
  if (has_entered_) get_kernel_thread().is_in_cancellation_point = false;
}

CancellationBlocker::CancellationBlocker(bool is_active)
    : has_disabled_(is_active &&
                    !std::exchange(get_guest_thread().cancellation.is_disabled, true)) {}

CancellationBlocker::~CancellationBlocker() {
  if (has_disabled_) get_guest_thread().cancellation.is_disabled = false;
}

// Each of these functions has at most four integer arguments, and an integer result.
#define HEDDLE_CANCELLATION_POINT(name)                                          \
  HEDDLE_WRAPPER(int64_t, name, uint64_t first, uint64_t second, uint64_t third, \
                 uint64_t fourth) {                                              \
    const CancellationScope scope;                                               \
    return HEDDLE_LIBC(name)(first, second, third, fourth);                      \
  }

HEDDLE_CANCELLATION_POINT(connect)
HEDDLE_CANCELLATION_POINT(creat)
HEDDLE_CANCELLATION_POINT(creat64)
HEDDLE_CANCELLATION_POINT(open)
HEDDLE_CANCELLATION_POINT(open64)
HEDDLE_CANCELLATION_POINT(openat)
HEDDLE_CANCELLATION_POINT(openat64)
// A library that was built with _FORTIFY_SOURCE calls these.
HEDDLE_CANCELLATION_POINT(__open_2)
HEDDLE_CANCELLATION_POINT(__open64_2)
HEDDLE_CANCELLATION_POINT(__openat_2)
HEDDLE_CANCELLATION_POINT(__openat64_2)
HEDDLE_CANCELLATION_POINT(__read_chk)

// This function is no cancellation point, whatever its `number`.
HEDDLE_WRAPPER(int64_t, syscall, uint64_t number, uint64_t first, uint64_t second, uint64_t third,
               uint64_t fourth, uint64_t fifth, uint64_t sixth) {
  const CancellationBlocker blocker(is_cancellation_point(number));
  return HEDDLE_LIBC(syscall)(number, first, second, third, fourth, fifth, sixth);
}

}  // namespace heddle::runtime
