#include "rpc/local_transport.h"

#include <gtest/gtest.h>

#include "support/simulated_network.h"

namespace heddle {
namespace {

class LocalTransportTest : public testing::Test {
 protected:
  LocalTransportTest() {
    server_->register_handler("/Echo", 0,
                              [](auto request, const auto& respond) { respond(request); });
  }

  Result<std::string> call_server() {
    return simulation_.await_result<std::string>([&](auto on_response) {
      transport_.send_request("server", "/Echo", "text", 100, on_response);
    });
  }

  Simulation simulation_{1};
  std::optional<SimulatedNode> server_{std::in_place, simulation_, "server"};
  SimulatedNode client_{simulation_, "client"};
  LocalTransport transport_{client_, client_};
};

TEST_F(LocalTransportTest, WaitsForPausedServer) {
  server_->set_paused(true);
  client_.post_task(600'000, [&] { server_->set_paused(false); });
  EXPECT_EQ(call_server().get_value(), "text");
}

TEST_F(LocalTransportTest, FailsIfServerStaysPaused) {
  server_->set_paused(true);
  EXPECT_FALSE(call_server().is_ok());
}

TEST_F(LocalTransportTest, FailsAtOnceIfServerIsDead) {
  server_.reset();
  EXPECT_FALSE(call_server().is_ok());
  EXPECT_LT(simulation_.get_time_ms(), 100);
}

}  // namespace
}  // namespace heddle
