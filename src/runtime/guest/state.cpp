#include "runtime/guest/state.h"

#include <dlfcn.h>

#include <algorithm>
#include <span>

#include "runtime/guest/libc/glibc_internals.h"
#include "runtime/guest/libc/libc_wrapper.h"
#include "runtime/guest/libcxx/libcxx_wrapper.h"
#include "runtime/guest/process_variables.h"
#include "runtime/host/support/modules.h"
#include "runtime/host/support/program_objects.h"
#include "runtime/host/support/system.h"

namespace heddle::runtime {
namespace {

template <typename Pointer>
void resolve_function(Pointer& pointer, const char* name) {
  pointer = reinterpret_cast<Pointer>(dlsym(RTLD_NEXT, name));
}

template <size_t kCount>
void resolve_addresses(std::array<uint64_t, kCount>& addresses,
                       const std::array<const char*, kCount>& names) {
  std::ranges::transform(names, addresses.begin(),
                         [](const char* name) { return to_address(dlsym(RTLD_DEFAULT, name)); });
}

bool has_tls_segment(const ProgramObject& object) {
  return std::ranges::count(object.headers, Elf64_Word{PT_TLS}, &Elf64_Phdr::p_type) != 0;
}

}  // namespace

constinit GuestConfiguration guest_configuration{};
constinit GuestProcess guest_process{};
HEDDLE_KEPT_PROCESS_VARIABLE(guest_process);
constinit thread_local ThreadId current_thread_id = 0;

void resolve_libc_functions() {
  resolve_function(heddle_libc_memmove, "memmove");
  resolve_function(heddle_libc_memset, "memset");
  resolve_function(heddle_libc_memcmp, "memcmp");
  LibcFunctions& libc = guest_configuration.libc;
  resolve_function(libc.strlen, "strlen");
  resolve_function(libc.strnlen, "strnlen");
  resolve_function(libc.memchr, "memchr");
  resolve_function(libc.sysconf, "sysconf");
  resolve_function(libc.pthread_exit, "pthread_exit");
  resolve_function(libc.start_main, "__libc_start_main");
  resolve_function(libc.dlopen, "dlopen");
  const std::span names(+__start_heddle_wrapped_names, +__stop_heddle_wrapped_names);
  if (names.size() > libc.wrapped_functions.size()) exit_with_error("too many libc wrappers");
  for (const WrappedName& name : names)
    resolve_function(get_wrapped_function(name), get_glibc_function_name(name.text.data()));
}

void configure_guest(const ScheduleSettings& settings, bool is_sandboxed) {
  LibcFunctions& libc = guest_configuration.libc;
  // A failed lookup would allocate guest memory.
  if (is_library_loaded("libstdc++.so") || is_library_loaded("libc++.so")) {
    resolve_addresses(guest_configuration.nothrow_new_operators,
                      {"_ZnwmRKSt9nothrow_t", "_ZnamRKSt9nothrow_t",
                       "_ZnwmSt11align_val_tRKSt9nothrow_t", "_ZnamSt11align_val_tRKSt9nothrow_t"});
    resolve_function(libc.allocate_exception, "__cxa_allocate_exception");
    resolve_function(libc.allocate_dependent_exception, "__cxa_allocate_dependent_exception");
    resolve_function(libc.end_catch, "__cxa_end_catch");
    resolve_function(libc.get_current_exception, "_ZSt17current_exceptionv");
  }
  if (is_library_loaded("libstdc++.so")) {
    resolve_function(libc.release_exception, HEDDLE_RELEASE_EXCEPTION_SYMBOL);
    resolve_function(libc.register_ready_action, HEDDLE_READY_ACTION_SYMBOL);
    resolve_function(libc.construct_output_sentry, HEDDLE_OUTPUT_SENTRY_SYMBOL);
    resolve_function(libc.construct_input_sentry, HEDDLE_INPUT_SENTRY_SYMBOL);
    resolve_function(libc.sync_with_stdio, HEDDLE_SYNC_WITH_STDIO_SYMBOL);
    resolve_addresses(guest_configuration.standard_streams,
                      {"_ZSt3cin", "_ZSt4cout", "_ZSt4cerr", "_ZSt4clog", "_ZSt4wcin", "_ZSt5wcout",
                       "_ZSt5wcerr", "_ZSt5wclog"});
  }
  if (is_library_loaded("libc++.so")) {
    resolve_libcxx_functions();
    resolve_addresses(
        guest_configuration.standard_streams,
        {"_ZNSt3__13cinE", "_ZNSt3__14coutE", "_ZNSt3__14cerrE", "_ZNSt3__14clogE",
         "_ZNSt3__14wcinE", "_ZNSt3__15wcoutE", "_ZNSt3__15wcerrE", "_ZNSt3__15wclogE"});
  }
  verify_glibc(is_sandboxed);
  guest_configuration.settings = settings;
  guest_configuration.is_sandboxed = is_sandboxed;
  guest_configuration.has_program_tls =
      std::ranges::any_of(list_program_objects(), has_tls_segment);
  guest_configuration.failure_formats = is_sandboxed ? detect_failure_formats() : 0;
  guest_configuration.main_thread = to_address(__builtin_thread_pointer());
  std::vector<AddressRange> libraries = list_system_library_ranges();
  libraries.resize(guest_configuration.system_libraries.size());
  std::ranges::copy(libraries, guest_configuration.system_libraries.begin());
  guest_configuration.libc_range = *std::ranges::find_if(
      libraries, [&](AddressRange range) { return range.contains(to_address(libc.start_main)); });
}

}  // namespace heddle::runtime
