#include "runtime/host/x86/libc_imports.h"

#include <dlfcn.h>

#include <algorithm>
#include <span>
#include <string_view>
#include <vector>

#include "runtime/abi/libc_calls.h"
#include "runtime/guest/state.h"
#include "runtime/host/support/modules.h"
#include "runtime/host/support/program_objects.h"
#include "runtime/host/support/system.h"

namespace heddle::runtime {
namespace {

// A function of libc runs directly if its name contains one of these.
constexpr auto kDirectNameParts = std::to_array<std::string_view>(
    {// They switch stacks, unwind or do not return.
     "jmp", "context", "fork", "clone", "exit", "abort", "raise", "__assert", "_chk_fail", "__cxa_",
     "backtrace", "_pthread_",
     // They take a lock of libc and then use a link map or a stream's buffer, which is_libc_data
     // does not recognize.
     "dlsym", "dlvsym", "dlclose", "dl_", "_IO_", "printf", "putchar", "getchar", "putwchar",
     "getwchar", "flow", "flush", "fclose", "psig",
     // They are frequent, and access none of the program's memory.
     "__errno_location", "__ctype_", "tolower", "toupper", "syscall", "lseek", "pthread_equal"});

// The functions of libm that return a result through a pointer.
constexpr auto kInterpretedMathPrefixes =
    std::to_array<std::string_view>({"frexp", "lgamma", "modf", "remquo", "sincos"});

constexpr uint64_t kThreadDescriptorSize = 2368;  // Of struct pthread in glibc 2.36.

AddressRange libm_range;
uint64_t stub_count = 0;
// The variables of system libraries that the executable holds, through copy relocations.
std::vector<AddressRange>* copied_variables = nullptr;

// Returns the entry for heddle_libc_targets, or 0 if the function runs directly.
uint64_t select_target(std::string_view name, uint64_t address) {
  if (libm_range.contains(address)) {
    const auto is_prefix = [&](std::string_view prefix) { return name.starts_with(prefix); };
    return std::ranges::any_of(kInterpretedMathPrefixes, is_prefix) ? address | kResultPointerFlag
                                                                    : 0;
  }
  const auto is_part = [&](std::string_view part) {
    return name.find(part) != std::string_view::npos;
  };
  return guest_configuration.libc_range.contains(address) &&
                 std::ranges::none_of(kDirectNameParts, is_part)
             ? address
             : 0;
}

bool is_in_thread_descriptor(uint64_t address) {
  const uint64_t descriptor = kThreadAreas.get_range().contains(address)
                                  ? get_thread_pointer(kThreadAreas.get_slot_index(address))
                                  : guest_configuration.main_thread;
  return address - descriptor < kThreadDescriptorSize;
}

// All pointers to one function stay equal.
uint64_t get_stub(uint64_t target) {
  const uint64_t index = std::find(heddle_libc_targets, heddle_libc_targets + stub_count, target) -
                         heddle_libc_targets;
  if (index == HEDDLE_LIBC_STUB_COUNT) exit_with_error("the program imports too many functions");
  if (index == stub_count) heddle_libc_targets[stub_count++] = target;
  return to_address(heddle_libc_stubs[index]);
}

}  // namespace

void redirect_libc_imports() {
  for (const runtime_api::Module& module : list_modules()) {
    if (get_module_name(module).starts_with("libm.so")) {
      libm_range = {module.begin_address, module.end_address};
    }
  }
  copied_variables = new std::vector<AddressRange>;
  for (const ProgramObject& object : list_program_objects()) {
    const std::vector<SymbolRelocation> relocations = object.list_symbol_relocations();
    const bool is_instrumented =
        std::ranges::count(relocations, "__tsan_init", &SymbolRelocation::name) != 0;
    for (const auto& [type, address, name, symbol] : relocations) {
      // A child executable has the second type in place of the first.
      if ((type == R_X86_64_COPY || type == R_X86_64_NONE) &&
          is_libc_data(to_address(dlsym(RTLD_NEXT, name.data())))) {
        copied_variables->push_back({address, address + symbol->st_size});
      }
      const bool is_pointer =
          type == R_X86_64_JUMP_SLOT || type == R_X86_64_GLOB_DAT || type == R_X86_64_64;
      if (!is_instrumented || !is_pointer || ELF64_ST_TYPE(symbol->st_info) != STT_FUNC) continue;
      if (const uint64_t target = select_target(name, *to_pointer<uint64_t>(address))) {
        const uint64_t stub = get_stub(target);
        object.patch_memory(address, &stub, sizeof stub);
      }
    }
  }
}

bool is_interpreted_code(uint64_t address) {
  return guest_configuration.libc_range.contains(address) || libm_range.contains(address);
}

bool is_libc_data(uint64_t address) {
  // Each cancellation point writes the thread descriptor. As a checked write, that would keep a
  // loop that sleeps from being a spin.
  return is_in_thread_descriptor(address) || kLibcHeaps.get_range().contains(address) ||
         is_in_system_library(address) || libm_range.contains(address) ||
         std::ranges::any_of(*copied_variables,
                             [&](AddressRange range) { return range.contains(address); });
}

}  // namespace heddle::runtime
