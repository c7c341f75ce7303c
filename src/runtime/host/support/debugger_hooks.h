// Empty functions on which a debugger sets breakpoints.
#pragma once

#include "runtime/abi/transitions.h"

namespace heddle::runtime {

// For execution/replay/gdb_stops.py, which reads it as four words. The first three are null until
// the first fork.
struct ProcessView {
  const void* selected_process;  // A word.
  const void* thread_processes;  // Eight bytes for each thread, of which four are its process.
  // For each process, a pointer to the first node of a list. A node has three words: a pointer to
  // the number of a page, a pointer to the process's version of it, and the next node.
  const void* page_versions;
  uint64_t is_tracking_writes;  // If so, a write to a read-only page may be no crash.
};

#pragma GCC visibility push(protected)
extern "C" ProcessView heddle_process_view;
extern "C" void heddle_on_forced_switch(void*);
extern "C" void heddle_on_failure(void*);
#pragma GCC visibility pop

// The debugger shows `context` as the caller of `hook`.
inline void notify_debugger(void (*hook)(void*), const Context& context) {
  heddle_call_below_context(nullptr, hook, &context);
}

}  // namespace heddle::runtime
