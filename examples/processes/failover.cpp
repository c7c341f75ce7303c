// Three replica processes with sockets and log files. Main writes a value through the leader, and
// then kills it. The follower with the longer log takes over, and must have the value if it was
// acknowledged. The argument --acknowledge-early seeds a bug.
#include <fcntl.h>
#include <signal.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cassert>
#include <cstdlib>
#include <optional>
#include <string>
#include <string_view>

namespace {

using Value = char;
constexpr Value kValue = 'v';
constexpr Value kReply = '+';

class Channel {
 public:
  Channel() {
    if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends_.data()) != 0) std::abort();
  }

  // Closes the other end, so that the end of its owner is the end of the stream.
  int keep_end(int index) {
    close(ends_[1 - index]);
    return ends_[index];
  }

 private:
  std::array<int, 2> ends_{};
};

bool send_value(int socket, Value value) { return send(socket, &value, 1, MSG_NOSIGNAL) == 1; }

// Returns nothing if the peer has ended.
std::optional<Value> receive_value(int socket) {
  Value value = 0;
  return recv(socket, &value, 1, 0) == 1 ? std::optional(value) : std::nullopt;
}

std::string get_log_path(int replica) { return "replica-" + std::to_string(replica) + ".log"; }

int create_log(int replica) {
  return open(get_log_path(replica).c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_APPEND, 0600);
}

void append_value(int log, Value value) {
  if (write(log, &value, 1) != 1 || fdatasync(log) != 0) std::abort();
}

std::string read_log(int replica) {
  std::array<char, 16> bytes{};
  const int log = open(get_log_path(replica).c_str(), O_RDONLY);
  const ssize_t size = read(log, bytes.data(), bytes.size());
  if (size < 0) std::abort();
  close(log);
  return {bytes.data(), static_cast<size_t>(size)};
}

template <typename Function>
pid_t start_process(Function function) {
  const pid_t child = fork();
  if (child < 0) std::abort();
  if (child != 0) return child;
  function();
  _exit(0);
}

void run_follower(int replica, int leader) {
  const int log = create_log(replica);
  while (const std::optional<Value> value = receive_value(leader)) {
    append_value(log, *value);
    send_value(leader, kReply);
  }
}

// With the first follower's reply, a majority has the value.
void run_leader(int client, std::array<int, 2> followers, bool acknowledges_early) {
  const int log = create_log(0);
  while (const std::optional<Value> value = receive_value(client)) {
    append_value(log, *value);
    if (acknowledges_early) send_value(client, kReply);
    for (const int follower : followers) send_value(follower, *value);
    if (receive_value(followers[0]) && !acknowledges_early) send_value(client, kReply);
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  const bool acknowledges_early =
      argument_count > 1 && std::string_view(arguments[1]) == "--acknowledge-early";
  std::array<pid_t, 2> followers{};
  std::array<int, 2> follower_sockets{};
  for (int index = 0; index < 2; ++index) {
    Channel channel;
    followers[index] = start_process([&] {
      if (index > 0) close(follower_sockets[0]);
      run_follower(1 + index, channel.keep_end(1));
    });
    follower_sockets[index] = channel.keep_end(0);
  }
  Channel channel;
  const pid_t leader =
      start_process([&] { run_leader(channel.keep_end(1), follower_sockets, acknowledges_early); });
  for (const int socket : follower_sockets) close(socket);

  const int socket = channel.keep_end(0);
  const bool is_acknowledged = send_value(socket, kValue) && receive_value(socket);
  kill(leader, SIGKILL);
  waitpid(leader, nullptr, 0);
  for (const pid_t follower : followers) {
    int status = -1;
    waitpid(follower, &status, 0);
    assert(status == 0);
  }

  const std::string new_leader_log = std::max(read_log(1), read_log(2));
  assert(!is_acknowledged || new_leader_log == std::string(1, kValue));
}
