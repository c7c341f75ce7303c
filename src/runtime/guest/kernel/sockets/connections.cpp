// Creating, connecting and closing sockets.

#include <netinet/in.h>

#include <algorithm>

#include "runtime/guest/kernel/core/call_table.h"
#include "runtime/guest/kernel/faults/fault_policy.h"
#include "runtime/guest/kernel/files/inode.h"
#include "runtime/guest/kernel/sockets/buffer_space.h"

namespace heddle::runtime {
namespace {

using State = Socket::State;
using Progress = Socket::Progress;

constexpr int kCreationFlags = SOCK_CLOEXEC | SOCK_NONBLOCK;
constexpr uint64_t kTimeWaitNs = 60 * kNanosecondsPerSecond;  // TCP_TIMEWAIT_LEN of Linux.

int check_socket_kind(int family, int type, int protocol) {
  if (family < 0 || family >= AF_MAX) return -EAFNOSUPPORT;
  if (type < 0 || type > SOCK_PACKET) return -EINVAL;
  // getaddrinfo asks a netlink socket for the interfaces, and tolerates a failure.
  if (family == AF_UNSPEC || (family == AF_NETLINK && get_kernel_thread().is_resolving_name))
    return -EAFNOSUPPORT;
  if ((family != AF_UNIX && family != AF_INET && family != AF_INET6) || type == SOCK_RAW) {
    refuse_feature("a socket other than Unix, TCP or UDP");
  }
  if (family == AF_UNIX && protocol != 0 && protocol != PF_UNIX) return -EPROTONOSUPPORT;
  if (type != SOCK_STREAM && type != SOCK_DGRAM && (type != SOCK_SEQPACKET || family != AF_UNIX))
    return -ESOCKTNOSUPPORT;
  const int default_protocol = type == SOCK_STREAM ? IPPROTO_TCP : IPPROTO_UDP;
  return family == AF_UNIX || protocol == 0 || protocol == default_protocol ? 0 : -EPROTONOSUPPORT;
}

int create_socket(int family, int type, int protocol) {
  if (const int error = check_socket_kind(family, type & ~kCreationFlags, protocol)) return error;
  return install_file(create_object<Socket>(family, type & ~kCreationFlags, type), type);
}

void join_sockets(Socket& first, Socket& second) {
  first.peer = &second;
  second.peer = &first;
  first.state = second.state = State::kConnected;
}

int create_socket_pair(int family, int type, int protocol, int* descriptors) {
  if (const int error = check_socket_kind(family, type & ~kCreationFlags, protocol)) return error;
  if (family != AF_UNIX) return -EOPNOTSUPP;
  auto* first = create_object<Socket>(family, type & ~kCreationFlags, type);
  auto* second = create_object<Socket>(family, type & ~kCreationFlags, type);
  join_sockets(*first, *second);
  return install_file_pair(first, second, type, descriptors);
}

int bind_socket(int descriptor, const sockaddr* pointer, uint32_t size) {
  Socket* socket = nullptr;
  if (const int error = find_socket(descriptor, socket)) return error;
  SocketAddress address;
  if (const int error = load_address(*socket, pointer, size, address)) return error;
  return bind_address(*socket, address);
}

int listen_on_socket(int descriptor, uint32_t backlog) {
  Socket* socket = nullptr;
  if (const int error = find_socket(descriptor, socket)) return error;
  if (socket->type == SOCK_DGRAM) return -EOPNOTSUPP;
  if (socket->state == State::kConnected || socket->progress != Progress::kUnconnected ||
      (socket->is_unix() && !socket->is_bound()))
    return -EINVAL;
  if (!socket->is_bound()) bind_address(*socket, socket->local_address);
  if (socket->is_tcp() && has_address_conflict(*socket, socket->local_address)) return -EADDRINUSE;
  socket->state = State::kListening;
  socket->has_listened = true;
  socket->process = get_current_process();
  socket->backlog = std::min<uint32_t>(backlog, SOMAXCONN);
  socket->state_clock.release();
  wake_threads(socket->waiters[1]);
  return 0;
}

void add_connection(Socket& client, Socket& listener) {
  auto* server = create_object<Socket>(listener.family, listener.type, 0);
  server->local_address = client.is_unix() ? listener.local_address : client.remote_address;
  server->remote_address = client.local_address;
  server->progress = Progress::kConnected;
  server->process = listener.process;
  client.process = get_current_process();
  if (client.is_tcp()) {
    server->is_accepted = true;
    server->next_connection = std::exchange(listener.next_connection, server);
    server->options = listener.options;
    server->timeouts_ns = listener.timeouts_ns;
  }
  join_sockets(client, *server);
  Socket* last = &listener;
  while (last->next_pending != nullptr) last = last->next_pending;
  last->next_pending = server;
  ++listener.pending_count;
  listener.state_clock.acquire();
  server->state_clock.release();
  listener.notify_waiters(kInputEvents);
  if (client.is_tcp()) client.notify_waiters(kAllEvents);
}

int connect_unix_stream(int descriptor, Socket& socket, SocketAddress& address) {
  const FileReference reference(socket);
  while (true) {
    Socket* listener = nullptr;
    if (const int error = find_destination(socket, address, listener)) return error;
    if (listener->state != State::kListening || listener->is_receive_shut_down)
      return -ECONNREFUSED;
    if (listener->pending_count <= listener->backlog) {
      if (socket.state != State::kClosed)
        return socket.state == State::kConnected ? -EISCONN : -EINVAL;
      add_connection(socket, *listener);
      return 0;
    }
    if ((socket.flags & O_NONBLOCK) != 0) return -EAGAIN;
    begin_wait_description();
    describe_descriptor(descriptor, socket);
    const int error =
        wait_in_queue(listener->waiters[1], compute_deadline_ns(socket.timeouts_ns[1]));
    if (error == -ETIMEDOUT) return -EAGAIN;
    if (error != 0) return error == -EINTR ? -kRestartError : error;
  }
}

// Sends a TCP FIN.
void send_end(Socket& socket) {
  socket.is_send_shut_down = true;
  if (socket.state != State::kConnected || socket.peer->has_received_end) return;
  Socket& peer = *socket.peer;
  peer.has_received_end = peer.is_receive_shut_down = true;
  if (socket.has_received_end) {
    socket.state = peer.state = State::kClosed;
  } else if (socket.is_accepted) {
    socket.time_wait_end_ns = to_nanoseconds(read_file_time()) + kTimeWaitNs;
  }
  peer.publish_state();
}

// The backlog is unlimited, since a real client repeats its request until there is room.
int connect_tcp(Socket& socket, SocketAddress& address) {
  if (socket.progress == Progress::kConnected || socket.state == State::kListening) return -EISCONN;
  if (socket.progress == Progress::kShutDown || socket.has_listened) return -EINVAL;
  if (socket.progress == Progress::kUnconnected) {
    Socket* listener = nullptr;
    find_destination(socket, address, listener);
    socket.remote_address = address;
    socket.error = 0;
    if (listener != nullptr && !offer_fault(FaultPoint::kConnect)) {
      socket.local_address = get_source_address(socket, address);
      // An earlier shutdown stays in effect, but sends no FIN.
      add_connection(socket, *listener);
    } else {
      socket.is_receive_shut_down = socket.is_send_shut_down = true;
      socket.error = ECONNREFUSED;
      socket.publish_state();
    }
    socket.progress = Progress::kConnecting;
    if ((socket.flags & O_NONBLOCK) != 0) return -EINPROGRESS;
  }
  if (socket.state == State::kConnected) {
    socket.progress = Progress::kConnected;
    return 0;
  }
  socket.progress = Progress::kUnconnected;
  socket.is_receive_shut_down = socket.is_send_shut_down = socket.has_received_end = false;
  socket.queue.discard_packets();
  socket.notify_waiters(EPOLLERR);
  return socket.error != 0 ? socket.take_error() : -ECONNABORTED;
}

int connect_datagram(Socket& socket, SocketAddress& address) {
  Socket* destination = nullptr;
  if (const int error = find_destination(socket, address, destination)) return error;
  if (socket.is_unix()) {
    if (destination->peer != nullptr && destination->peer != &socket) return -EPERM;
    socket.peer = destination;
  } else {
    socket.local_address = get_source_address(socket, address);
    socket.remote_address = address;
  }
  socket.state = State::kConnected;
  return 0;
}

int connect_socket(int descriptor, const sockaddr* pointer, uint32_t size) {
  Socket* socket = nullptr;
  if (const int error = find_socket(descriptor, socket)) return error;
  if (size >= sizeof(sa_family_t) && is_user_address(pointer) && pointer->sa_family == AF_UNSPEC) {
    if (socket->is_tcp()) refuse_feature("connect with AF_UNSPEC on a TCP socket");
    if (socket->type != SOCK_DGRAM) return -EINVAL;
    socket->state = State::kClosed;
    socket->peer = nullptr;
    return 0;
  }
  SocketAddress address;
  if (const int error = load_address(*socket, pointer, size, address)) return error;
  if (socket->type == SOCK_DGRAM) return connect_datagram(*socket, address);
  return socket->is_unix() ? connect_unix_stream(descriptor, *socket, address)
                           : connect_tcp(*socket, address);
}

Socket& take_connection(Socket& listener) {
  Socket& connection = *listener.next_pending;
  listener.next_pending = std::exchange(connection.next_pending, nullptr);
  --listener.pending_count;
  wake_threads(listener.waiters[1]);
  return connection;
}

const SocketAddress& get_remote_address(const Socket& socket) {
  return socket.is_unix() ? socket.peer->local_address : socket.remote_address;
}

int accept_connection(int descriptor, sockaddr* address, socklen_t* size, int flags) {
  if (find_file(descriptor) != nullptr && (flags & ~kCreationFlags) != 0) return -EINVAL;
  Socket* listener = nullptr;
  if (const int error = find_socket(descriptor, listener)) return error;
  if (listener->type == SOCK_DGRAM) return -EOPNOTSUPP;
  const FileReference reference(*listener);
  for (uint64_t deadline_ns = 0; listener->pending_count == 0;) {
    if (listener->state != State::kListening ||
        (listener->is_unix() && listener->is_receive_shut_down &&
         (listener->flags & O_NONBLOCK) == 0)) {
      listener->state_clock.acquire();
      return -EINVAL;
    }
    if (const int error = listener->wait_for_change(descriptor, false, deadline_ns)) return error;
  }
  Socket& connection = take_connection(*listener);
  const FileReference connection_reference(connection);
  connection.flags |= flags & O_NONBLOCK;
  connection.state_clock.acquire();
  if (address != nullptr) {
    if (const int error =
            store_address(connection.family, get_remote_address(connection), address, size))
      return error;
  }
  return install_file(&connection, flags);
}

void close_connection(Socket& socket, bool is_reset) {
  Socket& peer = *socket.peer;
  socket.is_closed = socket.is_receive_shut_down = true;
  if (socket.is_tcp()) return is_reset ? peer.reset_connection() : send_end(socket);
  peer.is_receive_shut_down = peer.is_send_shut_down = true;
  if (is_reset) peer.error = ECONNRESET;
  peer.publish_state();
}

void stop_listening(Socket& listener) {
  listener.state = State::kClosed;
  while (listener.pending_count != 0) close_connection(take_connection(listener), true);
}

int shut_down_socket(int descriptor, uint32_t direction) {
  Socket* socket = nullptr;
  if (const int error = find_socket(descriptor, socket)) return error;
  if (direction > SHUT_RDWR) return -EINVAL;
  const bool is_receive = direction != SHUT_WR;
  const bool is_send = direction != SHUT_RD;
  const int result = socket->is_unix() || socket->state != State::kClosed ? 0 : -ENOTCONN;
  if (socket->is_tcp() && socket->state == State::kListening) {
    if (is_receive) stop_listening(*socket);
  } else {
    if (socket->progress == Progress::kConnecting) {
      socket->progress =
          socket->state == State::kConnected ? Progress::kConnected : Progress::kShutDown;
    }
    if (socket->is_tcp() && is_send) send_end(*socket);
    socket->is_receive_shut_down |= is_receive;
    socket->is_send_shut_down |= is_send;
  }
  if (socket->is_unix() && socket->type != SOCK_DGRAM && socket->peer != nullptr) {
    socket->peer->is_send_shut_down |= is_receive;
    socket->peer->is_receive_shut_down |= is_send;
    socket->peer->publish_state();
  }
  socket->publish_state();
  return result;
}

int get_local_name(int descriptor, sockaddr* address, socklen_t* size) {
  Socket* socket = nullptr;
  if (const int error = find_socket(descriptor, socket)) return error;
  return store_address(socket->family, socket->local_address, address, size);
}

int get_peer_name(int descriptor, sockaddr* address, socklen_t* size) {
  Socket* socket = nullptr;
  if (const int error = find_socket(descriptor, socket)) return error;
  if (socket->state != State::kConnected) return -ENOTCONN;
  return store_address(socket->family, get_remote_address(*socket), address, size);
}

constexpr ModelledCall kConnectionTable[] = {
    HEDDLE_CALL(socket, kProcess, create_socket),
    HEDDLE_CALL(socketpair, kProcess, create_socket_pair),
    HEDDLE_CALL(bind, kDescriptor, bind_socket),
    HEDDLE_CALL(listen, kDescriptor, listen_on_socket),
    HEDDLE_CALL(connect, kDescriptor, connect_socket),
    HEDDLE_CALL(accept4, kDescriptor, accept_connection),
    HEDDLE_CALL(accept, kDescriptor,
                [](int descriptor, sockaddr* address, socklen_t* size) {
                  return accept_connection(descriptor, address, size, 0);
                }),
    HEDDLE_CALL(shutdown, kDescriptor, shut_down_socket),
    HEDDLE_CALL(getsockname, kDescriptor, get_local_name),
    HEDDLE_CALL(getpeername, kDescriptor, get_peer_name),
};

}  // namespace

constinit const CallList kConnectionCalls = kConnectionTable;

Socket::Socket(int family, int type, int flags)
    : OpenFile(FileKind::kSocket, create_inode(S_IFSOCK | ACCESSPERMS),
               O_RDWR | (flags & O_NONBLOCK)),
      family(family),
      type(type) {
  local_address.is_ipv6 = family == AF_INET6;
}

void Socket::publish_state() {
  state_clock.release();
  notify_waiters(kAllEvents);
}

void Socket::reset_connection() {
  error = has_received_end ? EPIPE : ECONNRESET;
  state = State::kClosed;
  time_wait_end_ns = peer->time_wait_end_ns = 0;
  is_receive_shut_down = is_send_shut_down = true;
  publish_state();
}

void Socket::finish_close() {
  is_closed = true;
  if (is_accepted || next_connection == nullptr) unbind_address(*this);
  const bool is_reset = !queue.is_empty() || is_reset_on_close();
  discard_queued_data(*this);
  if (state == State::kListening) stop_listening(*this);
  if (state == State::kConnected && type != SOCK_DGRAM) close_connection(*this, is_reset);
}

int find_socket(int descriptor, Socket*& socket) {
  OpenFile* file = find_file(descriptor);
  if (file == nullptr) return -EBADF;
  if (file->kind != FileKind::kSocket) return -ENOTSOCK;
  socket = static_cast<Socket*>(file);
  return 0;
}

}  // namespace heddle::runtime
