// getsockopt and setsockopt. Options that would change the behaviour in a way that the model lacks
// are refused.

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/time.h>
#include <unistd.h>

#include <algorithm>

#include "runtime/guest/kernel/core/call_table.h"
#include "runtime/guest/kernel/sockets/socket.h"

namespace heddle::runtime {

union OptionValue {
  timeval timeout;
  int number;
  linger lingering;
  ucred credentials;
};

// A list is immutable, so an accepted socket shares that of its listener.
struct SocketOption {
  int level;
  int name;
  OptionValue value;
  const SocketOption* next;
};

namespace {

constexpr int kDefaultBufferSize = 212'992;  // Also the largest that can be requested.
constexpr int kDefaultTcpSendBufferSize = 2'626'560;
constexpr int kDefaultTcpReceiveBufferSize = 131'072;

enum class ValueKind : uint8_t { kFlag, kNumber, kBufferSize, kTimeout, kLinger, kReadOnly };

struct OptionRule {
  int level;
  int name;
  ValueKind kind;
  int default_value = 0;
};

constexpr OptionRule kRules[] = {
    {SOL_SOCKET, SO_SNDBUF, ValueKind::kBufferSize, kDefaultBufferSize},
    {SOL_SOCKET, SO_RCVBUF, ValueKind::kBufferSize, kDefaultBufferSize},
    {SOL_SOCKET, SO_REUSEADDR, ValueKind::kFlag},
    {SOL_SOCKET, SO_REUSEPORT, ValueKind::kFlag},
    {SOL_SOCKET, SO_KEEPALIVE, ValueKind::kFlag},
    {SOL_SOCKET, SO_BROADCAST, ValueKind::kFlag},
    {SOL_SOCKET, SO_DONTROUTE, ValueKind::kFlag},
    {SOL_SOCKET, SO_OOBINLINE, ValueKind::kFlag},
    {SOL_SOCKET, SO_PRIORITY, ValueKind::kNumber},
    {SOL_SOCKET, SO_RCVTIMEO, ValueKind::kTimeout},
    {SOL_SOCKET, SO_SNDTIMEO, ValueKind::kTimeout},
    {SOL_SOCKET, SO_LINGER, ValueKind::kLinger},
    {SOL_SOCKET, SO_ERROR, ValueKind::kReadOnly},
    {SOL_SOCKET, SO_TYPE, ValueKind::kReadOnly},
    {SOL_SOCKET, SO_DOMAIN, ValueKind::kReadOnly},
    {SOL_SOCKET, SO_ACCEPTCONN, ValueKind::kReadOnly},
    {SOL_SOCKET, SO_PEERCRED, ValueKind::kReadOnly},
    {IPPROTO_TCP, TCP_NODELAY, ValueKind::kFlag},
    {IPPROTO_TCP, TCP_CORK, ValueKind::kFlag},
    {IPPROTO_TCP, TCP_QUICKACK, ValueKind::kFlag, 1},
    {IPPROTO_TCP, TCP_KEEPIDLE, ValueKind::kNumber, 7200},
    {IPPROTO_TCP, TCP_KEEPINTVL, ValueKind::kNumber, 75},
    {IPPROTO_TCP, TCP_KEEPCNT, ValueKind::kNumber, 9},
    {IPPROTO_TCP, TCP_SYNCNT, ValueKind::kNumber, 6},
    {IPPROTO_TCP, TCP_USER_TIMEOUT, ValueKind::kNumber},
    {IPPROTO_IP, IP_TOS, ValueKind::kNumber},
    {IPPROTO_IP, IP_TTL, ValueKind::kNumber, 64},
    {IPPROTO_IPV6, IPV6_V6ONLY, ValueKind::kFlag}};

const OptionRule& find_rule(int level, int name) {
  for (const OptionRule& rule : kRules) {
    if (rule.level == level && rule.name == name) return rule;
  }
  refuse_feature(begin_message("socket option ")
                     .append_number(name)
                     .append_text(" at level ")
                     .append_number(level));
}

socklen_t get_value_size(const OptionRule& rule) {
  if (rule.kind == ValueKind::kTimeout) return sizeof(timeval);
  if (rule.kind == ValueKind::kLinger) return sizeof(linger);
  return rule.kind == ValueKind::kReadOnly && rule.name == SO_PEERCRED ? sizeof(ucred)
                                                                       : sizeof(int);
}

OptionValue get_stored_value(const Socket& socket, int level, int name) {
  for (const SocketOption* option = socket.options; option != nullptr; option = option->next) {
    if (option->level == level && option->name == name) return option->value;
  }
  OptionValue value{};
  const OptionRule& rule = find_rule(level, name);
  value.number = rule.default_value;
  if (socket.is_tcp() && rule.kind == ValueKind::kBufferSize) {
    value.number = name == SO_SNDBUF ? kDefaultTcpSendBufferSize : kDefaultTcpReceiveBufferSize;
  }
  return value;
}

OptionValue read_socket_property(Socket& socket, int name) {
  switch (name) {
    case SO_ERROR:
      return {.number = -socket.take_error()};
    case SO_TYPE:
      return {.number = socket.type};
    case SO_DOMAIN:
      return {.number = socket.family};
    case SO_ACCEPTCONN:
      return {.number = socket.state == Socket::State::kListening ? 1 : 0};
    default:
      return {
          .credentials = {to_kernel_id((socket.peer != nullptr ? *socket.peer : socket).process),
                          getuid(), getgid()}};
  }
}

int get_socket_option(int descriptor, int level, int name, void* buffer, socklen_t* size) {
  Socket* socket = nullptr;
  if (const int error = find_socket(descriptor, socket)) return error;
  if (level != SOL_SOCKET && (socket->is_unix() || (level == IPPROTO_TCP && !socket->is_tcp())))
    return -EOPNOTSUPP;
  socklen_t capacity = 0;
  if (const int error = load_from_user(capacity, size)) return error;
  if (capacity > INT32_MAX) return -EINVAL;
  const OptionRule& rule = find_rule(level, name);
  const OptionValue value = rule.kind == ValueKind::kReadOnly
                                ? read_socket_property(*socket, name)
                                : get_stored_value(*socket, level, name);
  capacity = std::min(capacity, get_value_size(rule));
  if (const int error = copy_to_user(buffer, &value, capacity)) return error;
  return store_to_user(size, capacity);
}

int set_socket_option(int descriptor, int level, int name, const void* buffer, int size) {
  Socket* socket = nullptr;
  if (const int error = find_socket(descriptor, socket)) return error;
  if (level != SOL_SOCKET && socket->is_unix()) return -EOPNOTSUPP;
  if ((level == IPPROTO_TCP && !socket->is_tcp()) ||
      (level == IPPROTO_IPV6 && socket->family != AF_INET6))
    return -ENOPROTOOPT;
  const OptionRule& rule = find_rule(level, name);
  if (size < static_cast<int>(get_value_size(rule))) return -EINVAL;
  OptionValue value{};
  if (const int error = copy_from_user(&value, buffer, get_value_size(rule))) return error;
  if (rule.kind == ValueKind::kReadOnly) return -ENOPROTOOPT;
  if (rule.kind == ValueKind::kFlag) value.number = value.number != 0 ? 1 : 0;
  if (rule.kind == ValueKind::kBufferSize) {
    value.number = std::max<int>(2 * std::min<uint32_t>(value.number, kDefaultBufferSize),
                                 name == SO_SNDBUF ? 4608 : 2304);
  }
  if (rule.kind == ValueKind::kTimeout) {
    if (value.timeout.tv_usec < 0 || value.timeout.tv_usec >= 1'000'000) return -EDOM;
    const timespec duration{value.timeout.tv_sec, value.timeout.tv_usec * 1000};
    const uint64_t timeout_ns = is_valid_duration(duration) ? to_nanoseconds(duration) : 1;
    socket->timeouts_ns[name == SO_SNDTIMEO] = timeout_ns != 0 ? timeout_ns : kNeverNs;
  }
  socket->options = create_object<SocketOption>(level, name, value, socket->options);
  return 0;
}

constexpr ModelledCall kOptionTable[] = {
    HEDDLE_CALL(getsockopt, kDescriptor, get_socket_option),
    HEDDLE_CALL(setsockopt, kDescriptor, set_socket_option),
};

}  // namespace

constinit const CallList kOptionCalls = kOptionTable;

int Socket::get_option(int level, int name) const {
  return get_stored_value(*this, level, name).number;
}

bool Socket::is_reset_on_close() const {
  const linger lingering = get_stored_value(*this, SOL_SOCKET, SO_LINGER).lingering;
  return is_tcp() && lingering.l_onoff != 0 && lingering.l_linger == 0;
}

}  // namespace heddle::runtime
