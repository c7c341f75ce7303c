// rdtsc and rdtscp read the virtual clock. The kernel makes them fault, and the handler continues
// at abi/timestamp_counter.S.
#pragma once

#include <cstdint>

namespace heddle::runtime {

// While an instance exists, the calling thread and the threads that it creates fault at these
// instructions, so the host must not use them.
class TimestampCounterTrap {
 public:
  TimestampCounterTrap();
  ~TimestampCounterTrap();
  TimestampCounterTrap(const TimestampCounterTrap&) = delete;
  TimestampCounterTrap& operator=(const TimestampCounterTrap&) = delete;
};

// `registers` are those of a general protection fault in the guest. Returns false if it is at
// another instruction.
bool redirect_timestamp_counter(uint64_t* registers);

}  // namespace heddle::runtime
