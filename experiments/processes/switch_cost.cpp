// Measures the CPU time of the operations that a model of several processes could be built from.
// Each result is the median of kRepetitionCount runs, and includes the time of child processes.
//
//   g++ -std=c++20 -O2 switch_cost.cpp -o switch_cost && taskset -c 0 ./switch_cost

#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <vector>

namespace {

constexpr size_t kPageSize = 4096;
constexpr int kRepetitionCount = 5;
constexpr int kReadWrite = PROT_READ | PROT_WRITE;
constexpr int kPrivateFlags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;

void check_call(bool has_succeeded, const char* call_name) {
  if (has_succeeded) return;
  std::perror(call_name);
  std::abort();
}

char* map_memory(size_t size, int flags, void* address = nullptr, int file = -1, off_t offset = 0) {
  void* memory = mmap(address, size, kReadWrite, flags, file, offset);
  check_call(memory != MAP_FAILED, "mmap");
  return static_cast<char*>(memory);
}

double get_cpu_time_us() {
  timespec own_time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &own_time);
  rusage children{};
  getrusage(RUSAGE_CHILDREN, &children);
  return (own_time.tv_sec + children.ru_utime.tv_sec + children.ru_stime.tv_sec) * 1e6 +
         own_time.tv_nsec / 1e3 + children.ru_utime.tv_usec + children.ru_stime.tv_usec;
}

double measure_median_us(size_t iteration_count, auto run_iteration) {
  std::array<double, kRepetitionCount> times_us{};
  for (double& time_us : times_us) {
    const double start_us = get_cpu_time_us();
    for (size_t iteration = 0; iteration < iteration_count; ++iteration) run_iteration(iteration);
    time_us = (get_cpu_time_us() - start_us) / iteration_count;
  }
  std::ranges::sort(times_us);
  return times_us[kRepetitionCount / 2];
}

void run_in_child(auto run_child, auto run_parent) {
  const pid_t child = fork();
  check_call(child >= 0, "fork");
  if (child == 0) {
    run_child();
    _exit(0);
  }
  run_parent();
  int status = 0;
  check_call(waitpid(child, &status, 0) == child && status == 0, "waitpid");
}

void write_pages(volatile char* memory, size_t page_count, size_t stride) {
  for (size_t page = 0; page < page_count; ++page) memory[page * stride] = 1;
}

// Returns the cost of passing control from one real process to another through a futex.
double measure_process_switch_us() {
  constexpr int kRoundTripCount = 5000;
  auto* turn = new (map_memory(kPageSize, MAP_SHARED | MAP_ANONYMOUS)) std::atomic<int>(0);
  const auto take_turns = [&](int own_index) {
    for (int count = 0; count < kRoundTripCount; ++count) {
      while (*turn != own_index) syscall(SYS_futex, turn, FUTEX_WAIT, 1 - own_index, nullptr);
      *turn = 1 - own_index;
      syscall(SYS_futex, turn, FUTEX_WAKE, 1);
    }
  };
  const auto run_pair = [&](size_t) {
    run_in_child([&] { take_turns(1); }, [&] { take_turns(0); });
  };
  return measure_median_us(1, run_pair) / (2 * kRoundTripCount);
}

// The memory is divided among 32 distant regions, like the runtime's slots and their shadows, so
// that each has its own page tables. The child writes `written_page_count` pages and exits.
double measure_fork_us(size_t resident_mib, size_t written_page_count) {
  constexpr size_t kRegionCount = 32;
  constexpr size_t kRegionSize = size_t{32} << 30;
  char* memory = map_memory(kRegionCount * kRegionSize, kPrivateFlags);
  madvise(memory, kRegionCount * kRegionSize, MADV_NOHUGEPAGE);
  const auto write_regions = [&](size_t page_count) {
    for (size_t region = 0; region < kRegionCount; ++region) {
      write_pages(memory + region * kRegionSize, page_count / kRegionCount, kPageSize);
    }
  };
  write_regions((resident_mib << 20) / kPageSize);
  const double time_us = measure_median_us(
      10, [&](size_t) { run_in_child([&] { write_regions(written_page_count); }, [] {}); });
  munmap(memory, kRegionCount * kRegionSize);
  return time_us;
}

void permit_write(int /*signal*/, siginfo_t* information, void* /*context*/) {
  const uintptr_t page = reinterpret_cast<uintptr_t>(information->si_addr) & -kPageSize;
  mprotect(reinterpret_cast<void*>(page), kPageSize, kReadWrite);
}

// Each switch replaces `page_count` pages by those of the other process, which then writes them.
void print_page_switch_costs(size_t page_count) {
  constexpr size_t kStride = 2 * kPageSize;  // Keeps the kernel from merging the mappings.
  const size_t size = page_count * kPageSize;
  const size_t iteration_count = std::max<size_t>(4, 4096 / page_count);
  char* memory = map_memory(2 * size, kPrivateFlags);

  std::vector<char> saved_pages(2 * size);
  const double copy_us = measure_median_us(8 * iteration_count, [&](size_t iteration) {
    char* outgoing = &saved_pages[iteration % 2 * size];
    const char* incoming = &saved_pages[(iteration + 1) % 2 * size];
    for (size_t page = 0; page < page_count; ++page) {
      std::memcpy(outgoing + page * kPageSize, memory + page * kStride, kPageSize);
      std::memcpy(memory + page * kStride, incoming + page * kPageSize, kPageSize);
    }
    write_pages(memory, page_count, kStride);
  });

  const double fault_us = measure_median_us(iteration_count, [&](size_t) {
    check_call(mprotect(memory, 2 * size, PROT_READ) == 0, "mprotect");
    write_pages(memory, page_count, kStride);
  });

  const int file = memfd_create("pages", 0);
  check_call(file >= 0 && ftruncate(file, 2 * size) == 0, "memfd_create");
  const double page_mapping_us = measure_median_us(iteration_count, [&](size_t iteration) {
    for (size_t page = 0; page < page_count; ++page) {
      map_memory(kPageSize, MAP_SHARED | MAP_FIXED | MAP_POPULATE, memory + page * kStride, file,
                 iteration % 2 * size + page * kPageSize);
    }
    write_pages(memory, page_count, kStride);
  });
  const double range_mapping_us = measure_median_us(iteration_count, [&](size_t iteration) {
    map_memory(size, MAP_SHARED | MAP_FIXED | MAP_POPULATE, memory, file, iteration % 2 * size);
    write_pages(memory, page_count, kPageSize);
  });
  close(file);
  munmap(memory, 2 * size);
  std::printf(
      "%5zu pages: copy %.2f us, write faults %.1f us, mmap per page %.1f us, one mmap %.1f us\n",
      page_count, copy_us, fault_us, page_mapping_us, range_mapping_us);
}

}  // namespace

int main() {
  std::printf("switch between real processes: %.2f us\n", measure_process_switch_us());
  for (const size_t resident_mib : {1, 8, 64}) {
    std::printf("fork and exit, %zu MiB resident: %.0f us, with 128 written pages %.0f us\n",
                resident_mib, measure_fork_us(resident_mib, 0), measure_fork_us(resident_mib, 128));
  }
  struct sigaction action {};
  action.sa_sigaction = permit_write;
  action.sa_flags = SA_SIGINFO;
  sigaction(SIGSEGV, &action, nullptr);
  for (const size_t page_count : {4, 32, 256, 4096}) print_page_switch_costs(page_count);
}
