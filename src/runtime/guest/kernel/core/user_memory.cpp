#include "runtime/guest/kernel/core/user_memory.h"

#include <sys/socket.h>

#include <algorithm>
#include <climits>
#include <span>

#include "runtime/abi/transitions.h"

namespace heddle::runtime {

int copy_from_user(void* destination, const void* source, size_t size) {
  if (size != 0 && !is_user_address(source)) return -EFAULT;
  heddle_check_read(source, size);
  copy_bytes(destination, source, size);
  return 0;
}

int copy_to_user(void* destination, const void* source, size_t size) {
  if (size != 0 && !is_user_address(destination)) return -EFAULT;
  heddle_check_write(destination, size);
  copy_bytes(destination, source, size);
  return 0;
}

int Transfer::set_buffers(const iovec* parts, size_t part_count) {
  constexpr uint64_t kMaxTransferSize = 0x7fff'f000;
  if (part_count > IOV_MAX) return -EINVAL;
  if (part_count != 0 && !is_user_address(parts)) return -EFAULT;
  if (is_checked) heddle_check_read(parts, part_count * sizeof *parts);
  part_ = parts;
  for (const iovec& part : std::span(parts, part_count)) {
    if (part.iov_len > SSIZE_MAX) return -EINVAL;
    if (part.iov_len != 0 && !is_user_address(part.iov_base)) return -EFAULT;
    remaining_size_ = std::min(remaining_size_ + part.iov_len, kMaxTransferSize);
  }
  return 0;
}

bool Transfer::apply_flags(int read_write_flags) {
  is_append = (read_write_flags & RWF_APPEND) != 0;
  is_synchronous = (read_write_flags & (RWF_SYNC | RWF_DSYNC)) != 0;
  flags = (read_write_flags & RWF_NOWAIT) != 0 ? MSG_DONTWAIT : 0;
  return (read_write_flags & ~(RWF_HIPRI | RWF_DSYNC | RWF_SYNC | RWF_NOWAIT | RWF_APPEND)) == 0;
}

bool Transfer::is_aligned(uint64_t alignment) const {
  uint64_t bits = 0;
  const iovec* part = part_;
  for (uint64_t size = 0; size < remaining_size_; size += part++->iov_len) {
    if (part->iov_len != 0) bits |= to_address(part->iov_base) | part->iov_len;
  }
  return bits % alignment == 0;
}

iovec Transfer::take_part(uint64_t size) {
  for (; part_offset_ == part_->iov_len; part_offset_ = 0) ++part_;
  const iovec part{static_cast<char*>(part_->iov_base) + part_offset_,
                   std::min(size, part_->iov_len - part_offset_)};
  part_offset_ += part.iov_len;
  completed_size_ += part.iov_len;
  remaining_size_ -= part.iov_len;
  return part;
}

void Transfer::store_bytes(const void* source, uint64_t size) {
  for (uint64_t position = 0; position < size;) {
    const auto [buffer, length] = take_part(size - position);
    if (is_checked) heddle_check_write(buffer, length);
    if (source == nullptr) {
      clear_bytes(buffer, length);
    } else {
      copy_bytes(buffer, static_cast<const char*>(source) + position, length);
    }
    position += length;
  }
}

void Transfer::load_bytes(void* destination, uint64_t size) {
  for (uint64_t position = 0; position < size;) {
    const auto [buffer, length] = take_part(size - position);
    if (is_checked) heddle_check_read(buffer, length);
    if (destination != nullptr)
      copy_bytes(static_cast<char*>(destination) + position, buffer, length);
    position += length;
  }
}

}  // namespace heddle::runtime
