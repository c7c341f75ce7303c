// Empty functions on which a debugger sets breakpoints.
#pragma once

#include "runtime/abi/transitions.h"

namespace heddle::runtime {

#pragma GCC visibility push(protected)
extern "C" void heddle_on_forced_switch(void*);
extern "C" void heddle_on_failure(void*);
#pragma GCC visibility pop

// The debugger shows `context` as the caller of `hook`.
inline void notify_debugger(void (*hook)(void*), const Context& context) {
  heddle_call_below_context(nullptr, hook, &context);
}

}  // namespace heddle::runtime
