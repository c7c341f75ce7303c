// The unread data of a pipe or a socket. Each write keeps its own clock, so a read is ordered after
// exactly the writes whose bytes it returns.
#pragma once

#include "runtime/guest/kernel/core/scheduling.h"
#include "runtime/guest/kernel/core/user_memory.h"

namespace heddle::runtime {

class PacketQueue {
 public:
  bool is_empty() const { return head_ == nullptr; }
  // The part of the capacity that is in use, in the owner's unit.
  uint64_t get_charge() const { return added_charge_ - removed_charge_; }
  uint64_t get_first_packet_size() const { return is_empty() ? 0 : head_->size; }
  uint64_t count_bytes() const;
  // Unlike count_bytes, this orders the thread after no write.
  bool has_more_bytes_than(uint64_t size) const;

  // Takes `size` bytes from `transfer`. With a `charge` of 0, they share that of the last packet.
  void append_packet(Transfer& transfer, uint32_t size, uint32_t charge,
                     const SocketAddress* source = nullptr);

  // These two respect MSG_PEEK. The second returns the result for OpenFile::read_bytes.
  void read_stream(Transfer& transfer);
  int64_t read_datagram(Transfer& transfer);

  // Orders the thread after the writes that made the queue readable and notified its waiters.
  void acquire_data() const;
  // Orders the thread after the reads, if the queue would have reached `capacity` without them.
  void acquire_space(uint64_t capacity) const;

  // Moves the first packet of `other`, which must have one, to this queue, which must be empty.
  void take_first_packet(PacketQueue& other);
  // Returns the source of the packet.
  const SocketAddress* remove_first_packet();
  void discard_packets();

 private:
  struct Packet {
    uint8_t* data;
    uint32_t size;
    uint32_t charge;
    const SocketAddress* source;
    Packet* next = nullptr;
    uint32_t read_size = 0;
    OrderingClock clock{};
  };

  Packet* head_ = nullptr;
  Packet* tail_ = nullptr;
  uint64_t added_charge_ = 0;
  uint64_t removed_charge_ = 0;
  OrderingClock space_clock_;
};

}  // namespace heddle::runtime
