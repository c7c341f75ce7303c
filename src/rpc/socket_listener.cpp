#include "rpc/socket_listener.h"

#include <fmt/core.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstring>
#include <memory>

#include "base/address.h"
#include "base/error.h"
#include "base/log.h"
#include "rpc/accept_pacer.h"

namespace heddle {
namespace {

constexpr std::string_view kUnixScheme = "unix:";
constexpr int kSocketType = SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC;
// Covers the 256 table files of a store, and the outgoing connections.
constexpr rlim_t kMaxReservedDescriptorCount = 384;
// gRPC's default: a connection ends if sent data stays unacknowledged this long.
constexpr int kUnacknowledgedDataTimeoutMs = 20'000;
constexpr std::chrono::milliseconds kAcceptRetryDelay(100);
constexpr std::chrono::milliseconds kSaturationPollInterval(1);
constexpr std::chrono::seconds kAcceptWarningInterval(10);

Error make_listen_error(const std::string& address, std::string_view cause) {
  return {ErrorCode::kUnavailable,
          fmt::format("cannot listen on {}: {}; check that the address belongs to this host and "
                      "that the port is free",
                      address, cause)};
}

void set_socket_option(int descriptor, int level, int name, int value) {
  setsockopt(descriptor, level, name, &value, sizeof(value));
}

// Returns no descriptor, with errno set, on failure. Connections inherit the options.
FileDescriptor open_listening_socket(const sockaddr* address, socklen_t address_size) {
  FileDescriptor listener(socket(address->sa_family, kSocketType, 0));
  if (listener.get() < 0) return listener;
  if (address->sa_family != AF_UNIX) {
    set_socket_option(listener.get(), SOL_SOCKET, SO_REUSEADDR, 1);
    set_socket_option(listener.get(), IPPROTO_TCP, TCP_NODELAY, 1);
    set_socket_option(listener.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, kUnacknowledgedDataTimeoutMs);
  }
  if (address->sa_family == AF_INET6) {
    set_socket_option(listener.get(), IPPROTO_IPV6, IPV6_V6ONLY, 0);
  }
  // The kernel lowers the backlog to net.core.somaxconn.
  if (bind(listener.get(), address, address_size) != 0 || listen(listener.get(), INT32_MAX) != 0) {
    const int error_number = errno;
    listener.reset();
    errno = error_number;
  }
  return listener;
}

int read_bound_port(int descriptor) {
  sockaddr_in6 address{};  // The port has the same offset in sockaddr_in.
  socklen_t size = sizeof(address);
  getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size);
  return ntohs(address.sin6_port);
}

// The kernel assigns the lowest free number, so all numbers below `descriptor` are in use.
bool is_reserved_descriptor(int descriptor) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return static_cast<rlim_t>(descriptor) >=
         limit.rlim_cur - std::min(limit.rlim_cur / 4, kMaxReservedDescriptorCount);
}

}  // namespace

SocketListener::SocketListener(const std::string& address) : stop_event_(eventfd(0, EFD_CLOEXEC)) {
  if (stop_event_.get() < 0) throw_system_error("listen on " + address);
  address.starts_with(kUnixScheme) ? bind_unix_socket(address.substr(kUnixScheme.size()))
                                   : bind_tcp_sockets(address);
}

SocketListener::~SocketListener() {
  eventfd_write(stop_event_.get(), 1);
  if (thread_.joinable()) thread_.join();
  if (!unix_path_.empty()) unlink(unix_path_.c_str());
}

void SocketListener::bind_unix_socket(const std::string& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.size() >= sizeof(address.sun_path)) throw make_listen_error(path, "it is too long");
  path.copy(address.sun_path, path.size());
  if (std::filesystem::is_socket(path)) unlink(path.c_str());
  sockets_.push_back(open_listening_socket(reinterpret_cast<sockaddr*>(&address), sizeof(address)));
  if (sockets_.back().get() < 0) throw make_listen_error(path, std::strerror(errno));
  unix_path_ = path;
}

void SocketListener::bind_tcp_sockets(const std::string& address) {
  const std::optional<NetworkAddress> parsed = parse_network_address(address);
  if (!parsed) throw make_listen_error(address, "expected HOST:PORT");
  port_ = parsed->port;
  std::string host = parsed->host;
  if (host.starts_with('[')) host = host.substr(1, host.size() - 2);
  const bool is_wildcard = host == "0.0.0.0" || host == "::";
  std::string cause;
  for (const std::string& name :
       is_wildcard ? std::vector<std::string>{"::", "0.0.0.0"} : std::vector{host}) {
    const addrinfo hints{.ai_socktype = SOCK_STREAM};
    addrinfo* entries = nullptr;
    if (const int error_code = getaddrinfo(name.c_str(), nullptr, &hints, &entries)) {
      cause = gai_strerror(error_code);
      continue;
    }
    const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(entries, freeaddrinfo);
    for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
      reinterpret_cast<sockaddr_in*>(entry->ai_addr)->sin_port = htons(port_);
      FileDescriptor listener = open_listening_socket(entry->ai_addr, entry->ai_addrlen);
      if (listener.get() < 0) {
        cause = std::strerror(errno);
        continue;
      }
      port_ = read_bound_port(listener.get());
      sockets_.push_back(std::move(listener));
    }
    if (!sockets_.empty()) return;
  }
  throw make_listen_error(address, cause);
}

void SocketListener::start_accepting(ConnectionHandler on_connection) {
  thread_ = std::thread(&SocketListener::accept_connections, this, std::move(on_connection));
}

void SocketListener::accept_connections(const ConnectionHandler& on_connection) const {
  std::vector<pollfd> events = {{stop_event_.get(), POLLIN}};
  for (const FileDescriptor& listener : sockets_) events.push_back({listener.get(), POLLIN});
  std::chrono::steady_clock::time_point next_warning_time;
  const auto log_refusal = [&](std::string_view cause) {
    if (std::chrono::steady_clock::now() < next_warning_time) return;
    next_warning_time = std::chrono::steady_clock::now() + kAcceptWarningInterval;
    log_warning("cannot accept a connection", {{"cause", cause}});
  };
  AcceptPacer pacer;
  while (events.front().revents == 0) {
    while (pacer.is_saturated(std::chrono::steady_clock::now())) {
      std::this_thread::sleep_for(kSaturationPollInterval);
    }
    if (poll(events.data(), events.size(), -1) < 0) std::this_thread::sleep_for(kAcceptRetryDelay);
    for (const FileDescriptor& listener : sockets_) {
      const int descriptor =
          accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
      if (descriptor >= 0 && is_abandoned_connection(descriptor)) {
        close(descriptor);
      } else if (descriptor >= 0 && !is_reserved_descriptor(descriptor)) {
        pacer.add_connection(descriptor, std::chrono::steady_clock::now());
        on_connection(listener.get(), descriptor);
      } else if (descriptor >= 0) {
        close(descriptor);
        log_refusal("few descriptors are left; raise the hard limit RLIMIT_NOFILE");
      } else if (errno != EAGAIN && errno != ECONNABORTED && errno != EINTR) {
        log_refusal(std::strerror(errno));
        std::this_thread::sleep_for(kAcceptRetryDelay);
      }
    }
  }
}

}  // namespace heddle
