#pragma once

#include <httplib.h>

#include <string>

#include "base/address.h"
#include "base/error.h"
#include "base/text.h"

namespace heddle {

// Port 0 stands for any free port. Throws kInvalidInput.
inline NetworkAddress parse_listen_address(const std::string& address) {
  if (const auto parsed = parse_network_address(address)) return *parsed;
  throw Error(ErrorCode::kInvalidInput,
              "invalid listen address " + quote_text(address) + "; expected HOST:PORT");
}

// Binds `server`, which accepts no request bodies, to `address` and returns the bound address.
// Throws kInvalidInput or kUnavailable.
inline std::string bind_http_server(httplib::Server& server, const std::string& address) {
  const auto [name, port] = parse_listen_address(address);
  const std::string host = name.starts_with('[') ? name.substr(1, name.size() - 2) : name;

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
  return name + ":" + std::to_string(bound_port);
}

}  // namespace heddle
