// Compares two ways of returning to a snapshot after a schedule that dirties a few pages: a forked
// child per schedule, and an undo log of lines in one process.
//
//   g++ -std=c++20 -O2 restore_cost.cpp -o restore_cost && ./restore_cost

#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <cstdio>
#include <random>
#include <span>
#include <vector>

namespace {

using Line = std::array<uint64_t, 8>;

constexpr int kScheduleCount = 200;
constexpr int kDirtyLineCount = 32;

double measure_microseconds(auto run_schedule) {
  const auto start = std::chrono::steady_clock::now();
  for (int schedule = 0; schedule < kScheduleCount; ++schedule) run_schedule(schedule + 1);
  const std::chrono::duration<double, std::micro> total = std::chrono::steady_clock::now() - start;
  return total.count() / kScheduleCount;
}

void dirty_lines(std::span<Line> heap, int seed, auto save_line) {
  std::minstd_rand random(seed);
  for (int count = 0; count < kDirtyLineCount; ++count) {
    Line& line = heap[random() % heap.size()];
    save_line(line);
    *static_cast<volatile uint64_t*>(line.data()) = seed;
  }
}

void compare_designs(size_t heap_mib, bool uses_huge_pages) {
  const size_t size = heap_mib << 20;
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  madvise(memory, size, uses_huge_pages ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
  const std::span heap(static_cast<Line*>(memory), size / sizeof(Line));
  for (Line& line : heap) line.fill(1);

  const double fork_us = measure_microseconds([&](int seed) {
    if (fork() == 0) {
      dirty_lines(heap, seed, [](Line& /*line*/) {});
      _exit(0);
    }
    wait(nullptr);
  });

  for (Line& line : heap) line.fill(2);  // Undoes the write protection that fork has left.
  std::vector<std::pair<Line*, Line>> undo_log;
  const double undo_us = measure_microseconds([&](int seed) {
    dirty_lines(heap, seed, [&](Line& line) { undo_log.emplace_back(&line, line); });
    for (; !undo_log.empty(); undo_log.pop_back()) *undo_log.back().first = undo_log.back().second;
  });

  std::printf("%3zu MiB, %s pages: fork %.0f us, undo log %.1f us\n", heap_mib,
              uses_huge_pages ? "huge" : "small", fork_us, undo_us);
  munmap(memory, size);
}

}  // namespace

int main() {
  compare_designs(1, false);
  compare_designs(200, false);
  compare_designs(200, true);
}
