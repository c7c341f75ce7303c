#pragma once

#include <cstdio>

namespace heddle::runtime {

// Calls `close_function`. As in glibc, it then waits for the command if `stream` is from popen.
int close_stream(FILE* stream, int (*close_function)(FILE*));

}  // namespace heddle::runtime
