// Temporary files, loopback connections and a reader of their frames.
#pragma once

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <cstdlib>
#include <filesystem>
#include <optional>
#include <string>

#include "replicated_storage/table.h"
#include "storage/frames.h"

namespace storage {

class TemporaryDirectory {
 public:
  TemporaryDirectory() { check_system_call(mkdtemp(path_.data()) == nullptr ? -1 : 0, "mkdtemp"); }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  std::string get_path(const std::string& name) const { return path_ + '/' + name; }

 private:
  std::string path_ = std::filesystem::temp_directory_path() / "replicated_storage.XXXXXX";
};

inline FileDescriptor open_file(const std::string& path, int flags) {
  return {open(path.c_str(), flags | O_CLOEXEC, 0600), "open"};
}

// Listens on a free TCP port of the loopback address.
class Listener {
 public:
  Listener() {
    address_.sin_family = AF_INET;
    address_.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
    auto* address = reinterpret_cast<sockaddr*>(&address_);
    socklen_t address_size = sizeof address_;
    check_system_call(bind(socket_.get(), address, address_size), "bind");
    check_system_call(listen(socket_.get(), SOMAXCONN), "listen");
    check_system_call(getsockname(socket_.get(), address, &address_size), "getsockname");
  }

  FileDescriptor accept_connection() const {
    return {accept(socket_.get(), nullptr, nullptr), "accept"};
  }

  // Returns the client's end of a new connection to this listener.
  FileDescriptor open_connection() const {
    FileDescriptor client = create_socket();
    check_system_call(
        connect(client.get(), reinterpret_cast<const sockaddr*>(&address_), sizeof address_),
        "connect");
    return client;
  }

 private:
  // Accepted sockets inherit TCP_NODELAY from the listening socket.
  static FileDescriptor create_socket() {
    FileDescriptor result(socket(AF_INET, SOCK_STREAM, 0), "socket");
    const int is_enabled = 1;
    check_system_call(
        setsockopt(result.get(), IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof is_enabled),
        "setsockopt");
    return result;
  }

  FileDescriptor socket_ = create_socket();
  sockaddr_in address_{};
};

class FrameReader {
 public:
  explicit FrameReader(const FileDescriptor& source) : source_(source) {}

  // Returns the next payload, or nullopt at the end of the stream, which must not truncate a frame.
  std::optional<std::string> read_frame() {
    do {
      if (auto payload = consume_frame(buffer_)) return payload;
    } while (source_.read_into(buffer_));
    assert(buffer_.empty());
    return std::nullopt;
  }

 private:
  const FileDescriptor& source_;
  std::string buffer_;
};

// Applies the batches of the file at `path`, one per frame, to an empty table.
inline Table load_table(const std::string& path) {
  const FileDescriptor file = open_file(path, O_RDONLY);
  FrameReader reader(file);
  Table table;
  while (const auto batch = reader.read_frame()) apply_batch(*batch, table);
  return table;
}

}  // namespace storage
