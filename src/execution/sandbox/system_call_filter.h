// The sandbox's seccomp policy. It is an allow list: any other system call fails.
//
// A filter cannot know the IDs of processes that the sandbox forks later, so a system call that
// sends a signal waits for the decision of a supervisor outside the sandbox. No process can leave
// the sandbox's process group, which therefore identifies the permitted targets.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <string>

namespace heddle {

// Returns the filter as an array of sock_filter. Install it with SECCOMP_FILTER_FLAG_NEW_LISTENER.
const std::string& get_system_call_filter();

// Answers one pending request on `listener`. A signal may go only to `process_group`, and fallocate
// proceeds only if `permit_allocation` returns true for its length.
void answer_supervised_call(int listener, pid_t process_group,
                            const std::function<bool(uint64_t)>& permit_allocation);

}  // namespace heddle
