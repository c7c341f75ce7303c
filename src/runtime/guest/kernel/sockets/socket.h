// Unix sockets, and TCP and UDP on the loopback interface. Data and connections arrive at once.
#pragma once

#include <sys/socket.h>

#include "runtime/guest/kernel/descriptors/open_file.h"
#include "runtime/guest/kernel/descriptors/packet_queue.h"

namespace heddle::runtime {

struct SocketAddress {
  std::string_view name;  // Of a Unix socket. An abstract name starts with a null character.
  uint32_t host = 0;      // An IPv4 address, or 1 for ::1. 0 stands for any.
  uint16_t port = 0;
  bool is_ipv6 = false;  // False for an IPv4-mapped address.

  bool operator==(const SocketAddress&) const = default;
};

struct SocketOption;
struct WaitingSender;

struct Socket final : OpenFile {
  // kClosed is also the state of a new socket, and of a TCP connection that has ended.
  enum class State : uint8_t { kClosed, kListening, kConnected };
  // What connect has last reported on a TCP socket.
  enum class Progress : uint8_t { kUnconnected, kConnecting, kConnected, kShutDown };

  Socket(int family, int type, int flags);

  int64_t read_bytes(Transfer& transfer) override;
  int64_t write_bytes(Transfer& transfer) override;
  int64_t count_readable_bytes() override;
  uint64_t count_unsent_bytes() const override;
  uint32_t get_events() override;
  void acquire_events(uint32_t events) override;
  void finish_close() override;

  bool is_unix() const { return family == AF_UNIX; }
  bool is_tcp() const { return !is_unix() && type == SOCK_STREAM; }
  bool is_bound() const { return local_address.port != 0 || !local_address.name.empty(); }
  // Returns and clears the pending error, negated.
  int take_error() { return -std::exchange(error, 0); }
  // Makes a change of the connection's state visible to other threads.
  void publish_state();
  // Ends a TCP connection as a reset segment does.
  void reset_connection();
  // Returns the first 32 bits of the option's value.
  int get_option(int level, int name) const;
  bool is_reset_on_close() const;

  const int family;
  const int type;
  State state = State::kClosed;
  Progress progress = Progress::kUnconnected;
  bool has_listened = false;
  bool is_receive_shut_down = false;
  bool is_send_shut_down = false;
  bool has_received_end = false;  // A TCP FIN.
  int error = 0;
  OrderingClock state_clock;
  Socket* peer = nullptr;  // It stays set when the peer is closed.
  bool is_closed = false;
  // For SO_PEERCRED: the process that has created the socket, or has made it listen or connect.
  ProcessId process = get_current_process();
  SocketAddress local_address;
  SocketAddress remote_address;  // Not for Unix sockets, whose peer may bind later.
  PacketQueue queue;
  // The UDP datagrams that a fault has delayed. Each arrives when a read finds `queue` empty.
  PacketQueue delayed_queue;
  // The bytes of `queue` that the program knows to have arrived. No short transfer omits them.
  uint64_t reported_size = 0;
  const SocketOption* options = nullptr;

  // For Unix sockets other than streams.
  uint64_t datagram_charge = 0;  // Of the unread datagrams that it has sent.
  uint32_t datagram_count = 0;   // In `queue`.
  WaitingSender* waiting_senders = nullptr;

  uint32_t backlog = 0;
  uint32_t pending_count = 0;
  Socket* next_pending = nullptr;  // Links a listener and the connections that await accept.
  Socket* next_bound = nullptr;
  // Links a TCP listener and all its connections, which may keep its port after it is closed.
  Socket* next_connection = nullptr;
  bool is_accepted = false;       // Whether it is such a connection.
  uint64_t time_wait_end_ns = 0;  // As in read_file_time. 0 unless it has sent the first FIN.
};

// Returns 0, -EBADF or -ENOTSOCK.
int find_socket(int descriptor, Socket*& socket);

// The functions of addresses.cpp return 0 or an error.

// The name in the result points into the program's `pointer`.
int load_address(const Socket& socket, const sockaddr* pointer, uint32_t size,
                 SocketAddress& address);
int store_address(int family, const SocketAddress& address, sockaddr* pointer, socklen_t* size);
// Selects a free port or name if `address` has none.
int bind_address(Socket& socket, SocketAddress address);
void unbind_address(Socket& socket);
bool has_address_conflict(const Socket& socket, const SocketAddress& address);
// Finds the socket that receives what `sender` sends to `address`, which may be null for TCP and
// UDP. Completes `address`, and binds `sender` if it needs a port.
int find_destination(Socket& sender, SocketAddress& address, Socket*& destination);
// Returns the address from which `sender` appears to send to `destination`.
SocketAddress get_source_address(const Socket& sender, const SocketAddress& destination);

}  // namespace heddle::runtime
