// Limits the handshakes that a server works on at once.
//
// After a restart, all workers connect together. If their handshakes shared the server's threads,
// most would time out half done and start again, and calls would wait behind them. So a connection
// stays in the kernel's backlog while the server has not read what the previous ones have sent.
// A silent peer has no unread bytes, and therefore delays nobody.
#pragma once

#include <chrono>
#include <deque>

namespace heddle {

class AcceptPacer {
 public:
  static constexpr size_t kMaxUnreadConnectionCount = 8;

  // The server may close `descriptor` at any time. If its number is reused, a later connection may
  // wait needlessly, for at most the tracking period.
  void add_connection(int descriptor, std::chrono::steady_clock::time_point now);
  // Whether the next connection should wait.
  bool is_saturated(std::chrono::steady_clock::time_point now);

 private:
  std::deque<std::pair<int, std::chrono::steady_clock::time_point>> connections_;  // Oldest first.
};

// Whether the peer has closed the connection, as it does after a timeout in the backlog.
bool is_abandoned_connection(int descriptor);

}  // namespace heddle
