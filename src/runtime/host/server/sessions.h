// Serves the sessions of runtime_api/messages.h. A memoizing session changes the guest, so it runs
// in a child process; the other modes leave the guest as it was, or have only one session.
#pragma once

#include "runtime/abi/transitions.h"
#include "runtime_api/messages.h"

namespace heddle::runtime {

// `arguments` is the process's argv. Exits at the end of the control socket.
[[noreturn]] void serve_sessions(const runtime_api::Configuration& configuration,
                                 const Context& start, char** arguments);

}  // namespace heddle::runtime
