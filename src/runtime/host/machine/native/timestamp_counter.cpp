#include "runtime/host/machine/native/timestamp_counter.h"

#include <sys/prctl.h>
#include <ucontext.h>

#include "runtime/guest/state.h"
#include "runtime/host/machine/native/helpers.h"

namespace heddle::runtime {

TimestampCounterTrap::TimestampCounterTrap() { call_kernel(SYS_prctl, PR_SET_TSC, PR_TSC_SIGSEGV); }

TimestampCounterTrap::~TimestampCounterTrap() { call_kernel(SYS_prctl, PR_SET_TSC, PR_TSC_ENABLE); }

bool emulate_timestamp_counter(uint64_t* registers) {
  constexpr uint64_t kInitialTickCount = uint64_t{1} << 48;
  constexpr uint64_t kTicksPerNs = 3;
  const uint8_t* code = to_pointer(registers[REG_RIP]);
  const bool is_rdtsc = code[0] == 0x0f && code[1] == 0x31;
  const bool is_rdtscp = code[0] == 0x0f && code[1] == 0x01 && code[2] == 0xf9;
  if (!is_rdtsc && !is_rdtscp) return false;
  Scheduler& scheduler = get_attached_scheduler();
  registers[REG_RIP] += is_rdtscp ? 3 : 2;
  const Context context{registers[REG_RBX], registers[REG_RBP], registers[REG_R12],
                        registers[REG_R13], registers[REG_R14], registers[REG_R15],
                        registers[REG_RSP], registers[REG_RIP]};
  const uint64_t tick_count =
      kInitialTickCount + kTicksPerNs * scheduler.read_timestamp_counter_ns(context);
  registers[REG_RAX] = static_cast<uint32_t>(tick_count);
  registers[REG_RDX] = tick_count >> 32;
  if (is_rdtscp) registers[REG_RCX] = scheduler.get_progress().previous_thread % get_cpu_count();
  return true;
}

}  // namespace heddle::runtime
