// glibc resolves names from the model's /etc/hosts.

#include <netdb.h>

#include "runtime/guest/kernel/core/kernel_thread.h"
#include "runtime/guest/libc/libc_wrapper.h"

namespace heddle::runtime {
namespace {

// DNS cannot know a name with other characters, a numeric top-level domain (RFC 3696) or a reserved
// one (RFC 6761).
bool may_be_known_to_dns(std::string_view host) {
  if (host.ends_with('.')) host.remove_suffix(1);
  const auto is_digit = [](char character) { return character >= '0' && character <= '9'; };
  const auto is_valid = [&](char character) {
    const int letter = character | 0x20;
    return is_digit(character) || (letter >= 'a' && letter <= 'z') || character < 0 ||
           character == '-' || character == '_' || character == '.';
  };
  const std::string_view domain = host.substr(host.rfind('.') + 1);
  const auto is_reserved = [&](std::string_view name) {
    return domain.size() != host.size() && std::ranges::mismatch(name, domain).in1 == name.end() &&
           name.size() == domain.size();
  };
  return std::ranges::all_of(host, is_valid) && !std::ranges::all_of(domain, is_digit) &&
         !is_reserved("invalid") && !is_reserved("test") && !is_reserved("example");
}

}  // namespace

HEDDLE_WRAPPER(int, getaddrinfo, const char* host, const char* service, const addrinfo* hints,
               addrinfo** result) {
  get_kernel_thread().is_resolving_name = true;
  const int error = HEDDLE_LIBC(getaddrinfo)(check_string_read(host), check_string_read(service),
                                             hints, check_array_write(result));
  get_kernel_thread().is_resolving_name = false;
  const bool is_numeric = hints != nullptr && (hints->ai_flags & AI_NUMERICHOST) != 0;
  if (error == EAI_NONAME && host != nullptr && !is_numeric && may_be_known_to_dns(host)) {
    refuse_feature(begin_message("resolving the host name ").append_text(host));
  }
  return error;
}

}  // namespace heddle::runtime
