#include "runtime/host/support/system.h"

#include <asm/prctl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <charconv>

namespace heddle::runtime {
namespace {

constexpr int kRuntimeFailureExitCode = 125;

uint64_t next_host_address = kHostMemory.begin;

void map_region(AddressRange range, int protection = PROT_READ | PROT_WRITE) {
  const int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED_NOREPLACE;
  if (call_kernel(SYS_mmap, range.begin, range.size(), protection, flags, -1, 0) < 0) {
    // A constant, because strlen is not resolved yet.
    constexpr std::string_view kMessage =
        "heddle runtime: cannot reserve address space; it needs `ulimit -v unlimited`, a finite "
        "`ulimit -s` and vm.overcommit_memory 0 or 1\n";
    print_error(kMessage);
    exit_process(kRuntimeFailureExitCode);
  }
}

}  // namespace

void print_error(std::string_view text) {
  call_kernel(SYS_write, STDERR_FILENO, text.data(), text.size());
}

void exit_process(int exit_code) {
  call_kernel(SYS_exit_group, exit_code);
  __builtin_unreachable();
}

void exit_with_error(const char* message) {
  print_error("heddle runtime: ");
  print_error(message);
  print_error("\n");
  exit_process(kRuntimeFailureExitCode);
}

extern "C" void* __wrap___cxa_allocate_exception(size_t /*size*/) {
  exit_with_error("the standard library has thrown an exception");
}

extern "C" void __wrap___cxa_free_exception(void* /*exception*/) {}

void map_address_space() {
  map_region({HEDDLE_CONTROL_BLOCK, kTranslatorData.end});
  map_region(kCodeCache, PROT_READ | PROT_WRITE | PROT_EXEC);
  const AddressRange huge_heaps = kHugePageHeaps.get_range();
  for (AddressRange range :
       {kPageFlags, kLineMarks, kLineFlags, kHostMemory, kShadow, kHeaps.get_range(),
        kLibcHeaps.get_range(), kAnonymousMappings.get_range(), huge_heaps}) {
    map_region(range);
  }
  map_region(kThreadAreas.get_range(), PROT_NONE);
  for (uint64_t begin : {huge_heaps.begin, (huge_heaps.begin - kShadowDistance) & -kPageSize}) {
    call_kernel(SYS_madvise, begin, huge_heaps.size(), MADV_HUGEPAGE);
  }
  call_kernel(SYS_madvise, 0, huge_heaps.end, MADV_DONTDUMP);
}

void map_thread_area(ThreadId thread) {
  const AddressRange area{get_stack_range(thread).begin, kThreadAreas.get_slot(thread).end};
  if (call_kernel(SYS_mprotect, area.begin, area.size(), PROT_READ | PROT_WRITE) < 0) {
    exit_with_error("cannot map a thread's stack");
  }
}

uint8_t* reserve_host_memory(uint64_t size) {
  const uint64_t address = next_host_address;
  next_host_address += align_up(size, kPageSize);
  if (next_host_address > kHostMemory.end) exit_with_error("host address space is exhausted");
  return to_pointer(address);
}

void discard_memory(AddressRange range) {
  const uint64_t begin = align_up(range.begin, kPageSize);
  const uint64_t end = range.end / kPageSize * kPageSize;
  if (begin < end) call_kernel(SYS_madvise, begin, end - begin, MADV_DONTNEED);
}

uint64_t get_cpu_time_us() {
  uint64_t total_us = 0;
  for (int scope : {RUSAGE_SELF, RUSAGE_CHILDREN}) {
    rusage usage{};
    call_kernel(SYS_getrusage, scope, &usage);
    for (const timeval& time : {usage.ru_utime, usage.ru_stime}) {
      total_us += time.tv_sec * 1'000'000 + time.tv_usec;
    }
  }
  return total_us;
}

std::string format_address(uint64_t address) {
  char digits[16];
  return "0x" + std::string(digits, std::to_chars(digits, std::end(digits), address, 16).ptr);
}

}  // namespace heddle::runtime
