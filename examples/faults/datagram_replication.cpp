// A leader sends increments over UDP, and repeats each until the follower acknowledges it. The
// follower must apply each exactly once. An argument seeds a bug.
#include <arpa/inet.h>
#include <poll.h>
#include <unistd.h>

#include <cassert>
#include <cerrno>
#include <thread>

#include "checks.h"

namespace {

constexpr int kMessageCount = 2;
constexpr int kTimeoutMs = 100;

void connect_socket(int descriptor, int peer) {
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* pointer = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  exit_on_failure(bind(peer, pointer, size) == 0 || errno == EINVAL);
  exit_on_failure(getsockname(peer, pointer, &size) == 0 &&
                  connect(descriptor, pointer, size) == 0);
}

// Returns the sum of the increments, once the leader has shut the socket down.
int run_follower(int descriptor, bool applies_duplicates) {
  int applied_count = 0;
  for (int number = 0; recv(descriptor, &number, sizeof number, 0) == sizeof number;) {
    if (applies_duplicates || number > applied_count) ++applied_count;
    send(descriptor, &number, sizeof number, 0);
  }
  return applied_count;
}

bool wait_for_acknowledgement(int descriptor, int number, int timeout_ms) {
  pollfd source{descriptor, POLLIN};
  for (int reply = 0; poll(&source, 1, timeout_ms) == 1;) {
    if (recv(descriptor, &reply, sizeof reply, 0) == sizeof reply && reply == number) return true;
  }
  return false;
}

}  // namespace

int main(int argument_count, char** arguments) {
  const auto has_flag = [&](const char* name) {
    return has_argument(argument_count, arguments, name);
  };
  const int leader = socket(AF_INET, SOCK_DGRAM, 0);
  const int follower = socket(AF_INET, SOCK_DGRAM, 0);
  connect_socket(leader, follower);
  connect_socket(follower, leader);
  int sum = 0;
  std::thread thread([&] { sum = run_follower(follower, has_flag("--apply-duplicates")); });
  const int timeout_ms =
      has_flag("--never-repeat") || has_flag("--apply-duplicates") ? -1 : kTimeoutMs;
  for (int number = 1; number <= kMessageCount; ++number) {
    do {
      send(leader, &number, sizeof number, 0);
    } while (!wait_for_acknowledgement(leader, number, timeout_ms));
  }
  shutdown(follower, SHUT_RD);
  thread.join();
  assert(sum == kMessageCount);
}
