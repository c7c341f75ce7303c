// The sandbox's seccomp policy. It is an allow list: any other system call fails.
//
// It has no listener for user notifications: the kernel permits only one per process, and WSL2 and
// some container runtimes have installed theirs.
#pragma once

#include <cstdint>
#include <string>

namespace heddle {

// Returns the filter as an array of sock_filter.
const std::string& get_system_call_filter();

// Returns the number itself if it has no known name.
std::string get_system_call_name(uint64_t number);

}  // namespace heddle
