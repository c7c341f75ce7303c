#include "rpc/accept_pacer.h"

#include <poll.h>

#include <algorithm>
#include <vector>

namespace heddle {
namespace {

// An older connection has finished its handshake, and its unread bytes are requests.
constexpr std::chrono::milliseconds kTrackingPeriod(1'000);
constexpr size_t kMaxTrackedConnectionCount = 256;

}  // namespace

void AcceptPacer::add_connection(int descriptor, std::chrono::steady_clock::time_point now) {
  std::erase_if(connections_, [&](const auto& entry) { return entry.first == descriptor; });
  if (connections_.size() == kMaxTrackedConnectionCount) connections_.pop_front();
  connections_.emplace_back(descriptor, now);
}

bool AcceptPacer::is_saturated(std::chrono::steady_clock::time_point now) {
  std::erase_if(connections_,
                [&](const auto& entry) { return now - entry.second >= kTrackingPeriod; });
  std::vector<pollfd> events;
  for (const auto& [descriptor, time] : connections_) events.push_back({descriptor, POLLIN});
  poll(events.data(), events.size(), 0);
  const size_t unread_count =
      std::ranges::count_if(events, [](const pollfd& event) { return event.revents == POLLIN; });
  return unread_count >= kMaxUnreadConnectionCount;
}

bool is_abandoned_connection(int descriptor) {
  pollfd event{descriptor, POLLRDHUP};
  return poll(&event, 1, 0) > 0;
}

}  // namespace heddle
