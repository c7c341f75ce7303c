// Sending, receiving and readiness.

#include <algorithm>
#include <climits>
#include <csignal>

#include "runtime/guest/host_calls.h"
#include "runtime/guest/kernel/core/call_table.h"
#include "runtime/guest/kernel/faults/fault_policy.h"
#include "runtime/guest/kernel/signals.h"
#include "runtime/guest/kernel/sockets/buffer_space.h"
#include "runtime/guest/state.h"

namespace heddle::runtime {
namespace {

using State = Socket::State;

constexpr uint64_t kMaxUdpSize = 65507;
constexpr uint64_t kShortTransferSize = 1448;  // The data of one TCP segment on Ethernet.

bool is_nonblocking(const Socket& socket, const Transfer& transfer) {
  return (socket.flags & O_NONBLOCK) != 0 || (transfer.flags & MSG_DONTWAIT) != 0;
}

// Returns whether the schedule takes the deviation, which shortens `transfer`.
bool offer_short_transfer(Transfer& transfer) {
  if (!offer_deviation(ChoiceKind::kShortTransfer)) return false;
  transfer.limit_remaining_size(kShortTransferSize);
  return true;
}

int64_t fail_broken_connection(Socket& socket, const Transfer& transfer) {
  socket.state_clock.acquire();
  if (transfer.get_completed_size() != 0) return 0;
  if (socket.is_tcp() && socket.error != 0) {
    if (const int error = socket.take_error(); error != -EPIPE) return error;
  }
  if ((transfer.flags & MSG_NOSIGNAL) == 0) raise_signal(SIGPIPE);
  return -EPIPE;
}

// Linux holds the lock of a TCP socket until a send blocks, but none between the packets of a Unix
// socket.
int64_t send_packets(Socket& socket, Transfer& transfer) {
  int error = append_stream_data(socket, transfer);
  if (transfer.get_remaining_size() == 0) return error;
  const FileReference reference(socket);
  while (error == 0 && transfer.get_remaining_size() != 0) {
    if (socket.is_unix() && !is_only_thread() && has_stream_space(socket)) {
      begin_step(&socket);
      if (socket.is_send_shut_down || socket.peer->is_receive_shut_down) {
        return fail_broken_connection(socket, transfer);
      }
    }
    error = append_stream_data(socket, transfer);
  }
  return error;
}

int64_t send_stream(Socket& socket, Transfer& transfer) {
  if (socket.is_unix() && socket.state != State::kConnected) return -ENOTCONN;
  if (socket.state != State::kConnected || socket.is_send_shut_down ||
      (socket.is_unix() && socket.peer->is_receive_shut_down &&
       transfer.get_remaining_size() != 0)) {
    return fail_broken_connection(socket, transfer);
  }
  if (transfer.get_remaining_size() == 0) return 0;
  Socket& peer = *socket.peer;
  if (peer.is_receive_shut_down && socket.has_received_end) {
    transfer.limit_remaining_size(socket.get_option(SOL_SOCKET, SO_SNDBUF));
    transfer.load_bytes(nullptr, transfer.get_remaining_size());
    peer.reset_connection();
    socket.reset_connection();
    return 0;
  }
  if (is_nonblocking(socket, transfer) && transfer.get_remaining_size() > kShortTransferSize &&
      has_stream_space(socket) && offer_short_transfer(transfer)) {
    // The space for the rest appears later, which is an event.
    socket.notify_waiters(kOutputEvents);
  }
  return send_packets(socket, transfer);
}

void receive_stream(Socket& socket, Transfer& transfer) {
  if ((transfer.flags & MSG_WAITALL) == 0 && transfer.get_remaining_size() > kShortTransferSize &&
      socket.reported_size <= kShortTransferSize &&
      socket.queue.has_more_bytes_than(kShortTransferSize) && offer_short_transfer(transfer)) {
    // The rest arrives later, which is an event.
    socket.notify_waiters(kInputEvents);
  }
  const uint64_t old_size = transfer.get_completed_size();
  read_queued_data(socket, transfer);
  const uint64_t size = transfer.get_completed_size() - old_size;
  socket.reported_size = std::max(socket.reported_size, size);
  if ((transfer.flags & MSG_PEEK) == 0) socket.reported_size -= size;
}

// A reset that is taken has arrived just before the call.
void offer_reset(Socket& socket) {
  if (!socket.is_tcp() || socket.state != State::kConnected ||
      !offer_fault(FaultPoint::kStreamTransfer)) {
    return;
  }
  for (Socket* endpoint : {&socket, socket.peer}) {
    // Bytes of which the program knows have been delivered. No FIN overtakes the lost ones.
    if (endpoint->reported_size == 0 && !endpoint->queue.is_empty()) {
      discard_queued_data(*endpoint);
      endpoint->has_received_end = false;
    }
    endpoint->reset_connection();
  }
}

void deliver_udp_datagram(const SocketAddress& source, Socket& destination, Transfer& transfer) {
  if (offer_fault(FaultPoint::kDatagramDelivery)) {
    return transfer.load_bytes(nullptr, transfer.get_remaining_size());
  }
  const FaultAction action = offer_fault(FaultPoint::kDatagramOrder).action;
  if (action == FaultAction::kDuplicate) {
    Transfer duplicate = transfer;
    append_udp_datagram(source, destination, duplicate, false);
  }
  append_udp_datagram(source, destination, transfer, action == FaultAction::kDelay);
}

void release_delayed_datagram(Socket& socket) {
  if (socket.queue.is_empty() && !socket.delayed_queue.is_empty()) {
    socket.queue.take_first_packet(socket.delayed_queue);
  }
}

int64_t send_udp(Socket& socket, Transfer& transfer) {
  if (!socket.is_bound()) bind_address(socket, socket.local_address);
  if (transfer.get_remaining_size() > kMaxUdpSize) return -EMSGSIZE;
  if (transfer.address == nullptr && socket.state != State::kConnected) return -EDESTADDRREQ;
  SocketAddress address = transfer.address != nullptr ? *transfer.address : socket.remote_address;
  if (address.port == 0) return -EINVAL;
  if (socket.error != 0) return socket.take_error();
  if (socket.is_send_shut_down) return -EPIPE;
  socket.notify_waiters(kOutputEvents);
  Socket* destination = nullptr;
  find_destination(socket, address, destination);
  const SocketAddress source = get_source_address(socket, address);
  if (destination != nullptr &&
      (destination->state != State::kConnected || destination->remote_address == source)) {
    deliver_udp_datagram(source, *destination, transfer);
    return 0;
  }
  transfer.load_bytes(nullptr, transfer.get_remaining_size());
  if (socket.state == State::kConnected && socket.remote_address == address) {
    socket.error = ECONNREFUSED;
    socket.publish_state();
  }
  return 0;
}

int64_t send_unix_datagram(Socket& socket, Transfer& transfer) {
  if (socket.error != 0) return socket.take_error();
  if (transfer.address == nullptr && socket.state != State::kConnected) return -ENOTCONN;
  const uint64_t capacity = socket.get_option(SOL_SOCKET, SO_SNDBUF);
  if (transfer.get_remaining_size() + 32 > std::min(capacity, kMaxBufferSize)) return -EMSGSIZE;
  if (socket.is_send_shut_down) {
    socket.state_clock.acquire();
    return -EPIPE;
  }
  Socket* destination = socket.peer;
  if (transfer.address != nullptr) {
    SocketAddress address = *transfer.address;
    if (const int error = find_destination(socket, address, destination)) return error;
  }
  if (destination->is_closed) {
    socket.peer = nullptr;
    socket.state = State::kClosed;
    socket.queue.discard_packets();
    return -ECONNREFUSED;
  }
  if (destination->peer != nullptr && destination->peer != &socket) return -EPERM;
  if (destination->is_receive_shut_down) return -EPIPE;
  return append_unix_datagram(socket, *destination, transfer);
}

// The result of a read when the queue is empty.
int64_t report_end_of_data(Socket& socket, const Transfer& transfer) {
  if (socket.error == 0 && !socket.is_receive_shut_down) {
    return socket.is_tcp() && socket.state == State::kClosed ? -ENOTCONN : -EAGAIN;
  }
  socket.state_clock.acquire();
  if (socket.has_received_end || (socket.is_tcp() && transfer.get_completed_size() != 0)) return 0;
  return socket.error == 0 && socket.type == SOCK_DGRAM && is_nonblocking(socket, transfer)
             ? -EAGAIN
             : socket.take_error();
}

int64_t send_message(int descriptor, const msghdr& message, int flags) {
  Socket* socket = nullptr;
  if (const int error = find_socket(descriptor, socket)) return error;
  if ((flags & (MSG_OOB | MSG_FASTOPEN)) != 0 || message.msg_controllen != 0) {
    refuse_feature("sending ancillary data, MSG_OOB or MSG_FASTOPEN");
  }
  if (message.msg_iovlen > IOV_MAX) return -EMSGSIZE;
  Transfer transfer;
  transfer.flags = flags;
  if (const int error = transfer.set_buffers(message.msg_iov, message.msg_iovlen)) return error;
  SocketAddress address;
  if (message.msg_name != nullptr && message.msg_namelen != 0) {
    if (socket->is_unix() && socket->type == SOCK_STREAM)
      return socket->state == State::kConnected ? -EISCONN : -EOPNOTSUPP;
    if (socket->type == SOCK_DGRAM) {
      if (const int error = load_address(*socket, static_cast<sockaddr*>(message.msg_name),
                                         message.msg_namelen, address))
        return error;
      transfer.address = &address;
    }
  }
  return run_transfer(descriptor, *socket, transfer, true);
}

// `address_size` and `result_flags` point into the program's memory. The latter may be null.
int64_t receive_message(int descriptor, const msghdr& message, int flags, socklen_t* address_size,
                        int* result_flags) {
  Socket* socket = nullptr;
  if (const int error = find_socket(descriptor, socket)) return error;
  if (message.msg_iovlen > IOV_MAX) return -EMSGSIZE;
  if ((flags & MSG_OOB) != 0) return -EINVAL;
  if ((flags & MSG_ERRQUEUE) != 0) return -EAGAIN;
  if ((flags & MSG_TRUNC) != 0 && socket->is_tcp()) refuse_feature("MSG_TRUNC on a TCP socket");
  Transfer transfer;
  transfer.flags = flags;
  if (const int error = transfer.set_buffers(message.msg_iov, message.msg_iovlen)) return error;
  const int64_t result = run_transfer(descriptor, *socket, transfer, false);
  if (result < 0) return result;
  if (result_flags != nullptr) store_to_user(result_flags, transfer.is_truncated ? MSG_TRUNC : 0);
  if (message.msg_name == nullptr) return result;
  const bool has_source = transfer.address != nullptr && *transfer.address != SocketAddress{};
  const int error = has_source
                        ? store_address(socket->family, *transfer.address,
                                        static_cast<sockaddr*>(message.msg_name), address_size)
                        : store_to_user(address_size, 0);
  return error != 0 ? error : result;
}

int64_t send_buffer(int descriptor, void* buffer, size_t size, int flags, sockaddr* address,
                    socklen_t address_size) {
  iovec part{buffer, size};
  return send_message(descriptor, {address, address_size, &part, 1, nullptr, 0, 0}, flags);
}

int64_t receive_buffer(int descriptor, void* buffer, size_t size, int flags, sockaddr* address,
                       socklen_t* address_size) {
  iovec part{buffer, size};
  return receive_message(descriptor, {address, 0, &part, 1, nullptr, 0, 0}, flags, address_size,
                         nullptr);
}

int64_t send_with_header(int descriptor, msghdr* header, int flags) {
  msghdr message{};
  if (const int error = load_from_user(message, header)) return error;
  return send_message(descriptor, message, flags);
}

int64_t receive_with_header(int descriptor, msghdr* header, int flags) {
  msghdr message{};
  if (const int error = load_from_user(message, header)) return error;
  const int64_t result =
      receive_message(descriptor, message, flags, &header->msg_namelen, &header->msg_flags);
  if (result >= 0) store_to_user(&header->msg_controllen, 0);
  return result;
}

template <auto kTransferMessage>
int64_t transfer_messages(int descriptor, mmsghdr* headers, uint32_t count, int flags) {
  for (uint32_t index = 0; index < count; ++index) {
    const int64_t result = kTransferMessage(descriptor, &headers[index].msg_hdr, flags);
    if (result < 0) return index != 0 ? index : result;
    store_to_user(&headers[index].msg_len, result);
    if ((flags & MSG_WAITFORONE) != 0) flags |= MSG_DONTWAIT;
  }
  return count;
}

int64_t receive_messages(int descriptor, mmsghdr* headers, uint32_t count, int flags,
                         const timespec* timeout) {
  if (timeout != nullptr) refuse_feature("recvmmsg with a timeout");
  return transfer_messages<receive_with_header>(descriptor, headers, count, flags);
}

constexpr ModelledCall kMessageTable[] = {
    HEDDLE_CALL(sendto, kDescriptor, send_buffer),
    HEDDLE_CALL(recvfrom, kDescriptor, receive_buffer),
    HEDDLE_CALL(sendmsg, kDescriptor, send_with_header),
    HEDDLE_CALL(recvmsg, kDescriptor, receive_with_header),
    HEDDLE_CALL(sendmmsg, kDescriptor, transfer_messages<send_with_header>),
    HEDDLE_CALL(recvmmsg, kDescriptor, receive_messages),
};

}  // namespace

constinit const CallList kMessageCalls = kMessageTable;

int64_t Socket::write_bytes(Transfer& transfer) {
  offer_reset(*this);
  if (type == SOCK_STREAM) return send_stream(*this, transfer);
  return is_unix() ? send_unix_datagram(*this, transfer) : send_udp(*this, transfer);
}

int64_t Socket::read_bytes(Transfer& transfer) {
  offer_reset(*this);
  release_delayed_datagram(*this);
  if (is_unix() && type != SOCK_DGRAM && state != State::kConnected)
    return type == SOCK_STREAM ? -EINVAL : -ENOTCONN;
  if (state == State::kListening) return -ENOTCONN;
  if (queue.is_empty() || (type != SOCK_STREAM && error != 0))
    return report_end_of_data(*this, transfer);
  if (type != SOCK_STREAM) return read_queued_data(*this, transfer);
  receive_stream(*this, transfer);
  if ((transfer.flags & MSG_WAITALL) == 0 || transfer.get_remaining_size() == 0) return 0;
  if ((transfer.flags & MSG_PEEK) != 0) refuse_feature("waiting with MSG_PEEK and MSG_WAITALL");
  return report_end_of_data(*this, transfer);
}

int64_t Socket::count_readable_bytes() {
  if (state == State::kListening) return -EINVAL;
  if (type != SOCK_DGRAM) {
    const uint64_t size = queue.count_bytes();
    reported_size = std::max(reported_size, size);
    return size;
  }
  release_delayed_datagram(*this);
  queue.acquire_data();
  return queue.get_first_packet_size();
}

uint32_t Socket::get_events() {
  uint32_t events =
      queue.is_empty() && delayed_queue.is_empty() && pending_count == 0 ? 0 : kInputEvents;
  if (is_tcp() && state == State::kListening) return events;
  if (error != 0) events |= EPOLLERR;
  if (is_receive_shut_down) events |= kInputEvents | EPOLLRDHUP;
  if ((is_receive_shut_down && is_send_shut_down) ||
      (type != SOCK_DGRAM && state == State::kClosed))
    events |= EPOLLHUP;
  if (state != State::kListening && (poll_send_space(*this) || (is_tcp() && is_send_shut_down))) {
    events |= is_tcp() ? kOutputEvents : kOutputEvents | EPOLLWRBAND;
  }
  return events;
}

void Socket::acquire_events(uint32_t events) {
  if ((events & kInputEvents) != 0) {
    queue.acquire_data();
    if (queue.is_empty()) delayed_queue.acquire_data();
    if (pending_count != 0) next_pending->state_clock.acquire();
  }
  if ((events & kOutputEvents) != 0) acquire_send_space(*this);
  // The end of a stream arrives after all of its data.
  if ((events & (EPOLLHUP | EPOLLRDHUP)) != 0 && !queue.is_empty()) count_readable_bytes();
  if ((events & (kFailureEvents | EPOLLRDHUP)) != 0 ||
      ((events & kInputEvents) != 0 && queue.is_empty()))
    state_clock.acquire();
}

}  // namespace heddle::runtime
