// Access to the program's buffers, which the race detector checks.
#pragma once

#include <sys/uio.h>

#include <cerrno>

#include "runtime/guest/kernel/core/kernel_thread.h"

namespace heddle::runtime {

// An address outside guest memory gives EFAULT. Any other invalid address is a crash.
inline bool is_user_address(const void* pointer) {
  return kGuestMemory.contains(to_address(pointer));
}

// These four return 0 or -EFAULT.
int copy_from_user(void* destination, const void* source, size_t size);
int copy_to_user(void* destination, const void* source, size_t size);

template <typename Type>
int load_from_user(Type& value, const Type* source) {
  return copy_from_user(&value, source, sizeof value);
}

template <typename Type>
int store_to_user(Type* destination, const std::type_identity_t<Type>& value) {
  return copy_to_user(destination, &value, sizeof value);
}

struct SocketAddress;

// The buffers and the progress of one read or write.
class Transfer {
 public:
  // Returns 0, -EINVAL or -EFAULT. `parts` must outlive this object.
  int set_buffers(const iovec* parts, size_t part_count);
  // Returns false if one of the RWF_ flags is unknown.
  bool apply_flags(int read_write_flags);

  uint64_t get_remaining_size() const { return remaining_size_; }
  uint64_t get_completed_size() const { return completed_size_; }
  void limit_remaining_size(uint64_t size) { remaining_size_ = std::min(remaining_size_, size); }
  // The call fails although it has moved bytes.
  void discard_progress() { completed_size_ = 0; }
  // Whether the address and the size of each buffer are multiples of `alignment`. The transfer
  // must not have started.
  bool is_aligned(uint64_t alignment) const;

  // These advance by `size`, which is at most the remaining size. A null `source` stands for zeros,
  // and a null `destination` discards the bytes.
  void store_bytes(const void* source, uint64_t size);
  void load_bytes(void* destination, uint64_t size);

  int64_t offset = -1;  // In the file. -1 stands for the current offset.
  int flags = 0;        // MSG_*
  bool is_append = false;
  bool is_synchronous = false;      // RWF_SYNC or RWF_DSYNC.
  bool is_standard_stream = false;  // The descriptor is 0, 1 or 2, which get no fault.
  // False for the buffers of libc's streams, which invisible locks protect.
  bool is_checked = true;
  bool is_truncated = false;               // A datagram did not fit.
  const SocketAddress* address = nullptr;  // The destination or the source of a datagram.

 private:
  // Returns the next contiguous bytes, at most `size`.
  iovec take_part(uint64_t size);

  const iovec* part_ = nullptr;
  uint64_t part_offset_ = 0;
  uint64_t remaining_size_ = 0;
  uint64_t completed_size_ = 0;
};

}  // namespace heddle::runtime
