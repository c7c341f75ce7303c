// Decides about the system calls that the guest half does not model. Calls on memory are executed,
// and so are those on the files of a program that was started directly. All others are refused:
// they could block, or synchronize threads or processes unseen.
#pragma once

#include "runtime/abi/request.h"

namespace heddle::runtime {

struct SystemCallResult {
  int64_t value = 0;
  const char* refusal = nullptr;  // If set, names the call.
  // If set, says why a snapshot cannot describe guest memory from now on.
  const char* fallback_reason = nullptr;
  // Whether the call has created state that a forked child would share or lack.
  bool prevents_fork = false;
};

SystemCallResult execute_system_call(SystemCall call);

}  // namespace heddle::runtime
