#pragma once

#include <functional>
#include <string>
#include <thread>
#include <vector>

#include "base/file.h"

namespace heddle {

// Accepts stream connections on a thread of its own. It replaces the listener of gRPC 1.51, which
// stops permanently after one failed accept4, such as with EMFILE.
//
// A connection is closed at once if it would take one of the last descriptors that the process may
// have, so that connections cannot keep a node from opening its files.
class SocketListener {
 public:
  // Takes ownership of `descriptor`, a nonblocking socket.
  using ConnectionHandler = std::function<void(int listener_descriptor, int descriptor)>;

  // Binds "unix:PATH", or every address of "HOST:PORT" that belongs to this machine. 0.0.0.0 and
  // [::] each stand for both address families. Throws kUnavailable.
  explicit SocketListener(const std::string& address);
  ~SocketListener();

  // Call it once. `on_connection` runs on the listener's thread.
  void start_accepting(ConnectionHandler on_connection);

  // The TCP port, which the system chooses if the address has port 0.
  int get_port() const { return port_; }

 private:
  void bind_unix_socket(const std::string& path);
  void bind_tcp_sockets(const std::string& address);
  void accept_connections(const ConnectionHandler& on_connection) const;

  std::vector<FileDescriptor> sockets_;
  FileDescriptor stop_event_;
  std::string unix_path_;
  int port_ = 0;
  std::thread thread_;
};

}  // namespace heddle
