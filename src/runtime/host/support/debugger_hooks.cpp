#include "runtime/host/support/debugger_hooks.h"

namespace heddle::runtime {

ProcessView heddle_process_view{};

// The bodies differ so that the compiler does not merge them.
extern "C" void heddle_on_forced_switch(void* /*unused*/) { asm volatile("nop"); }
extern "C" void heddle_on_failure(void* /*unused*/) { asm volatile("nop; nop"); }

}  // namespace heddle::runtime
