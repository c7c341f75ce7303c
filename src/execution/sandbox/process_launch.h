#pragma once

#include "execution/sandbox/sandboxed_process.h"

namespace heddle {

struct LaunchedProcess {
  pid_t process_id = 0;
  FileDescriptor process_descriptor;  // A pidfd.
  // Whether the process awaits place_libraries. It cannot if it already has a tracer.
  bool is_traced = false;
};

// Whether the user has not set HEDDLE_SANDBOX=off.
bool is_sandbox_enabled();

// Starts a child of the calling thread, which must have blocked all signals. Throws Error.
LaunchedProcess launch_process(const SandboxOptions& options);

}  // namespace heddle
