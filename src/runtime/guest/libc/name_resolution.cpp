// glibc resolves names from the model's /etc/hosts.

#include "runtime/guest/kernel/core/kernel_thread.h"
#include "runtime/guest/libc/libc_wrapper.h"

namespace heddle::runtime {

HEDDLE_WRAPPER(int, getaddrinfo, const char* host, const char* service, const void* hints,
               void** result) {
  get_kernel_thread().is_resolving_name = true;
  const int error = HEDDLE_LIBC(getaddrinfo)(check_string_read(host), check_string_read(service),
                                             hints, check_array_write(result));
  get_kernel_thread().is_resolving_name = false;
  return error;
}

}  // namespace heddle::runtime
