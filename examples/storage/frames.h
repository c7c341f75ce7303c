// Checksummed frames in files and on sockets. A frame is a CRC-32C, a size and a payload.
#pragma once

#include <unistd.h>

#include <cerrno>
#include <optional>
#include <string>
#include <string_view>
#include <system_error>
#include <utility>

#include "storage/rows.h"

namespace storage {

template <typename Result>
Result check_system_call(Result result, const char* call_name) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), call_name);
  return result;
}

class FileDescriptor {
 public:
  FileDescriptor(int result, const char* call_name)
      : descriptor_(check_system_call(result, call_name)) {}
  FileDescriptor(FileDescriptor&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)) {}
  ~FileDescriptor() {
    if (descriptor_ >= 0) close(descriptor_);
  }

  int get() const { return descriptor_; }

  void write_all(std::string_view data) const {
    while (!data.empty()) {
      data.remove_prefix(check_system_call(write(descriptor_, data.data(), data.size()), "write"));
    }
  }

  // Appends the result of one read to `buffer`. Returns false at end of file.
  bool read_into(std::string& buffer) const {
    char block[64 * 1024];
    const ssize_t size = check_system_call(read(descriptor_, block, sizeof block), "read");
    buffer.append(block, size);
    return size > 0;
  }

 private:
  int descriptor_;
};

inline std::string encode_frame(std::string_view payload) {
  std::string frame;
  append_uint32(frame, compute_checksum(payload));
  append_string(frame, payload);
  return frame;
}

// Removes the first frame from `buffer` and returns its payload. If that frame is incomplete or
// its checksum differs, leaves `buffer` unchanged and returns nullopt.
inline std::optional<std::string> consume_frame(std::string& buffer) {
  constexpr size_t kHeaderSize = 8;
  if (buffer.size() < kHeaderSize) return std::nullopt;
  std::string_view input = buffer;
  const uint32_t checksum = consume_uint32(input);
  const size_t size = consume_uint32(input);
  if (input.size() < size) return std::nullopt;
  std::string payload(input.substr(0, size));
  if (compute_checksum(payload) != checksum) return std::nullopt;
  buffer.erase(0, kHeaderSize + size);
  return payload;
}

}  // namespace storage
