// The encoding of control messages: a 32-bit size, then the fields in native layout. Both ends run
// on one machine, and the runtime cannot link Protobuf into the program under test.
#pragma once

#include <sys/socket.h>

#include <array>
#include <cerrno>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <type_traits>
#include "runtime_api/messages.h"

namespace heddle::runtime_api {

inline constexpr uint32_t kMaxMessageBytes = 512U << 20;

// Applies Codec::transfer_bytes and Codec::transfer_size to every part of a message.
template <typename Codec>
class FieldVisitor {
 public:
  void operator()(auto&... fields) { (visit_field(fields), ...); }

 private:
  template <typename Field>
  void visit_field(Field& field) {
    auto& codec = static_cast<Codec&>(*this);
    if constexpr (std::is_trivially_copyable_v<Field>) {
      codec.transfer_bytes(&field, sizeof field);
    } else if constexpr (requires { field.data(); }) {
      codec.transfer_size(field);
      if constexpr (std::is_trivially_copyable_v<typename Field::value_type>) {
        if (!field.empty()) codec.transfer_bytes(field.data(), field.size() * sizeof field[0]);
      } else {
        for (auto& element : field) visit_field(element);
      }
    } else {
      field.visit_fields(*this);
    }
  }
};

struct Encoder : FieldVisitor<Encoder> {
  std::string bytes;

  void transfer_bytes(const void* data, size_t size) {
    bytes.append(static_cast<const char*>(data), size);
  }
  void transfer_size(const auto& sequence) {
    const auto size = static_cast<uint32_t>(sequence.size());
    transfer_bytes(&size, sizeof size);
  }
};

struct Decoder : FieldVisitor<Decoder> {
  std::string_view bytes;
  size_t allocation_budget_bytes = size_t{2} * kMaxMessageBytes;
  bool is_valid = true;

  void transfer_bytes(void* data, size_t size) {
    is_valid = is_valid && size <= bytes.size();
    if (!is_valid) return;
    std::memcpy(data, bytes.data(), size);
    bytes.remove_prefix(size);
  }
  void transfer_size(auto& sequence) {
    uint32_t size = 0;
    transfer_bytes(&size, sizeof size);
    const size_t allocation_bytes = size * sizeof sequence[0];
    is_valid = is_valid && size <= bytes.size() && allocation_bytes <= allocation_budget_bytes;
    if (is_valid) allocation_budget_bytes -= allocation_bytes;
    sequence.resize(is_valid ? size : 0);
  }
};

// Calls `transfer` (send or recv) until `size` bytes have passed. Returns false on a failure.
inline bool transfer_all(auto transfer, int socket, char* data, size_t size) {
  while (size > 0) {
    const ssize_t count = transfer(socket, data, size, MSG_NOSIGNAL);
    if (count < 0 && errno == EINTR) continue;
    if (count <= 0) return false;
    data += count;
    size -= count;
  }
  return true;
}

// One byte that carries a descriptor, for sendmsg and recvmsg.
struct DescriptorMessage {
  explicit DescriptorMessage(int descriptor = -1) {
    *CMSG_FIRSTHDR(&header) = {CMSG_LEN(sizeof descriptor), SOL_SOCKET, SCM_RIGHTS};
    std::memcpy(CMSG_DATA(CMSG_FIRSTHDR(&header)), &descriptor, sizeof descriptor);
  }
  DescriptorMessage(const DescriptorMessage&) = delete;

  // Returns -1 if none has arrived.
  int get_descriptor() const {
    int descriptor = -1;
    if (const cmsghdr* control = CMSG_FIRSTHDR(&header)) {
      std::memcpy(&descriptor, CMSG_DATA(control), sizeof descriptor);
    }
    return descriptor;
  }

  char byte = 0;
  iovec content{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control_bytes{};
  msghdr header{.msg_iov = &content,
                .msg_iovlen = 1,
                .msg_control = control_bytes.data(),
                .msg_controllen = control_bytes.size()};
};

// Returns false if the peer has closed `socket`.
template <typename Message>
bool send_message(int socket, const Message& message) {
  Encoder encoder;
  uint32_t size = 0;
  encoder(size, const_cast<Message&>(message));
  size = encoder.bytes.size() - sizeof size;
  std::memcpy(encoder.bytes.data(), &size, sizeof size);
  return transfer_all(::send, socket, encoder.bytes.data(), encoder.bytes.size());
}

// Returns false at end of file or on a malformed message. Field values are not validated.
template <typename Message>
bool receive_message(int socket, Message& message) {
  uint32_t size = 0;
  if (!transfer_all(::recv, socket, reinterpret_cast<char*>(&size), sizeof size)) return false;
  if (size > kMaxMessageBytes) return false;
  std::string bytes(size, '\0');
  if (!transfer_all(::recv, socket, bytes.data(), size)) return false;
  Decoder decoder;
  decoder.bytes = bytes;
  decoder(message);
  return decoder.is_valid && decoder.bytes.empty();
}

}  // namespace heddle::runtime_api
