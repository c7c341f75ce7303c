// The host's access to the kernel. The host must not change libc's state, which is the guest's.
#pragma once

#include <sys/syscall.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <type_traits>

#include "runtime/abi/transitions.h"

namespace heddle::runtime {

// Returns the result, or the negated error number.
template <typename... Arguments>
int64_t call_kernel(uint64_t number, Arguments... arguments) {
  [[maybe_unused]] const auto to_register = []<typename Type>(Type argument) {
    if constexpr (std::is_pointer_v<Type>) {
      return runtime::to_address(argument);
    } else {
      return static_cast<uint64_t>(argument);
    }
  };
  const SystemCall call{number, {to_register(arguments)...}};
  return heddle_run_system_call(&call);
}

void print_error(std::string_view text);
[[noreturn]] void exit_process(int exit_code);
// For a failure of the runtime itself. The executor sees a dead process, never an outcome.
[[noreturn]] void exit_with_error(const char* message);

// Maps the fixed regions of abi/address_space.h.
void map_address_space();
// Makes the stack and TLS of `thread` accessible.
void map_thread_area(ThreadId thread);

// Returns zero-filled host memory that is never freed and costs nothing until it is touched.
uint8_t* reserve_host_memory(uint64_t size);
// Frees the physical memory of the whole pages in `range`, which then read as zero.
void discard_memory(AddressRange range);

std::string format_address(uint64_t address);

// An array with one zero-initialized element per guest page.
template <typename Element>
class PageTable {
 public:
  Element& operator[](uint64_t page) const { return elements_[page - kPageFlags.begin]; }

 private:
  Element* elements_ =
      reinterpret_cast<Element*>(reserve_host_memory((kPageFlags.size() + 1) * sizeof(Element)));
};

// Of this process and the children that it has reaped.
uint64_t get_cpu_time_us();

}  // namespace heddle::runtime
