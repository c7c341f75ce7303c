#include "cluster/node/session_socket.h"

#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

namespace heddle {
namespace {

constexpr size_t kMaxSessionMessageBytes = 4096;

// Creates a socket and applies `operation`, which is bind or connect, to it.
template <typename Operation>
std::optional<FileDescriptor> open_session_socket(const std::string& path, Operation operation) {
  FileDescriptor session(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  if (session.get() < 0) throw_system_error("create a Unix socket");
  sockaddr_un address{.sun_family = AF_UNIX};
  path.copy(address.sun_path, sizeof(address.sun_path) - 1);
  if (operation(session.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) != 0) {
    return std::nullopt;
  }
  return session;
}

}  // namespace

FileDescriptor listen_for_sessions(const std::string& path) {
  unlink(path.c_str());
  std::optional<FileDescriptor> listener = open_session_socket(path, ::bind);
  if (!listener || listen(listener->get(), SOMAXCONN) != 0) {
    throw_system_error("create a Unix socket in the data directory");
  }
  return std::move(*listener);
}

std::optional<FileDescriptor> connect_session(const std::string& path) {
  std::optional<FileDescriptor> session = open_session_socket(path, ::connect);
  if (!session && errno != ENOENT && errno != ECONNREFUSED) {
    throw_system_error("connect to the server of the data directory");
  }
  return session;
}

void send_session_message(int descriptor, std::string_view message) {
  send(descriptor, message.data(), message.size(), MSG_NOSIGNAL);
}

std::string receive_session_message(int descriptor) {
  std::string message(kMaxSessionMessageBytes, '\0');
  ssize_t size = 0;
  // If the peer has exited with unread messages, ECONNRESET is reported once, before its own ones.
  do {
    size = recv(descriptor, message.data(), message.size(), 0);
  } while (size < 0 && (errno == EINTR || errno == ECONNRESET));
  message.resize(std::max<ssize_t>(size, 0));
  return message;
}

}  // namespace heddle
