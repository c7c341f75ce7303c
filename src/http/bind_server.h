#pragma once

#include <httplib.h>

#include <charconv>
#include <string>

#include "base/error.h"
#include "base/text.h"

namespace heddle {

// Binds `server`, which accepts no request bodies, to `address` ("host:port"; port 0 selects a free
// one) and returns the bound address. Throws kInvalidInput or kUnavailable.
inline std::string bind_http_server(httplib::Server& server, const std::string& address) {
  const size_t colon = address.rfind(':');
  const char* const address_end = address.data() + address.size();
  uint16_t port = 0;
  const auto [port_end, error] = std::from_chars(address.data() + (colon + 1), address_end, port);
  if (colon == 0 || colon == std::string::npos || error != std::errc() || port_end != address_end) {
    throw Error(ErrorCode::kInvalidInput,
                "invalid listen address " + quote_text(address) + "; expected HOST:PORT");
  }
  const std::string host =
      address.starts_with('[') ? address.substr(1, colon - 2) : address.substr(0, colon);

  server.set_payload_max_length(0);
  // An idle connection would occupy a thread of the pool.
  server.set_keep_alive_max_count(1);
  // The library's default, SO_REUSEPORT, would let two servers share a port unnoticed.
  server.set_socket_options([](int descriptor) {
    const int is_enabled = 1;
    setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
  });
  const int bound_port =
      port == 0 ? server.bind_to_any_port(host) : (server.bind_to_port(host, port) ? port : -1);
  if (bound_port < 0) {
    throw Error(ErrorCode::kUnavailable,
                "cannot listen on " + quote_text(address) +
                    "; check that the address is local and that the port is free");
  }
  return address.substr(0, colon + 1) + std::to_string(bound_port);
}

}  // namespace heddle
