#include <gtest/gtest.h>
#include <netinet/in.h>
#include <openssl/ec.h>
#include <openssl/pem.h>
#include <sys/resource.h>

#include <regex>

#include "base/file.h"
#include "base/log_handler.h"
#include "base/system_event_loop.h"
#include "cluster/node/certificate_authority.h"
#include "mock_name_server.h"
#include "rpc/grpc_server.h"
#include "rpc/grpc_transport.h"
#include "rpc/in_process_transport.h"

namespace heddle {
namespace {

constexpr char kServerName[] = "storage-0";
constexpr char kEchoPath[] = "/test/Echo";

// Replaces the ECDSA signature (r, s) of a P-256 certificate by (r, n - s), which is valid too.
std::string negate_signature(const std::string& pem_text) {
  BIO* buffer = BIO_new(BIO_s_mem());
  BIO_puts(buffer, pem_text.c_str());
  X509* certificate = PEM_read_bio_X509(buffer, nullptr, nullptr, nullptr);
  const ASN1_BIT_STRING* bits = nullptr;
  X509_get0_signature(&bits, nullptr, certificate);
  const unsigned char* position = bits->data;
  ECDSA_SIG* signature = d2i_ECDSA_SIG(nullptr, &position, bits->length);
  EC_GROUP* group = EC_GROUP_new_by_curve_name(NID_X9_62_prime256v1);
  BIGNUM* negated = BN_new();
  BN_sub(negated, EC_GROUP_get0_order(group), ECDSA_SIG_get0_s(signature));
  ECDSA_SIG_set0(signature, BN_dup(ECDSA_SIG_get0_r(signature)), negated);
  unsigned char* bytes = nullptr;
  const int size = i2d_ECDSA_SIG(signature, &bytes);
  ASN1_STRING_set0(const_cast<ASN1_BIT_STRING*>(bits), bytes, size);
  PEM_write_bio_X509(buffer, certificate);
  char* text = nullptr;
  const size_t text_size = BIO_get_mem_data(buffer, &text);
  std::string result(text, text_size);
  EC_GROUP_free(group);
  ECDSA_SIG_free(signature);
  X509_free(certificate);
  BIO_free(buffer);
  return result;
}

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

