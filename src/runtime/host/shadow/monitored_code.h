// The uninstrumented code of the program, and the marks that its accesses get in a process that
// checks whether threads communicate through it.
#pragma once

#include <span>

#include "runtime_api/messages.h"

namespace heddle::runtime {

enum class MonitorMarking : uint8_t {
  kOff,
  // Monitored code sets kCheckedRead and kCheckedWrite, as instrumented code does.
  kAsInstrumented,
  // Only monitored code sets kTouched, kInput and kWritten, so no segment can be memoized.
  kExclusive,
};

extern MonitorMarking monitor_marking;

// Call at most once, before any code is translated.
void monitor_code(std::span<const runtime_api::MonitoredModule> modules, MonitorMarking marking);

// The marks for an operand of the instruction at `address`, without kInput.
uint8_t get_read_marks(uint64_t address);
uint8_t get_write_marks(uint64_t address);

}  // namespace heddle::runtime
