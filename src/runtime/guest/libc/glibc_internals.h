// What the runtime assumes about glibc beyond its documented interface.
#pragma once

namespace heddle::runtime {

// Returns the name under which the loaded glibc defines the function `name`.
const char* get_glibc_function_name(const char* name);

// For the host, before the program starts. If an assumption is wrong, each schedule is refused.
void verify_glibc(bool is_sandboxed);

// Makes glibc and libstdc++ use their locks and atomic operations, as pthread_create does.
void leave_single_threaded_mode();

}  // namespace heddle::runtime
