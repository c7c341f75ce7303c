#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace heddle {

struct NetworkAddress {
  std::string host;  // An IPv6 address keeps its brackets.
  uint16_t port = 0;
};

// Whether `text` is a DNS name, an IPv4 address or a bracketed IPv6 address.
bool is_host_name(std::string_view text);

// Returns nothing unless `text` has the form "HOST:PORT". The port may be 0.
std::optional<NetworkAddress> parse_network_address(std::string_view text);

}  // namespace heddle
