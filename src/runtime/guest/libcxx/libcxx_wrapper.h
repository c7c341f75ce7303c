// libc++.so and libc++abi.so are not instrumented. The files of this directory supply the steps,
// happens-before edges and accesses of their functions. They rely on version 1 of libc++'s ABI.
#pragma once

#include "runtime/guest/libc/libc_wrapper.h"

// Starts the definition of `name`, which replaces the function with the mangled name `symbol`.
#define HEDDLE_LIBCXX_REPLACEMENT(symbol, Result, name, ...) \
  HEDDLE_EXPORT Result name(__VA_ARGS__) asm(symbol);        \
  Result name(__VA_ARGS__)

// As above, for a function that calls the library's version as HEDDLE_LIBCXX(name).
#define HEDDLE_LIBCXX_WRAPPER(symbol, Result, name, ...)                                          \
  [[gnu::section("heddle_libcxx_symbols"), gnu::used]] const LibcxxSymbol kSymbol_##name{symbol}; \
  HEDDLE_LIBCXX_REPLACEMENT(symbol, Result, name, __VA_ARGS__)

#define HEDDLE_LIBCXX(name) reinterpret_cast<decltype(&(name))>(get_libcxx_function(kSymbol_##name))

namespace heddle::runtime {

struct alignas(128) LibcxxSymbol {
  std::array<char, 128> text;
};

void* get_libcxx_function(const LibcxxSymbol& symbol);

// For the host, before a program that loads libc++ starts.
void resolve_libcxx_functions();

// Whether libc++abi implements the program's exceptions.
bool uses_libcxx_exceptions();

}  // namespace heddle::runtime
