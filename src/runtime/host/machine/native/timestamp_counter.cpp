#include "runtime/host/machine/native/timestamp_counter.h"

#include <sys/prctl.h>
#include <ucontext.h>

#include "runtime/abi/transitions.h"
#include "runtime/host/support/system.h"

namespace heddle::runtime {

TimestampCounterTrap::TimestampCounterTrap() { call_kernel(SYS_prctl, PR_SET_TSC, PR_TSC_SIGSEGV); }

TimestampCounterTrap::~TimestampCounterTrap() { call_kernel(SYS_prctl, PR_SET_TSC, PR_TSC_ENABLE); }

bool redirect_timestamp_counter(uint64_t* registers) {
  const uint8_t* code = to_pointer(registers[REG_RIP]);
  const bool is_rdtsc = code[0] == 0x0f && code[1] == 0x31;
  const bool is_rdtscp = code[0] == 0x0f && code[1] == 0x01 && code[2] == 0xf9;
  if (!is_rdtsc && !is_rdtscp) return false;
  registers[REG_RAX] = registers[REG_RIP] + (is_rdtscp ? 3 : 2);
  registers[REG_RIP] = to_address(is_rdtscp ? heddle_rdtscp_entry : heddle_rdtsc_entry);
  return true;
}

}  // namespace heddle::runtime
