// glibc resolves names from the model's /etc/hosts.

#include <netdb.h>

#include "runtime/guest/kernel/core/kernel_thread.h"
#include "runtime/guest/libc/libc_wrapper.h"

namespace heddle::runtime {

HEDDLE_WRAPPER(int, getaddrinfo, const char* host, const char* service, const addrinfo* hints,
               addrinfo** result) {
  get_kernel_thread().is_resolving_name = true;
  const int error = HEDDLE_LIBC(getaddrinfo)(check_string_read(host), check_string_read(service),
                                             hints, check_array_write(result));
  get_kernel_thread().is_resolving_name = false;
  const bool is_numeric = hints != nullptr && (hints->ai_flags & AI_NUMERICHOST) != 0;
  // On a real machine, DNS could know the name.
  if (error == EAI_NONAME && host != nullptr && *host != 0 && !is_numeric &&
      !std::string_view(host).ends_with(".invalid")) {
    refuse_feature(begin_message("resolving the host name ").append_text(host));
  }
  return error;
}

}  // namespace heddle::runtime
