// A leader's epoll loop ships its log to followers over loopback TCP. A follower requests each
// entry by index, which acknowledges the previous ones. All followers must reach the leader's
// state.
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <cerrno>
#include <map>
#include <string>
#include <thread>
#include <vector>

#include "storage/frames.h"
#include "storage/rows.h"

using namespace storage;
using Table = std::map<std::string, std::string>;

class Leader {
 public:
  explicit Leader(std::vector<std::string> entries) : entries_(std::move(entries)) {
    address_.sin_family = AF_INET;
    address_.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
    auto* address = reinterpret_cast<sockaddr*>(&address_);
    socklen_t address_size = sizeof address_;
    check_system_call(bind(listener_.get(), address, address_size), "bind");
    check_system_call(listen(listener_.get(), SOMAXCONN), "listen");
    check_system_call(getsockname(listener_.get(), address, &address_size), "getsockname");
    watch_socket(EPOLL_CTL_ADD, listener_.get(), EPOLLIN);
  }

  const sockaddr_in& get_address() const { return address_; }

  // Returns when `follower_count` followers have acknowledged the whole log.
  void serve_followers(size_t follower_count) {
    while (follower_count > 0) {
      epoll_event events[16];
      const int event_count = epoll_wait(epoll_.get(), events, std::size(events), -1);
      if (event_count < 0 && errno == EINTR) continue;
      check_system_call(event_count, "epoll_wait");
      for (int index = 0; index < event_count; ++index) {
        const int descriptor = events[index].data.fd;
        if (descriptor == listener_.get()) {
          accept_follower();
          continue;
        }
        Connection& connection = connections_.at(descriptor);
        if (events[index].events & EPOLLIN) read_requests(connection);
        send_output(connection);
        if (connection.request_count > entries_.size()) {
          connections_.erase(descriptor);
          --follower_count;
        }
      }
    }
  }

 private:
  struct Connection {
    FileDescriptor socket;
    std::string input = {};
    std::string output = {};
    size_t request_count = 0;
    uint32_t watched_events = EPOLLIN;
  };

  void watch_socket(int operation, int descriptor, uint32_t events) {
    epoll_event event{.events = events, .data = {.fd = descriptor}};
    check_system_call(epoll_ctl(epoll_.get(), operation, descriptor, &event), "epoll_ctl");
  }

  void accept_follower() {
    FileDescriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK), "accept4");
    const int descriptor = socket.get();
    const int is_enabled = 1;
    check_system_call(
        setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof is_enabled),
        "setsockopt");
    watch_socket(EPOLL_CTL_ADD, descriptor, EPOLLIN);
    connections_.emplace(descriptor, Connection{std::move(socket)});
  }

  void read_requests(Connection& connection) {
    const bool is_open = connection.socket.read_into(connection.input);
    assert(is_open);
    while (const auto request = consume_frame(connection.input)) {
      const size_t index = std::stoul(*request);
      assert(index == connection.request_count);
      ++connection.request_count;
      if (index < entries_.size()) connection.output += encode_frame(entries_[index]);
    }
  }

  void send_output(Connection& connection) {
    std::string& output = connection.output;
    while (!output.empty()) {
      const ssize_t size =
          send(connection.socket.get(), output.data(), output.size(), MSG_NOSIGNAL);
      if (size < 0 && errno == EAGAIN) break;
      output.erase(0, check_system_call(size, "send"));
    }
    const uint32_t events = output.empty() ? EPOLLIN : EPOLLOUT;
    if (events == connection.watched_events) return;
    connection.watched_events = events;
    watch_socket(EPOLL_CTL_MOD, connection.socket.get(), events);
  }

  const std::vector<std::string> entries_;
  FileDescriptor listener_{socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), "socket"};
  FileDescriptor epoll_{epoll_create1(EPOLL_CLOEXEC), "epoll_create1"};
  sockaddr_in address_{};
  std::map<int, Connection> connections_;
};

static void apply_entry(const std::string& entry, Table& table) {
  for (Row& row : decode_rows(entry)) table[std::move(row.key)] = std::move(row.value);
}

static Table replicate_log(const sockaddr_in& address, size_t entry_count) {
  const FileDescriptor leader(socket(AF_INET, SOCK_STREAM, 0), "socket");
  check_system_call(
      connect(leader.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
      "connect");
  Table table;
  std::string input;
  size_t applied_count = 0;
  leader.write_all(encode_frame("0"));
  while (leader.read_into(input)) {
    while (const auto entry = consume_frame(input)) {
      apply_entry(*entry, table);
      leader.write_all(encode_frame(std::to_string(++applied_count)));
    }
  }
  assert(applied_count == entry_count && input.empty());
  return table;
}

int main(int argc, char** argv) {
  size_t follower_count = 2;
  size_t entry_count = 2;
  size_t entry_row_count = 10;
  size_t value_size = 32;
  parse_options(argc, argv,
                {{"--followers", &follower_count},
                 {"--entries", &entry_count},
                 {"--entry-rows", &entry_row_count},
                 {"--value-bytes", &value_size}});

  Table expected_table;
  std::vector<std::string> entries;
  for (size_t index = 0; index < entry_count; ++index) {
    entries.push_back(encode_rows(generate_rows(index, entry_row_count, value_size)));
    apply_entry(entries.back(), expected_table);
  }

  Leader leader(std::move(entries));
  std::thread leader_thread([&] { leader.serve_followers(follower_count); });
  run_threads(follower_count, [&](size_t) {
    const Table table = replicate_log(leader.get_address(), entry_count);
    assert(table == expected_table);
  });
  leader_thread.join();
}
