// The driver of the programs that tests/semantics/loop_programs.py generates.
// Usage: PROGRAM MODE SEED
//
// Each mode makes one kind of error in the translation of a kernel change the schedule's record.
#pragma once

#include <stdint.h>
#include <string.h>
#include <sys/mman.h>

#include "test_loop_kernel.h"
#include "test_threads.h"

enum { kPageSize = 4096, kArenaSize = 6 * kPageSize };
enum { kNodeCount = 31, kCaseCount = 4, kWarmUpCount = 30 };

typedef struct {
  uint64_t (*function)(const Arguments*);
  int strides[kPointerCount];  // In bytes.
  int alignment;
} Kernel;

extern const Kernel kKernels[];
extern const int kKernelCount;
// Never returns. Its accesses have different lines, so a hang's line shows the access count.
void spin_through_lines(void);

// The driver keeps its state out of registers, so that equal cases are equal segments.
static volatile struct {
  uint64_t random, hash, result;
  int kernel_index, case_index, probe_index;
  uint8_t* arena;
  uint8_t* probed_byte;
} driver;
static Arguments arguments;
static uint8_t initial_bytes[kArenaSize];
static Node nodes[kNodeCount];
static volatile atomic_int segment_flag, has_child_run;
static uint8_t* raced_bytes[64];

// The reply is the same each time.
static void end_segment(void) { atomic_store_explicit(&segment_flag, 0, memory_order_relaxed); }

static uint64_t draw_number(uint64_t limit) {
  driver.random = driver.random * 6364136223846793005 + 1442695040888963407;
  return (driver.random >> 33) % limit;
}

// The pages around the arena are not accessible.
static uint8_t* map_arena(void) {
  uint8_t* pages =
      mmap(NULL, kArenaSize + 2 * kPageSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mprotect(pages + kPageSize, kArenaSize, PROT_READ | PROT_WRITE) != 0) abort();
  return memcpy(pages + kPageSize, initial_bytes, kArenaSize);
}

static Node* link_nodes(int begin, int end) {
  if (begin == end) return NULL;
  const int middle = begin + (end - begin) * (1 + draw_number(3)) / 4;
  nodes[middle] =
      (Node){8 * middle, link_nodes(begin, middle), link_nodes(middle + 1, end), middle};
  return &nodes[middle];
}

// A quarter of the cases cover whole pages. In half of them, the pointers are close together.
static void draw_arguments(const Kernel* kernel, uint8_t* arena) {
  int max_stride = 1;
  for (int index = 0; index < kPointerCount; ++index) {
    if (abs(kernel->strides[index]) > max_stride) max_stride = abs(kernel->strides[index]);
  }
  const int max_count = (kArenaSize / 2 - 1024) / max_stride;
  arguments.count = draw_number(4) == 0 ? max_count : 30 + draw_number(90);
  arguments.exit_index = 20 + draw_number(arguments.count);
  const uint64_t distance = draw_number(2) == 0 ? 24 : 400;
  uint8_t* const center = arena + kArenaSize / 2 - draw_number(300);
  for (int index = 0; index < kPointerCount; ++index) {
    const uintptr_t address = (uintptr_t)center + draw_number(distance);
    arguments.pointers[index] = (uint8_t*)(address & -(uintptr_t)kernel->alignment);
  }
  const int64_t table_offset = draw_number(arguments.count) * kernel->strides[0];
  arguments.table = (uint8_t*)((uintptr_t)(center + table_offset) & -(uintptr_t)8);
}

// Returns a byte at which an error in the marks of a range is likely.
static uint8_t* draw_byte(const Kernel* kernel) {
  const int index = draw_number(kPointerCount);
  const int64_t iterations[] = {
      0, 33, arguments.exit_index, arguments.count, arguments.count, draw_number(arguments.count)};
  uint8_t* byte = arguments.pointers[index];
  const uint64_t kind = draw_number(9);
  if (kind < 6) {
    byte += (iterations[kind] < arguments.count ? iterations[kind] : arguments.count) *
            kernel->strides[index];
  } else if (kind == 6) {
    byte = (uint8_t*)(((uintptr_t)byte + kPageSize / 2) & -(uintptr_t)kPageSize);
  } else if (kind == 7) {
    return arguments.table + draw_number(kTableSize);
  } else {
    return (uint8_t*)&nodes[draw_number(kNodeCount)].key;
  }
  const int radius = abs(kernel->strides[index]) + 2;
  return byte - radius + draw_number(2 * radius);
}

