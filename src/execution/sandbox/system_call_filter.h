// The sandbox's seccomp policy. It is an allow list: any other system call fails.
//
// It has no listener for user notifications: the kernel permits only one per process, and WSL2 and
// some container runtimes have installed theirs.
#pragma once

#include <string>

namespace heddle {

// Returns the filter as an array of sock_filter.
const std::string& get_system_call_filter();

}  // namespace heddle
