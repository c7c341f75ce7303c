#include <netinet/in.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>

#include "runtime/guest/kernel/files/path_resolution.h"
#include "runtime/guest/kernel/sockets/socket.h"

namespace heddle::runtime {
namespace {

constexpr uint32_t kNameOffset = offsetof(sockaddr_un, sun_path);

// The sockets with a port, or with an abstract name and port 0. A closed listener stays if it has
// had a TCP connection.
struct alignas(kPageSize) BoundSockets {
  Socket*& get_list(uint16_t port) { return lists[port % lists.size()]; }

  std::array<Socket*, 509> lists;
};

constinit BoundSockets bound_sockets{};

union AddressBuffer {
  sockaddr_storage storage;
  sockaddr_un local;
  sockaddr_in ipv4;
  sockaddr_in6 ipv6;
};

bool is_local_host(const SocketAddress& address) {
  return address.host == 0 ||
         (address.is_ipv6 ? address.host == 1 : address.host >> 24 == IN_LOOPBACKNET);
}

uint32_t get_loopback_host(bool is_ipv6) { return is_ipv6 ? 1 : INADDR_LOOPBACK; }

// Whether `socket`, if bound to `bound`, receives what is sent to `address`.
bool covers_address(const Socket& socket, const SocketAddress& bound,
                    const SocketAddress& address) {
  if (bound.port != address.port || bound.name != address.name) return false;
  if (bound.is_ipv6 == address.is_ipv6) return bound.host == 0 || bound.host == address.host;
  return bound.is_ipv6 && bound.host == 0 && socket.get_option(IPPROTO_IPV6, IPV6_V6ONLY) == 0;
}

// `connection` is from a listener.
bool is_port_in_use(const Socket& connection) {
  if (!connection.is_closed && connection.state == Socket::State::kConnected) return true;
  return connection.time_wait_end_ns != 0 &&
         to_nanoseconds(read_file_time()) < connection.time_wait_end_ns;
}

// Returns whether `is_match` holds for a socket that uses `port`.
bool has_port_user(uint16_t port, auto is_match) {
  for (const Socket* socket = bound_sockets.get_list(port); socket != nullptr;
       socket = socket->next_bound) {
    if (socket->local_address.port != port) continue;
    if (!socket->is_closed) {
      if (is_match(*socket)) return true;
      continue;
    }
    for (const Socket* connection = socket->next_connection; connection != nullptr;
         connection = connection->next_connection) {
      if (is_match(*connection) && is_port_in_use(*connection)) return true;
    }
  }
  return false;
}

// Each thread starts at its own port, so its ports do not depend on other threads.
uint16_t select_free_port() {
  constexpr uint32_t kFirstPort = 32768;
  constexpr uint32_t kPortCount = 28232;
  for (uint32_t attempt = 0; attempt < kPortCount; ++attempt) {
    const uint32_t index =
        current_thread_id * (kPortCount / kMaxThreadCount) + get_kernel_thread().used_port_count++;
    const uint16_t port = kFirstPort + index % kPortCount;
    if (!has_port_user(port, [](const Socket&) { return true; })) return port;
  }
  refuse_feature("more than 28,232 bound sockets");
}

std::string_view generate_abstract_name() {
  const Message& name = begin_message({"\0", 1}).append_number(select_free_port());
  return {name.characters.data(), name.size};
}

bool is_path(const SocketAddress& address) { return !address.name.empty() && address.name[0] != 0; }

int bind_path(Socket& socket, std::string_view path) {
  ResolvedPath resolved;
  if (const int error = resolve_new_entry(AT_FDCWD, path, false, resolved))
    return error == -EEXIST ? -EADDRINUSE : error;
  if (socket.is_bound()) return -EINVAL;
  if (const int error = resolved.begin_creation()) return error;
  Inode* inode = create_file_inode(S_IFSOCK | ACCESSPERMS);
  inode->socket = &socket;
  socket.local_address.name = duplicate_text(path);
  resolved.set_entry(inode);
  return 0;
}

int find_socket_at_path(const Socket& sender, std::string_view path, Socket*& destination) {
  ResolvedPath resolved;
  if (const int error = resolve_path(AT_FDCWD, path, LastComponent::kFollow, resolved))
    return error;
  if (resolved.inode == nullptr) return -ENOENT;
  if (!resolved.inode->permits_access(W_OK)) return -EACCES;
  destination = resolved.inode->socket;
  if (destination == nullptr || destination->is_closed) return -ECONNREFUSED;
  return destination->type == sender.type ? 0 : -EPROTOTYPE;
}

}  // namespace

int load_address(const Socket& socket, const sockaddr* pointer, uint32_t size,
                 SocketAddress& address) {
  AddressBuffer buffer{};
  if (size > sizeof buffer) return -EINVAL;
  if (const int error = copy_from_user(&buffer, pointer, size)) return error;
  if (socket.is_unix()) {
    if (size < kNameOffset || size > sizeof buffer.local || buffer.local.sun_family != AF_UNIX)
      return -EINVAL;
    address.name = {reinterpret_cast<const char*>(pointer) + kNameOffset, size - kNameOffset};
    if (is_path(address)) address.name = {address.name.begin(), std::ranges::find(address.name, 0)};
    return 0;
  }
  if (size <
      (socket.family == AF_INET ? sizeof buffer.ipv4 : offsetof(sockaddr_in6, sin6_scope_id)))
    return -EINVAL;
  if (buffer.storage.ss_family != socket.family) return -EAFNOSUPPORT;
  address.port = ntohs(buffer.ipv4.sin_port);
  if (socket.family == AF_INET) {
    address.host = ntohl(buffer.ipv4.sin_addr.s_addr);
    return 0;
  }
  const uint32_t* words = buffer.ipv6.sin6_addr.s6_addr32;
  address.is_ipv6 = !IN6_IS_ADDR_V4MAPPED(&buffer.ipv6.sin6_addr);
  address.host =
      address.is_ipv6 && (words[0] | words[1] | words[2]) != 0 ? UINT32_MAX : ntohl(words[3]);
  return 0;
}

int store_address(int family, const SocketAddress& address, sockaddr* pointer, socklen_t* size) {
  AddressBuffer buffer{};
  socklen_t length = 0;
  buffer.storage.ss_family = family;
  if (family == AF_UNIX) {
    copy_bytes(buffer.local.sun_path, address.name.data(), address.name.size());
    length = kNameOffset + address.name.size() + (is_path(address) ? 1 : 0);
  } else if (family == AF_INET) {
    buffer.ipv4.sin_port = htons(address.port);
    buffer.ipv4.sin_addr.s_addr = htonl(address.host);
    length = sizeof buffer.ipv4;
  } else if (family == AF_INET6) {
    buffer.ipv6.sin6_port = htons(address.port);
    buffer.ipv6.sin6_addr.s6_addr32[2] = address.is_ipv6 ? 0 : htonl(0xffff);
    buffer.ipv6.sin6_addr.s6_addr32[3] = htonl(address.host);
    length = sizeof buffer.ipv6;
  }
  socklen_t capacity = 0;
  if (const int error = load_from_user(capacity, size)) return error;
  if (capacity > INT32_MAX) return -EINVAL;
  if (const int error = copy_to_user(pointer, &buffer, std::min(capacity, length))) return error;
  return store_to_user(size, length);
}

bool has_address_conflict(const Socket& socket, const SocketAddress& address) {
  return has_port_user(address.port, [&](const Socket& other) {
    const auto is_set_on_both = [&](int name) {
      return !socket.is_unix() && socket.get_option(SOL_SOCKET, name) != 0 &&
             other.get_option(SOL_SOCKET, name) != 0;
    };
    if (&other == &socket || other.type != socket.type || is_set_on_both(SO_REUSEPORT) ||
        (is_set_on_both(SO_REUSEADDR) && other.state != Socket::State::kListening)) {
      return false;
    }
    return covers_address(other, other.local_address, address) ||
           covers_address(socket, address, other.local_address);
  });
}

int bind_address(Socket& socket, SocketAddress address) {
  if (is_path(address)) return bind_path(socket, address.name);
  if (!is_local_host(address)) return -EADDRNOTAVAIL;
  const bool needs_name = socket.is_unix() && address.name.empty();
  if (socket.is_bound()) return needs_name ? 0 : -EINVAL;
  if (socket.is_unix()) {
    address.name = duplicate_text(needs_name ? generate_abstract_name() : address.name);
  } else if (address.port == 0) {
    address.port = select_free_port();
  }
  if (has_address_conflict(socket, address)) return -EADDRINUSE;
  socket.local_address = address;
  socket.next_bound = std::exchange(bound_sockets.get_list(address.port), &socket);
  return 0;
}

void unbind_address(Socket& socket) {
  if (socket.is_bound())
    remove_node(bound_sockets.get_list(socket.local_address.port), &socket, &Socket::next_bound);
}

int find_destination(Socket& sender, SocketAddress& address, Socket*& destination) {
  if (is_path(address)) return find_socket_at_path(sender, address.name, destination);
  if (sender.is_unix()) {
    if (address.name.empty()) return -EINVAL;
  } else {
    if (!is_local_host(address))
      refuse_feature("a network address other than loopback (connect or sendto)");
    if (address.host == 0) address.host = get_loopback_host(address.is_ipv6);
    if (!sender.is_bound()) bind_address(sender, sender.local_address);
  }
  destination = nullptr;
  for (Socket* socket = bound_sockets.get_list(address.port); socket != nullptr;
       socket = socket->next_bound) {
    if (socket->type != sender.type || !covers_address(*socket, socket->local_address, address) ||
        (socket->is_tcp() && socket->state != Socket::State::kListening)) {
      continue;
    }
    if (destination != nullptr)
      refuse_feature("several sockets that receive on one port (SO_REUSEPORT)");
    destination = socket;
  }
  return destination == nullptr && sender.is_unix() ? -ECONNREFUSED : 0;
}

SocketAddress get_source_address(const Socket& sender, const SocketAddress& destination) {
  if (sender.is_unix() || sender.local_address.host != 0) return sender.local_address;
  return {
      {}, get_loopback_host(destination.is_ipv6), sender.local_address.port, destination.is_ipv6};
}

}  // namespace heddle::runtime
