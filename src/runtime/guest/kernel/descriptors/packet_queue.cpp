#include "runtime/guest/kernel/descriptors/packet_queue.h"

#include <sys/socket.h>

#include <algorithm>
#include <utility>

namespace heddle::runtime {

uint64_t PacketQueue::count_bytes() const {
  uint64_t size = 0;
  for (const Packet* packet = head_; packet != nullptr; packet = packet->next) {
    packet->clock.acquire();
    size += packet->size - packet->read_size;
  }
  return size;
}

bool PacketQueue::has_more_bytes_than(uint64_t size) const {
  uint64_t count = 0;
  for (const Packet* packet = head_; packet != nullptr && count <= size; packet = packet->next) {
    count += packet->size - packet->read_size;
  }
  return count > size;
}

void PacketQueue::append_packet(Transfer& transfer, uint32_t size, uint32_t charge,
                                const SocketAddress* source) {
  added_charge_ += charge;
  if (charge == 0) charge = std::exchange(tail_->charge, 0);
  auto* packet = create_object<Packet>(allocate_buffer(size, false), size, charge, source);
  transfer.load_bytes(packet->data, size);
  packet->clock.release();
  (is_empty() ? head_ : tail_->next) = packet;
  tail_ = packet;
}

const SocketAddress* PacketQueue::remove_first_packet() {
  removed_charge_ += head_->charge;
  free_buffer(head_->data, head_->size);
  return std::exchange(head_, head_->next)->source;
}

void PacketQueue::take_first_packet(PacketQueue& other) {
  head_ = tail_ = other.head_;
  other.head_ = std::exchange(head_->next, nullptr);
  other.removed_charge_ += head_->charge;
  added_charge_ += head_->charge;
}

void PacketQueue::read_stream(Transfer& transfer) {
  const bool is_peek = (transfer.flags & MSG_PEEK) != 0;
  for (Packet* packet = head_; packet != nullptr && transfer.get_remaining_size() != 0;
       packet = packet->next) {
    const uint64_t size =
        std::min<uint64_t>(packet->size - packet->read_size, transfer.get_remaining_size());
    packet->clock.acquire();
    transfer.store_bytes(packet->data + packet->read_size, size);
    if (!is_peek && (packet->read_size += size) == packet->size) remove_first_packet();
  }
  if (!is_peek) space_clock_.release();
}

int64_t PacketQueue::read_datagram(Transfer& transfer) {
  const Packet& packet = *head_;
  packet.clock.acquire();
  transfer.address = packet.source;
  transfer.is_truncated = packet.size > transfer.get_remaining_size();
  transfer.store_bytes(packet.data, std::min<uint64_t>(packet.size, transfer.get_remaining_size()));
  if ((transfer.flags & MSG_PEEK) == 0) {
    remove_first_packet();
    space_clock_.release();
  }
  return (transfer.flags & MSG_TRUNC) != 0 ? packet.size : 0;
}

void PacketQueue::acquire_data() const {
  if (is_empty()) return;
  head_->clock.acquire();
  if (tail_ != head_) tail_->clock.acquire();
}

void PacketQueue::acquire_space(uint64_t capacity) const {
  if (added_charge_ >= capacity) space_clock_.acquire();
}

void PacketQueue::discard_packets() {
  while (!is_empty()) remove_first_packet();
}

}  // namespace heddle::runtime
