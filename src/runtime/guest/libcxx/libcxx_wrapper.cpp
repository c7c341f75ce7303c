#include "runtime/guest/libcxx/libcxx_wrapper.h"

#include <dlfcn.h>

#include <span>

#include "runtime/guest/process_variables.h"
#include "runtime/host/support/modules.h"

namespace heddle::runtime {

#pragma GCC visibility push(hidden)
extern "C" const LibcxxSymbol __start_heddle_libcxx_symbols[], __stop_heddle_libcxx_symbols[];
#pragma GCC visibility pop

namespace {

struct LibcxxState {
  std::array<void*, 64> functions;
  bool implements_exceptions;
};

constinit LibcVariable<LibcxxState> libcxx{};
HEDDLE_PROCESS_VARIABLE(libcxx);

size_t get_symbol_index(const LibcxxSymbol& symbol) {
  return (to_address(&symbol) - to_address(__start_heddle_libcxx_symbols)) / sizeof symbol;
}

}  // namespace

void* get_libcxx_function(const LibcxxSymbol& symbol) {
  return libcxx.value.functions[get_symbol_index(symbol)];
}

void resolve_libcxx_functions() {
  for (const LibcxxSymbol& symbol :
       std::span(+__start_heddle_libcxx_symbols, +__stop_heddle_libcxx_symbols)) {
    libcxx.value.functions.at(get_symbol_index(symbol)) = dlsym(RTLD_NEXT, symbol.text.data());
  }
  // If a program loads libstdc++ too, the earlier library's definitions apply.
  for (const runtime_api::Module& module : list_modules()) {
    if (get_module_name(module).starts_with("libstdc++.so")) break;
    libcxx.value.implements_exceptions |= get_module_name(module).starts_with("libc++");
  }
}

bool uses_libcxx_exceptions() { return libcxx.value.implements_exceptions; }

}  // namespace heddle::runtime