// The kernel's frames are below the padding, where the driver's calls do not overwrite them. They
// hold the return addresses of callbacks, which translated code stores late.
__attribute__((noinline)) static void call_kernel_below_padding(void) {
  __asm__ volatile("" : : "r"(__builtin_alloca(kPaddingSize)));
  driver.result = kKernels[driver.kernel_index].function(&arguments);
}

__attribute__((noinline)) static void run_kernel_segment(void) {
  end_segment();
  call_kernel_below_padding();
  end_segment();
}

// Makes each kernel hot.
__attribute__((noinline)) static void warm_up_kernels(void) {
  for (int index = 0; index < kKernelCount; ++index) {
    for (int count = 0; count < kWarmUpCount; ++count) {
      draw_arguments(&kKernels[index], driver.arena);
      driver.hash = 31 * driver.hash + kKernels[index].function(&arguments);
    }
    end_segment();
  }
}

__attribute__((noinline)) static void prepare_probe(void) {
  if (driver.probe_index == 0) draw_arguments(&kKernels[driver.kernel_index], driver.arena);
  memcpy(driver.arena, initial_bytes, kArenaSize);
  driver.probed_byte = draw_byte(&kKernels[driver.kernel_index]);
  if (driver.probe_index != 0) *driver.probed_byte ^= 0x15;
}

__attribute__((noinline)) static void finish_probe(void) {
  uint64_t hash = 31 * driver.hash + driver.result + hidden_hash_dead_frames();
  for (const uint8_t* byte = driver.arena; byte < driver.arena + kArenaSize; byte += 8) {
    hash = (hash ^ *(const uint64_t*)byte) * 0x9e3779b97f4a7c15;
    hash ^= hash >> 32;
  }
  driver.hash = hash;
  if (driver.probe_index != 0) *driver.probed_byte ^= 0x15;
}

// Repeats each case with one byte changed. If that is an input without its mark, the segment is a
// wrong hit. If it is no input, the hit shows any missing or excess mark of a write.
__attribute__((noinline)) static void probe_bytes(void) {
  enum { kProbeCount = 60 };
  for (driver.kernel_index = 0; driver.kernel_index < kKernelCount; ++driver.kernel_index) {
    for (driver.case_index = 0; driver.case_index < kCaseCount; ++driver.case_index) {
      for (driver.probe_index = 0; driver.probe_index < kProbeCount; ++driver.probe_index) {
        prepare_probe();
        run_kernel_segment();
        finish_probe();
      }
    }
  }
}

static void write_raced_bytes(void) {
  for (int index = 0; index < kKernelCount; ++index) *raced_bytes[index] ^= 0x15;
}

// Each kernel has its own arena, in which the child writes one byte.
static void race_with_kernels(uint8_t** arenas) {
  static Arguments cases[64];
  for (int index = 0; index < kKernelCount; ++index) {
    draw_arguments(&kKernels[index], arenas[index]);
    cases[index] = arguments;
    do {
      raced_bytes[index] = draw_byte(&kKernels[index]);
    } while ((uintptr_t)(raced_bytes[index] - arenas[index]) >= kArenaSize);
  }
  const pthread_t child = start_thread(write_raced_bytes);
  for (int index = 0; index < kKernelCount; ++index) {
    driver.hash += kKernels[index].function(&cases[index]);
    end_segment();
  }
  join_thread(child);
}

// Moves a pointer so that the kernel leaves the arena in mid-loop, or makes one null.
static void draw_faulting_arguments(const Kernel* kernel) {
  draw_arguments(kernel, driver.arena);
  arguments.count = arguments.exit_index = 500;
  const int index = driver.kernel_index == 0 ? 0 : draw_number(kPointerCount);
  const int stride = kernel->strides[index];
  arguments.pointers[index] = driver.arena + (stride > 0 ? kArenaSize : 0) - 400 * stride;
  if (draw_number(4) == 0) arguments.table = NULL;
}

__attribute__((noinline)) static uint64_t scan_down(const volatile uint64_t* word, int64_t count) {
  uint64_t zero = 0;
  for (; count != 0; --count) zero &= *--word;
  return zero;
}

