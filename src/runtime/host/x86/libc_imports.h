// Selects the functions of libc and libm that libc_interpreter.cpp executes: all that instrumented
// code imports and that the runtime does not replace, with a few exceptions.
#pragma once

#include <cstdint>

namespace heddle::runtime {

// Points the instrumented modules' relocations for these functions to the stubs of
// abi/libc_calls.h. Call once, after configure_guest and before any code is translated.
void redirect_libc_imports();

bool is_interpreted_code(uint64_t address);

// Whether `address` is in libc's variables or heap blocks. libc protects those by locks that are no
// part of a schedule.
bool is_libc_data(uint64_t address);

}  // namespace heddle::runtime
