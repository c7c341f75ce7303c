#include "mock_name_server.h"

#include <netinet/in.h>
#include <sys/socket.h>

namespace heddle {

MockNameServer::MockNameServer(int failure_count) : socket_(socket(AF_INET, SOCK_DGRAM, 0)) {
  sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof(address);
  if (bind(socket_.get(), reinterpret_cast<sockaddr*>(&address), size) != 0) {
    throw_system_error("bind a UDP socket");
  }
  getsockname(socket_.get(), reinterpret_cast<sockaddr*>(&address), &size);
  address_ = "127.0.0.1:" + std::to_string(ntohs(address.sin_port));
  thread_ = std::thread(&MockNameServer::answer_queries, this, failure_count);
}

MockNameServer::~MockNameServer() {
  shutdown(socket_.get(), SHUT_RDWR);
  thread_.join();
}

void MockNameServer::answer_queries(int failure_count) const {
  using std::string_literals::operator""s;
  constexpr ssize_t kHeaderBytes = 12;
  const std::string expected_question = "\4node\4test\0\0\1\0\1"s;  // Type A, class IN.
  while (true) {
    std::string query(512, '\0');
    sockaddr_in sender{};
    socklen_t sender_size = sizeof(sender);
    const ssize_t size = recvfrom(socket_.get(), query.data(), query.size(), 0,
                                  reinterpret_cast<sockaddr*>(&sender), &sender_size);
    if (size <= kHeaderBytes) return;
    const size_t question_end = query.find('\0', kHeaderBytes) + 5;
    const std::string question = query.substr(kHeaderBytes, question_end - kHeaderBytes);
    const bool has_answer = question == expected_question && failure_count-- <= 0;
    const std::string response =
        query.substr(0, 2) + (has_answer ? "\x81\x80\0\1\0\1\0\0\0\0"s + question +
                                               "\xc0\x0c\0\1\0\1\0\0\0\0\0\4\x7f\0\0\x4d"s
                                         : "\x81\x83\0\1\0\0\0\0\0\0"s + question);
    sendto(socket_.get(), response.data(), response.size(), 0, reinterpret_cast<sockaddr*>(&sender),
           sender_size);
  }
}

}  // namespace heddle