// The first iterations, which set their own marks, are above the stack pointer.
__attribute__((noinline)) static void scan_into_returned_frame(void) {
  static __typeof__(scan_down)* volatile scan = scan_down;
  for (int count = 0; count < 100; ++count) scan((uint64_t*)initial_bytes + 100, 90);
  end_segment();
  scan((uint64_t*)__builtin_alloca(1024) + 100, 200);
}

// Each of these loops has a defect in a late iteration, which takes the same path as the
// others. That path is hot by then.
enum { kHotCount = 5000 };

__attribute__((noinline)) static void read_returned_frame(void) {
  const volatile uint64_t* volatile words[] = {(uint64_t*)initial_bytes,
                                               (uint64_t*)__builtin_frame_address(0) - 2000};
  for (volatile unsigned count = 1; count <= kHotCount; ++count) (void)*words[count / kHotCount];
}

// The translator can tell that both reads have one address, unless free saves r15 on the stack.
__attribute__((noinline)) static void read_around_free(void) {
  for (volatile unsigned count = 1; count <= kHotCount; ++count) {
    uint8_t* volatile bytes[] = {initial_bytes, malloc(8)};
    register volatile uint8_t* byte __asm__("r15") = bytes[count / kHotCount];
    __asm__ volatile("" : "+r"(byte));
    (void)*byte;
    free(bytes[1]);
    (void)*byte;
  }
}

// As above, with a helper that no function with a frame calls, so that r15 stays known.
__attribute__((noinline)) static void read_around_scope_end(void) {
  static const volatile uint64_t* volatile words[2];
  words[0] = (uint64_t*)initial_bytes;
  for (volatile unsigned count = 1; count <= kHotCount; ++count) {
    register const volatile uint64_t* word __asm__("r15");
    {
      uint64_t local = count;
      words[1] = &local;
      word = words[count / kHotCount];
      __asm__ volatile("" : "+r"(word));
      (void)*word;
    }
    (void)*word;
  }
}

__attribute__((noinline)) static void read_between_scopes(void) {
  static const volatile uint64_t* volatile words[2];
  words[0] = (uint64_t*)initial_bytes;
  for (volatile unsigned count = 1; count <= kHotCount + 1; ++count) {
    {
      uint64_t local = count;
      words[1] = &local;
    }
    (void)*words[count / kHotCount * (count % 2 ^ 1)];
  }
}

static void note_child_run(void) { has_child_run = 1; }

int main(int argument_count, char** argument_values) {
  assert(argument_count == 3);
  const char* mode = argument_values[1];
  driver.random = atoi(argument_values[2]);
  for (int index = 0; index < kArenaSize; ++index) initial_bytes[index] = draw_number(256);
  uint8_t* arenas[64];
  for (int index = 0; index < kKernelCount; ++index) arenas[index] = map_arena();
  driver.arena = map_arena();
  arguments.root = link_nodes(0, kNodeCount);

  const pthread_t child = start_thread(note_child_run);
  // Some schedules run after one with a fault, and show whether that has left any trace.
  const int order = has_child_run + has_child_run + has_child_run;
  const bool has_child_led = order == 2;
  join_thread(child);
  warm_up_kernels();
  const int seed = atoi(argument_values[2]);
  driver.kernel_index = seed == 0 ? 0 : draw_number(kKernelCount);
  if (strcmp(mode, "bytes") == 0) {
    probe_bytes();
  } else if (strcmp(mode, "races") == 0) {
    race_with_kernels(arenas);
  } else if (strcmp(mode, "fault") == 0) {
    if (has_child_led) draw_faulting_arguments(&kKernels[driver.kernel_index]);
    if (has_child_led) run_kernel_segment();
    driver.hash += order;
    finish_probe();
  } else if (strcmp(mode, "lifetime") == 0) {
    const ThreadFunction functions[] = {scan_into_returned_frame, read_returned_frame,
                                        read_around_free, read_between_scopes,
                                        read_around_scope_end};
    join_thread(start_thread(functions[seed % 5]));
  } else if (has_child_led) {
    for (int index = 0; index < kKernelCount; ++index) {
      draw_arguments(&kKernels[index], driver.arena);
      driver.hash += kKernels[index].function(&arguments);
    }
    spin_through_lines();
  }
  return 1 + driver.hash % 251;
}
