#include "runtime/host/machine/native/watchdog.h"

#include <sys/resource.h>
#include <sys/time.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>

#include "runtime/guest/kernel/signals.h"
#include "runtime/guest/state.h"
#include "runtime/host/machine/native/cycle_probe.h"
#include "runtime/host/machine/native/helpers.h"
#include "runtime/host/machine/native/segment_parts.h"
#include "runtime/host/shadow/monitored_code.h"
#include "runtime/host/support/system.h"
#include "runtime_api/messages.h"

namespace heddle::runtime {
namespace {

constexpr const char* kAccessLimitMessage = "a step exceeds max_step_accesses";
constexpr uint64_t kTickMs = 4;
constexpr uint64_t kCpuLimitFactor = 10;
constexpr uint64_t kFirstProbeTimeMs = 8 * kTickMs;
constexpr uint64_t kProbeIntervalFactor = 4;
constexpr uint64_t kProbeInstructionsPerMs = 2;
// The probes at max_step_accesses double in length, since the first ones start outside the loop.
constexpr uint64_t kMinFinalProbeLength = 64;
constexpr uint64_t kMaxFinalProbeLength = 16'384;
// Of the process that runs those probes.
constexpr int kCycleExitCode = 0;
constexpr int kNoCycleExitCode = 1;

bool is_watchdog_started = false;
volatile uint64_t final_probe_length = 0;  // In instructions. 0 except in that process.
volatile uint64_t idle_time_ms = 0;
volatile uint64_t segment_time_ms = 0;
volatile uint64_t next_probe_time_ms = 0;
volatile bool has_found_cycle = false;
int64_t previous_access_budget = 0;
uint8_t approached_limits = 0;
uint64_t cache_budget_mib = 0;

// The allocator applies the limit to each thread. This is the limit for the whole process, which
// also holds marks, a snapshot and caches.
bool is_memory_exhausted() {
  rusage usage{};
  call_kernel(SYS_getrusage, RUSAGE_SELF, &usage);
  const uint64_t used_mib = usage.ru_maxrss / 1024;
  return used_mib >
         uint64_t{2} * guest_configuration.settings.memory_limit_mib + 1024 + cache_budget_mib;
}

// The runtime_api::Limit of a segment that reaches max_step_accesses.
uint8_t get_exceeded_access_limit() {
  return has_found_cycle ? runtime_api::kAccessLimitInCycle : runtime_api::kAccessLimit;
}

[[noreturn]] void report_cpu_limit(bool is_translated) {
  // Translated code may have been interrupted between marking a byte and listing its page, so its
  // process cannot run another schedule. A process with exclusive marks runs only one.
  if (is_translated && monitor_marking != MonitorMarking::kExclusive) {
    exit_with_error("a step exceeds step_cpu_limit_ms");
  }
  abandon_segment(Service::kHang, "the code after this operation exceeds step_cpu_limit_ms",
                  get_control_block().context.rip - 1,
                  has_found_cycle ? runtime_api::kNoLimit : runtime_api::kCpuTimeLimit);
}

// Called for each SIGTRAP of the process that fork_cycle_probe has started.
void advance_final_probe(ucontext_t& context) {
  if (advance_cycle_probe(context)) exit_process(kCycleExitCode);
  while (!is_cycle_probe_active(context)) {
    if (final_probe_length > kMaxFinalProbeLength) exit_process(kNoCycleExitCode);
    start_cycle_probe(context, final_probe_length);
    final_probe_length = 2 * final_probe_length;
  }
}

}  // namespace

void start_watchdog(uint64_t cache_budget_bytes) {
  is_watchdog_started = true;
  cache_budget_mib = cache_budget_bytes / kMebibyte;
  const timeval tick{0, kTickMs * 1000};
  const itimerval timer{tick, tick};
  call_kernel(SYS_setitimer, ITIMER_PROF, &timer, 0);
}

void reset_watchdog() {
  idle_time_ms = 0;
  segment_time_ms = 0;
  next_probe_time_ms = kFirstProbeTimeMs;
  has_found_cycle = false;
}

void record_segment_end() {
  if (final_probe_length != 0) exit_process(kNoCycleExitCode);
  const ScheduleSettings& settings = guest_configuration.settings;
  const uint64_t max_access_count = std::min<uint64_t>(settings.max_step_accesses, INT64_MAX);
  const uint64_t access_count = max_access_count - get_control_block().access_budget;
  if (access_count >= max_access_count / runtime_api::kApproachDivisor && !has_found_cycle) {
    approached_limits |= runtime_api::kAccessLimit;
  }
}

uint8_t list_approached_segment_limits() { return approached_limits; }

bool fork_cycle_probe() {
  if (!is_watchdog_started || monitor_marking == MonitorMarking::kExclusive) return false;
  // Only the root's record depends on the proof, and it always comes from a replay.
  const Scheduler& scheduler = get_attached_scheduler();
  if (scheduler.get_progress().prefix_entry_count != 0 ||
      scheduler.get_sync_state().undo_log.is_logging()) {
    return false;
  }
  const int64_t child = call_kernel(SYS_clone, SIGCHLD, 0);
  if (child == 0) {
    final_probe_length = kMinFinalProbeLength;
    get_control_block().access_budget = INT64_MAX / 2;
    enable_single_steps();
    return true;
  }
  int status = 0;
  if (child < 0 || call_kernel(SYS_wait4, child, &status, 0, 0) != child || !WIFEXITED(status) ||
      WEXITSTATUS(status) > kNoCycleExitCode) {
    exit_with_error("the cycle probe at max_step_accesses could not run");
  }
  has_found_cycle = WEXITSTATUS(status) == kCycleExitCode;
  return false;
}

// The access callback that returns to `return_address` has reached max_step_accesses. This runs on
// the guest's stack, since the thread may continue.
extern "C" bool heddle_await_signal(uint64_t return_address) {
  return fork_cycle_probe() ||
         await_signal(kAccessLimitMessage, return_address - 1, get_exceeded_access_limit());
}

void report_access_limit(uint64_t instruction) {
  abandon_segment(Service::kHang, kAccessLimitMessage, instruction, get_exceeded_access_limit());
}

void check_watchdog(ucontext_t& context) {
  const uint64_t instruction = context.uc_mcontext.gregs[REG_RIP];
  const bool is_translated = kCodeCache.contains(instruction);
  if (is_memory_exhausted()) {
    if (is_translated) exit_with_error("the memoizing executor exceeds memory_limit_mib");
    abandon_segment(Service::kRefuse, "using more memory than memory_limit_mib",
                    runtime_api::kMemoryLimit);
  }
  if (const uint64_t loop = is_translated ? 0 : find_empty_loop(instruction)) {
    report_empty_loop(loop);
  }

  segment_time_ms = segment_time_ms + kTickMs;
  if (segment_time_ms == next_probe_time_ms) {
    next_probe_time_ms = kProbeIntervalFactor * segment_time_ms;
    start_cycle_probe(context, kProbeInstructionsPerMs * segment_time_ms);
  }

  const ControlBlock& block = get_control_block();
  idle_time_ms = block.access_budget == previous_access_budget ? idle_time_ms + kTickMs : 0;
  previous_access_budget = block.access_budget;
  if (idle_time_ms >= kCpuLimitFactor * guest_configuration.settings.step_cpu_limit_ms) {
    report_cpu_limit(is_translated);
  }
}

void check_single_step(ucontext_t& context) {
  if (final_probe_length != 0) return advance_final_probe(context);
  const std::optional<int64_t> period = advance_cycle_probe(context);
  if (!period) return;
  has_found_cycle = true;
  if (*period == 0) report_cpu_limit(kCodeCache.contains(context.uc_mcontext.gregs[REG_RIP]));
  defer_access_budget(INT64_MAX);
  get_control_block().access_budget %= *period;
}

void report_empty_loop(uint64_t instruction) {
  abandon_segment(Service::kHang, "infinite loop", instruction);
}

uint64_t find_empty_loop(uint64_t instruction) {
  constexpr uint8_t kShortJump = 0xeb;
  constexpr uint8_t kNearJump = 0xe9;
  constexpr uint8_t kNop = 0x90;
  // Follows a few jumps and no-ops. Unoptimized code has loops of more than one.
  uint64_t lowest = instruction;
  uint64_t address = instruction;
  for (int count = 0; count < 4; ++count) {
    const uint8_t opcode = *to_pointer(address);
    if (opcode == kNop) {
      address += 1;
    } else if (opcode == kShortJump) {
      address += 2 + *to_pointer<int8_t>(address + 1);
    } else if (opcode == kNearJump) {
      address += 5 + *to_pointer<int32_t>(address + 1);
    } else {
      break;
    }
    if (address == instruction) return lowest;
    lowest = std::min(lowest, address);
  }
  return 0;
}

}  // namespace heddle::runtime
