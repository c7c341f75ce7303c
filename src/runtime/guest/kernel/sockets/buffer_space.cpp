#include "runtime/guest/kernel/sockets/buffer_space.h"

namespace heddle::runtime {

struct WaitingSender {
  Socket* socket;
  WaitingSender* next;
};

namespace {

// Linux keeps a packet in a header, a block whose size is a power of 2, and whole pages.
constexpr uint64_t kHeaderSize = 256;     // Of struct sk_buff.
constexpr uint64_t kBlockOverhead = 320;  // Of struct skb_shared_info.
constexpr uint64_t kUdpHeaderSize = 59;   // With the lower protocols' headers and padding.
constexpr uint64_t kMinBlockSize = 576;   // These blocks have a cache of their own.
constexpr uint64_t kMaxStreamBlockSize = kPageSize;
constexpr uint64_t kMaxDatagramBlockSize = 4 * kPageSize;
constexpr uint64_t kMaxStreamPacketSize = kMaxStreamBlockSize - kBlockOverhead + 8 * kPageSize;

// The unread datagrams of a Unix socket from which senders other than its peer block:
// net.unix.max_dgram_qlen + 1.
constexpr uint32_t kMaxDatagramCount = 11;

// A Unix datagram is charged to its sender until it is read.
struct UnixDatagramSource : SocketAddress {
  Socket* sender;
  uint64_t charge;
};

uint64_t compute_unix_charge(uint64_t size, uint64_t max_block_size) {
  const uint64_t paged_size =
      align_up(size - std::min(size, max_block_size - kBlockOverhead), kPageSize);
  return kHeaderSize + std::bit_ceil(size - std::min(size, paged_size) + kBlockOverhead) +
         paged_size;
}

uint64_t compute_udp_charge(uint64_t size) {
  const uint64_t block_size = size + kUdpHeaderSize + kBlockOverhead;
  if (block_size > kMaxDatagramBlockSize) return kHeaderSize + kMinBlockSize + size;
  return kHeaderSize + (block_size > kMinBlockSize ? std::bit_ceil(block_size) : kMinBlockSize);
}

uint64_t get_send_buffer_size(const Socket& socket) {
  return socket.get_option(SOL_SOCKET, SO_SNDBUF);
}

// The bytes that fill the send buffer of a TCP socket. TCP joins small writes into packets of half
// the peer's window, and the window is half of the peer's receive buffer.
uint64_t compute_tcp_queue_size(const Socket& sender) {
  const uint64_t buffer_size = get_send_buffer_size(sender);
  const uint64_t packet_size = sender.peer->get_option(SOL_SOCKET, SO_RCVBUF) / 4;
  const uint64_t charge = kHeaderSize + kMinBlockSize + packet_size;
  return std::min(buffer_size, (buffer_size + charge - 1) / charge * packet_size);
}

// The charge from which a send blocks. The charge of a TCP stream is its number of bytes.
uint64_t get_send_capacity(const Socket& sender) {
  if (!sender.is_tcp()) return get_send_buffer_size(sender);
  return compute_tcp_queue_size(sender) + sender.peer->get_option(SOL_SOCKET, SO_RCVBUF) / 2;
}

// The highest charge at which poll reports `sender` as writable, and a blocked send resumes.
uint64_t get_writable_limit(const Socket& sender) {
  return sender.is_tcp() ? get_send_capacity(sender) - compute_tcp_queue_size(sender) / 3
                         : get_send_buffer_size(sender) / 4 - 1;
}

// If `destination` accepts no further datagram from `sender`, returns false and arranges that
// `sender` is notified once it does.
bool poll_datagram_count(Socket& sender, Socket& destination) {
  if (destination.peer == &sender || destination.datagram_count < kMaxDatagramCount) return true;
  const WaitingSender* waiter = destination.waiting_senders;
  while (waiter != nullptr && waiter->socket != &sender) waiter = waiter->next;
  if (waiter == nullptr) {
    destination.waiting_senders =
        create_object<WaitingSender>(&sender, destination.waiting_senders);
  }
  return false;
}

void release_unix_datagram(Socket& receiver, const SocketAddress& address) {
  const auto& source = static_cast<const UnixDatagramSource&>(address);
  --receiver.datagram_count;
  source.sender->datagram_charge -= source.charge;
  if (poll_send_space(*source.sender)) source.sender->notify_waiters(kOutputEvents);
  for (const WaitingSender* waiter = std::exchange(receiver.waiting_senders, nullptr);
       waiter != nullptr; waiter = waiter->next) {
    waiter->socket->notify_waiters(kOutputEvents);
  }
}

}  // namespace

uint64_t Socket::count_unsent_bytes() const {
  if (type != SOCK_STREAM) return datagram_charge;
  if (state != State::kConnected) return 0;
  const uint64_t window_size = is_tcp() ? peer->get_option(SOL_SOCKET, SO_RCVBUF) / 2 : 0;
  return std::max(peer->queue.get_charge(), window_size) - window_size;
}

bool has_stream_space(const Socket& sender) {
  return sender.peer->queue.get_charge() < get_send_capacity(sender);
}

int append_stream_data(Socket& sender, Transfer& transfer) {
  Socket& peer = *sender.peer;
  const uint64_t capacity = get_send_capacity(sender);
  if (peer.queue.get_charge() >= capacity) return -EAGAIN;
  // A Unix socket splits a write so that its buffer holds two packets.
  const uint64_t size =
      std::min({transfer.get_remaining_size(), kMaxStreamPacketSize,
                sender.is_tcp() ? capacity - peer.queue.get_charge() : capacity / 2 - 64});
  peer.queue.acquire_space(capacity);
  peer.queue.append_packet(transfer, size,
                           sender.is_tcp() ? size : compute_unix_charge(size, kMaxStreamBlockSize));
  peer.notify_waiters(kInputEvents);
  // In Linux, input also wakes a blocked send, which then uses any free space.
  if (!peer.waiters[1].empty() && has_stream_space(peer)) wake_threads(peer.waiters[1]);
  return 0;
}

int append_unix_datagram(Socket& sender, Socket& destination, Transfer& transfer) {
  const uint64_t capacity = get_send_capacity(sender);
  if (sender.datagram_charge >= capacity || !poll_datagram_count(sender, destination)) {
    return -EAGAIN;
  }
  const uint64_t size = transfer.get_remaining_size();
  const uint64_t charge = compute_unix_charge(size, kMaxDatagramBlockSize);
  destination.queue.acquire_space(
      destination.peer == &sender
          ? capacity
          : std::min(capacity, kMaxDatagramCount * compute_unix_charge(0, kMaxDatagramBlockSize)));
  sender.datagram_charge += charge;
  ++destination.datagram_count;
  destination.queue.append_packet(
      transfer, size, charge,
      create_object<UnixDatagramSource>(sender.local_address, &sender, charge));
  destination.notify_waiters(kInputEvents);
  return 0;
}

void append_udp_datagram(const SocketAddress& source, Socket& destination, Transfer& transfer,
                         bool is_delayed) {
  const uint64_t size = transfer.get_remaining_size();
  const uint64_t charge = compute_udp_charge(size);
  const uint64_t capacity = destination.get_option(SOL_SOCKET, SO_RCVBUF);
  PacketQueue& queue = is_delayed ? destination.delayed_queue : destination.queue;
  if (!queue.is_empty() && queue.get_charge() + charge > capacity) {
    return transfer.load_bytes(nullptr, size);
  }
  queue.append_packet(transfer, size, charge, create_object<SocketAddress>(source));
  destination.notify_waiters(kInputEvents);
}

bool poll_send_space(Socket& sender) {
  if (sender.type == SOCK_STREAM) {
    return sender.state != Socket::State::kConnected ||
           sender.peer->queue.get_charge() <= get_writable_limit(sender);
  }
  return sender.datagram_charge <= get_writable_limit(sender) &&
         (sender.peer == nullptr || poll_datagram_count(sender, *sender.peer));
}

void acquire_send_space(const Socket& sender) {
  if (sender.peer != nullptr) sender.peer->queue.acquire_space(get_writable_limit(sender) + 1);
}

int64_t read_queued_data(Socket& receiver, Transfer& transfer) {
  const uint64_t old_charge = receiver.queue.get_charge();
  if (receiver.type != SOCK_STREAM) {
    const int64_t result = receiver.queue.read_datagram(transfer);
    if (receiver.is_unix() && receiver.queue.get_charge() != old_charge) {
      release_unix_datagram(receiver, *transfer.address);
    }
    return result;
  }
  receiver.queue.read_stream(transfer);
  Socket& sender = *receiver.peer;
  if (receiver.queue.get_charge() != old_charge && poll_send_space(sender) &&
      (sender.is_unix() || old_charge > get_writable_limit(sender))) {
    sender.notify_waiters(kOutputEvents);
  }
  return 0;
}

void discard_queued_data(Socket& receiver) {
  while (!receiver.queue.is_empty()) {
    const SocketAddress* source = receiver.queue.remove_first_packet();
    if (receiver.is_unix() && source != nullptr) release_unix_datagram(receiver, *source);
  }
}

}  // namespace heddle::runtime
