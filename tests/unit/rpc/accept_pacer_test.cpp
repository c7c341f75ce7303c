#include "rpc/accept_pacer.h"

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>

#include "base/file.h"

namespace heddle {
namespace {

struct SocketPair {
  SocketPair() {
    std::array<int, 2> descriptors{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors.data()), 0);
    server = FileDescriptor(descriptors[0]);
    client = FileDescriptor(descriptors[1]);
  }

  FileDescriptor server;
  FileDescriptor client;
};

TEST(AcceptPacerTest, OnlyRecentConnectionsWithUnreadBytesDelayTheNext) {
  const std::chrono::steady_clock::time_point now;
  AcceptPacer pacer;
  const std::array<SocketPair, AcceptPacer::kMaxUnreadConnectionCount> pairs;
  for (const SocketPair& pair : pairs) pacer.add_connection(pair.server.get(), now);
  EXPECT_FALSE(pacer.is_saturated(now));

  char byte = 0;
  for (const SocketPair& pair : pairs) ASSERT_EQ(write(pair.client.get(), &byte, 1), 1);
  EXPECT_TRUE(pacer.is_saturated(now));
  ASSERT_EQ(read(pairs[0].server.get(), &byte, 1), 1);
  EXPECT_FALSE(pacer.is_saturated(now));

  ASSERT_EQ(write(pairs[0].client.get(), &byte, 1), 1);
  EXPECT_TRUE(pacer.is_saturated(now));
  EXPECT_FALSE(pacer.is_saturated(now + std::chrono::seconds(1)));
}

TEST(AcceptPacerTest, ConnectionIsAbandonedOnceItsPeerHasClosedIt) {
  SocketPair pair;
  ASSERT_EQ(write(pair.client.get(), "x", 1), 1);
  EXPECT_FALSE(is_abandoned_connection(pair.server.get()));
  pair.client.reset();
  EXPECT_TRUE(is_abandoned_connection(pair.server.get()));
}

}  // namespace
}  // namespace heddle
