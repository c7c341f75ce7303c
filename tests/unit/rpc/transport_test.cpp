#include <gtest/gtest.h>

#include "base/file.h"
#include "base/system_event_loop.h"
#include "cluster/node/certificate_authority.h"
#include "rpc/grpc_server.h"
#include "rpc/grpc_transport.h"
#include "rpc/in_process_transport.h"

namespace heddle {
namespace {

constexpr char kServerName[] = "storage-0";
constexpr char kEchoPath[] = "/test/Echo";

class TransportTest : public testing::Test {
 protected:
  TransportTest() {
    handlers_.register_handler(kEchoPath, kWorkerRole,
                               [](auto request, const auto& respond) { respond(request); });
    start_server();
  }

  void start_server() {
    server_.emplace(loop_, handlers_, address_, issue_identity(kServerName, "storage"));
    address_ = "127.0.0.77:" + std::to_string(server_->get_port());
  }

  TlsIdentity issue_identity(const std::string& name, const std::string& role_name,
                             const std::string& authority_name = "cluster") {
    const CertificateAuthority authority(directory_.get_path() / authority_name);
    authority.issue_certificate(name, role_name, {name});
    return authority.load_identity(name);
  }

  GrpcTransport connect_as(const std::optional<TlsIdentity>& identity) {
    return {loop_, {{kServerName, address_}}, identity};
  }
  GrpcTransport connect_worker() { return connect_as(issue_identity("worker-0", "worker")); }

  template <typename Sender>
  Result<std::string> send_call(Sender&& sender, const std::string& path = kEchoPath,
                                const std::string& request = "hello",
                                int64_t timeout_ms = 120'000) {
    std::optional<Result<std::string>> response;
    sender.send_request(kServerName, path, request, timeout_ms,
                        [&](auto result) { response = std::move(result); });
    loop_.run_until([&] { return response.has_value(); });
    return *response;
  }

  TemporaryDirectory directory_;
  SystemEventLoop loop_;
  HandlerTable handlers_;
  // No other test uses this address, so none can take the port while the server restarts.
  std::string address_ = "127.0.0.77:0";
  std::optional<GrpcServer> server_;
};

TEST_F(TransportTest, CarriesEmptyAndLargeMessages) {
  GrpcTransport worker = connect_worker();
  EXPECT_EQ(send_call(worker, kEchoPath, "").get_value(), "");
  const std::string large_message(8 << 20, 'x');
  EXPECT_TRUE(send_call(worker, kEchoPath, large_message).get_value() == large_message);
  EXPECT_EQ(
      send_call(worker, kEchoPath, std::string(kMaxMessageBytes + 1, 'x')).get_error().get_code(),
      ErrorCode::kInvalidInput);
}

TEST_F(TransportTest, CarriesEveryErrorCode) {
  GrpcTransport worker = connect_worker();
  for (const ErrorCode code :
       {ErrorCode::kInvalidInput, ErrorCode::kNotFound, ErrorCode::kUnavailable,
        ErrorCode::kPermissionDenied, ErrorCode::kCorruptData, ErrorCode::kInternal}) {
    handlers_.register_handler("/test/Fail", kWorkerRole,
                               [code](auto, auto) { throw Error(code, "größe"); });
    const Error error = send_call(worker, "/test/Fail").get_error();
    EXPECT_EQ(error.get_code(), code);
    EXPECT_TRUE(std::string(error.what()).ends_with("größe"));
  }
}

TEST_F(TransportTest, RefusesAnotherRole) {
  EXPECT_EQ(send_call(connect_as(issue_identity("client", "client"))).get_error().get_code(),
            ErrorCode::kPermissionDenied);
}

TEST_F(TransportTest, RefusesCallersWithoutAClusterCertificate) {
  const std::string authority = issue_identity("worker-0", "worker").authority_certificate;
  TlsIdentity foreign_identity = issue_identity("worker-0", "worker", "other-cluster");
  foreign_identity.authority_certificate = authority;
  EXPECT_FALSE(send_call(connect_as(std::nullopt)).is_ok());
  EXPECT_FALSE(send_call(connect_as(TlsIdentity{authority})).is_ok());
  EXPECT_FALSE(send_call(connect_as(foreign_identity)).is_ok());
  EXPECT_TRUE(send_call(connect_worker()).is_ok());
}

TEST_F(TransportTest, RefusesAServerWithAnotherNodesCertificate) {
  server_.emplace(loop_, handlers_, address_, issue_identity("worker-1", "worker"));
  EXPECT_EQ(send_call(connect_worker()).get_error().get_code(), ErrorCode::kUnavailable);
}

TEST_F(TransportTest, RefusesAnotherProtocolVersion) {
  GrpcClient client(loop_, {{kServerName, address_}}, issue_identity("worker-0", "worker"),
                    {{kProtocolVersionHeader, "999"}});
  const Error error = send_call(client).get_error();
  EXPECT_EQ(error.get_code(), ErrorCode::kPermissionDenied);
  EXPECT_NE(std::string(error.what()).find("protocol version 999"), std::string::npos);
}

TEST_F(TransportTest, UnansweredCallTimesOut) {
  std::vector<Callback<std::string>> pending;
  const auto store_callback = [&](auto, const auto& respond) { pending.push_back(respond); };
  InProcessTransport local(loop_);
  local.register_handler("/test/Hang", kWorkerRole, store_callback);
  handlers_.register_handler("/test/Hang", kWorkerRole, store_callback);
  EXPECT_EQ(send_call(local, "/test/Hang", "", 50).get_error().get_code(), ErrorCode::kUnavailable);
  EXPECT_EQ(send_call(connect_worker(), "/test/Hang", "", 200).get_error().get_code(),
            ErrorCode::kUnavailable);
  for (const auto& respond : pending) respond(std::string("late"));
  EXPECT_EQ(send_call(connect_worker()).get_value(), "hello");
}

TEST_F(TransportTest, ReconnectsAfterAServerRestart) {
  GrpcTransport worker = connect_worker();
  ASSERT_TRUE(send_call(worker).is_ok());
  server_.reset();
  EXPECT_EQ(send_call(worker).get_error().get_code(), ErrorCode::kUnavailable);
  start_server();
  for (int attempt = 0; attempt < 1'000 && !send_call(worker).is_ok(); ++attempt) usleep(50'000);
  EXPECT_TRUE(send_call(worker).is_ok());
}

}  // namespace
}  // namespace heddle