  // Allows 50 s for `sender` to reconnect.
  bool wait_for_response(GrpcTransport& sender) {
    for (int attempt = 0; attempt < 1'000; ++attempt) {
      if (send_call(sender, kEchoPath, "hello", 1'000).is_ok()) return true;
      usleep(50'000);
    }
    return false;
  }

  void revoke_identity(const std::string& name) {
    const CertificateAuthority authority(directory_.get_path() / "cluster");
    authority.revoke_certificates({authority.get_certificate_path(name)});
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

TEST_F(TransportTest, PendingBytesDisplaceOnlyLargeMessages) {
  const std::string large_message(700'000, 'x');
  server_.emplace(loop_, handlers_, address_, issue_identity(kServerName, "storage"),
                  /*max_pending_bytes=*/1 << 20);
  std::vector<Callback<std::string>> pending;
  handlers_.register_handler("/test/Hang", kWorkerRole,
                             [&](auto, const auto& respond) { pending.push_back(respond); });
  GrpcTransport worker = connect_worker();
  std::vector<Result<std::string>> responses;
  for (const std::string& request : {large_message, std::string(), std::string()}) {
    worker.send_request(kServerName, "/test/Hang", request, 120'000,
                        [&](auto response) { responses.push_back(std::move(response)); });
  }
  loop_.run_until([&] { return pending.size() == 3; });
  EXPECT_FALSE(send_call(worker, kEchoPath, large_message).is_ok());
  EXPECT_TRUE(send_call(worker).is_ok());

  pending[0](large_message);
  pending[1](large_message + large_message);
  pending[2](std::string("small"));
  loop_.run_until([&] { return responses.size() == 3; });
  EXPECT_EQ(std::ranges::count_if(responses, &Result<std::string>::is_ok), 2);
}

TEST_F(TransportTest, ReconnectsAfterAServerRestart) {
  GrpcTransport worker = connect_worker();
  ASSERT_TRUE(send_call(worker).is_ok());
  server_.reset();
  EXPECT_EQ(send_call(worker).get_error().get_code(), ErrorCode::kUnavailable);
  start_server();
  EXPECT_TRUE(wait_for_response(worker));
}

TEST_F(TransportTest, ReconnectsAfterManyFailedNameLookups) {
  // gRPC's own backoff would need over five minutes for these lookups.
  const MockNameServer name_server(/*failure_count=*/12);
  GrpcTransport worker(
      loop_,
      {{kServerName, "dns://" + name_server.get_address() + "/" + MockNameServer::kHostName + ":" +
                         std::to_string(server_->get_port())}},
      issue_identity("worker-0", "worker"));
  EXPECT_FALSE(send_call(worker).is_ok());
  EXPECT_TRUE(wait_for_response(worker));
}

TEST_F(TransportTest, RefusesARevokedCallerInEveryEncoding) {
  TlsIdentity identity = issue_identity("worker-1", "worker");
  const std::vector<std::string> certificates = {identity.certificate,
                                                 negate_signature(identity.certificate)};
  ASSERT_NE(certificates[0], certificates[1]);
  revoke_identity("worker-1");
  const auto path = directory_.get_path() / "cluster/revoked.pem";
  const std::string text = read_file(path);
  for (const char* line_end : {"\n", "\r\n"}) {
    write_file_atomically(path, std::regex_replace(text, std::regex("\n"), line_end));
    start_server();
    for (const std::string& certificate : certificates) {
      identity.certificate = certificate;
      auto response = send_call(connect_as(identity));
      ASSERT_FALSE(response.is_ok());
      EXPECT_NE(std::string(response.get_error().what()).find("is revoked"), std::string::npos);
    }
    EXPECT_TRUE(send_call(connect_worker()).is_ok());
  }
}

TEST_F(TransportTest, SendsNoRequestToARevokedServer) {
  TlsIdentity identity = issue_identity(kServerName, "storage");
  identity.certificate = negate_signature(identity.certificate);
  revoke_identity(kServerName);
  server_.emplace(loop_, handlers_, address_, identity);
  handlers_.register_handler("/test/Secret", kWorkerRole, [](auto request, const auto& respond) {
    ADD_FAILURE() << "the server has received " << request;
    respond(request);
  });
  auto response = send_call(connect_worker(), "/test/Secret");
  ASSERT_FALSE(response.is_ok());
  EXPECT_NE(std::string(response.get_error().what()).find("of storage-0 is revoked"),
            std::string::npos);
}

TEST_F(TransportTest, ADamagedRevocationListIsAnError) {
  const std::string first = issue_identity("worker-0", "worker").certificate;
  const std::string second = issue_identity("worker-1", "worker").certificate;
  EXPECT_EQ(RevocationList(first + "\n# Comment\n" + second + " \n").get_serial_numbers()->size(),
            2);
  for (const std::string& text :
       {first + second.substr(0, 200), first.substr(1) + second,
        first.substr(0, first.size() - 1) + second,
        std::regex_replace(first, std::regex("\n"), "\r"), std::string(100, '\0')}) {
    EXPECT_THROW(RevocationList{text}, Error) << text;
  }
}

TEST_F(TransportTest, AcceptsConnectionsAgainAfterALackOfDescriptors) {
  const FileDescriptor connection(socket(AF_INET, SOCK_STREAM, 0));
  const sockaddr_in address{AF_INET, htons(server_->get_port()), {htonl(0x7f00004d)}};
  std::atomic<bool> has_failed = false;
  set_log_handler([&](std::string_view, LogFields fields) {
    for (const LogField& field : fields) {
      if (field.value.find("Too many open files") != std::string::npos) has_failed = true;
    }
  });
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit low_limit{3, limit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &low_limit);
  EXPECT_EQ(connect(connection.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
            0);
  for (int attempt = 0; attempt < 5'000 && !has_failed; ++attempt) usleep(10'000);
  setrlimit(RLIMIT_NOFILE, &limit);
  EXPECT_TRUE(has_failed);
  GrpcTransport worker = connect_worker();
  EXPECT_TRUE(wait_for_response(worker));
  server_.reset();
  set_log_handler(nullptr);
}

}  // namespace
}  // namespace heddle
