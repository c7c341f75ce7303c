#include "rpc/grpc_client.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <grpcpp/create_channel.h>
#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/security/credentials.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <set>
#include <thread>

#include "base/address.h"
#include "rpc/grpc_support.h"

namespace heddle {
namespace {

constexpr int64_t kChannelReplacementIntervalMs = 1'000;

grpc::ChannelArguments make_channel_arguments(const std::string& node_name,
                                              const std::string& address,
                                              bool keeps_idle_connection_alive,
                                              int max_reconnect_backoff_ms) {
  grpc::ChannelArguments arguments;
  // The certificate must name the node, whatever address or proxy leads to it.
  arguments.SetSslTargetNameOverride(node_name);
  arguments.SetMaxReceiveMessageSize(kMaxMessageBytes);
  // The kernel reports the death of a Unix socket's peer, so a silent one is only paused.
  const bool is_local = address.starts_with("unix:");
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, is_local ? INT32_MAX : 5'000);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, 10'000);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_PERMIT_WITHOUT_CALLS, keeps_idle_connection_alive);
  arguments.SetInt(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, max_reconnect_backoff_ms);
  // Despite its name, this is the timeout of one connection attempt, handshake included.
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, is_local ? 3'600'000 : 8'000);
  arguments.SetInt(GRPC_ARG_DNS_MIN_TIME_BETWEEN_RESOLUTIONS_MS, 1'000);
  arguments.SetInt(GRPC_ARG_SERVICE_CONFIG_DISABLE_RESOLUTION, 1);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  return arguments;
}

// Runs once per connection, after the check of the authority's signature and before any request.
class NodeCertificateVerifier final : public grpc::experimental::ExternalCertificateVerifier {
 public:
  explicit NodeCertificateVerifier(RevocationList revoked_certificates)
      : revoked_certificates_(std::move(revoked_certificates)) {}

  bool Verify(grpc::experimental::TlsCustomVerificationCheckRequest* request,
              std::function<void(grpc::Status)> /*callback*/, grpc::Status* status) override {
    const std::string node_name(request->target_name().data(), request->target_name().size());
    const grpc::string_ref certificate = request->peer_cert();
    if (std::ranges::count(request->dns_names(), request->target_name()) == 0) {
      *status = {grpc::UNAUTHENTICATED, "the server's certificate does not name " + node_name};
    } else if (revoked_certificates_.is_revoked({certificate.data(), certificate.size()})) {
      *status = {grpc::UNAUTHENTICATED, "the certificate of " + node_name +
                                            " is revoked; restart it with the current bundle"};
    }
    return true;
  }

  void Cancel(grpc::experimental::TlsCustomVerificationCheckRequest* /*request*/) override {}

 private:
  RevocationList revoked_certificates_;
};

std::shared_ptr<grpc::ChannelCredentials> make_channel_credentials(
    const std::optional<TlsIdentity>& identity) {
  if (!identity) return grpc::InsecureChannelCredentials();
  grpc::experimental::TlsChannelCredentialsOptions options;
  std::vector<grpc::experimental::IdentityKeyCertPair> key_pairs;
  if (!identity->private_key.empty()) {
    key_pairs.push_back({identity->private_key, identity->certificate});
    options.watch_identity_key_cert_pairs();
  }
  options.set_certificate_provider(
      std::make_shared<grpc::experimental::StaticDataCertificateProvider>(
          identity->authority_certificate, key_pairs));
  options.watch_root_certs();
  options.set_certificate_verifier(
      grpc::experimental::ExternalCertificateVerifier::Create<NodeCertificateVerifier>(
          identity->revoked_certificates));
  options.set_check_call_host(false);
  return grpc::experimental::TlsCredentials(options);
}

bool needs_name_resolution(const std::string& address) {
  if (address.starts_with("unix:") || address.starts_with('[')) return false;
  const std::optional<NetworkAddress> parsed = parse_network_address(address);
  in_addr number{};
  return !parsed || inet_pton(AF_INET, parsed->host.c_str(), &number) != 1;
}

// After a failed lookup, the resolver of a channel waits for up to 120 s, which no argument
// changes. So while a channel fails, new ones try to connect beside it, and the first that does
// replaces it. Calls keep failing at once meanwhile.
struct NodeChannel {
  std::shared_ptr<grpc::Channel> current;
  std::shared_ptr<grpc::Channel> replacement;
  int64_t next_replacement_time_ms = 0;
};

struct UnaryCall {
  grpc::ClientContext context;
  std::unique_ptr<grpc::GenericClientAsyncResponseReader> reader;
  grpc::ByteBuffer response;
  grpc::Status status;
};

}  // namespace

struct GrpcClient::State : std::enable_shared_from_this<State> {
  explicit State(EventLoop& loop) : loop(loop) {}

  std::shared_ptr<grpc::Channel> create_channel(const std::string& node_name) const {
    const std::string& address = addresses.at(node_name);
    const auto delay = max_reconnect_delays_ms.find(node_name);
    return grpc::CreateCustomChannel(
        address, credentials,
        make_channel_arguments(
            node_name, address, keeps_idle_connections_alive,
            delay == max_reconnect_delays_ms.end() ? max_reconnect_backoff_ms : delay->second));
  }

  const std::shared_ptr<grpc::Channel>& get_channel(const std::string& node_name) {
    NodeChannel& channel = channels[node_name];
    if (!channel.current) channel.current = create_channel(node_name);
    if (needs_name_resolution(addresses.at(node_name))) replace_failing_channel(node_name, channel);
    return channel.current;
  }

  void replace_failing_channel(const std::string& node_name, NodeChannel& channel) const {
    const grpc_connectivity_state state = channel.current->GetState(/*try_to_connect=*/false);
    if (state == GRPC_CHANNEL_READY) channel.replacement.reset();
    if (state != GRPC_CHANNEL_TRANSIENT_FAILURE) return;
    if (channel.replacement) {
      const grpc_connectivity_state replacement_state =
          channel.replacement->GetState(/*try_to_connect=*/true);
      if (replacement_state == GRPC_CHANNEL_READY) channel.current = std::move(channel.replacement);
      if (replacement_state != GRPC_CHANNEL_TRANSIENT_FAILURE) return;
    }
    if (loop.get_monotonic_time_ms() < channel.next_replacement_time_ms) return;
    channel.next_replacement_time_ms = loop.get_monotonic_time_ms() + kChannelReplacementIntervalMs;
    channel.replacement = create_channel(node_name);
    channel.replacement->GetState(/*try_to_connect=*/true);
  }

  void begin_call(grpc::ClientContext& context) {
    for (const auto& [name, value] : headers) context.AddMetadata(name, value);
    const std::lock_guard lock(mutex);
    active_calls.insert(&context);
  }

  void end_call(grpc::ClientContext& context) {
    const std::lock_guard lock(mutex);
    active_calls.erase(&context);
    call_ended.notify_one();
  }

  // Runs `task` on the loop, unless the client has been destroyed by then.
  void post_callback(EventLoop::Task task) {
    loop.post_task(0, [state = weak_from_this(), task = std::move(task)] {
      if (!state.expired()) task();
    });
  }

  void post_result(Callback<std::string> on_response, Result<std::string> result) {
    post_callback([on_response = std::move(on_response), result = std::move(result)]() mutable {
      on_response(std::move(result));
    });
  }

  static Result<std::string> take_result(const std::string& peer, UnaryCall& call) {
    if (call.status.ok()) return drain_byte_buffer(call.response);
    for (const auto& [error_code, status_code] : kStatusCodes) {
      if (call.status.error_code() == status_code) {
        return Error(error_code, call.status.error_message());
      }
    }
    return Error(ErrorCode::kUnavailable, peer + ": " + call.status.error_message());
  }

  EventLoop& loop;
  NodeAddresses addresses;
  std::set<std::string> added_node_names;  // Their addresses are from add_node_address.
  Headers headers;
  bool keeps_idle_connections_alive = false;  // etcd closes a connection that pings while idle.
  int max_reconnect_backoff_ms = 1'000;
  std::map<std::string, int> max_reconnect_delays_ms;  // For the nodes that differ from that.
  std::shared_ptr<grpc::ChannelCredentials> credentials;
  grpc::CompletionQueue queue;
  std::map<std::string, NodeChannel> channels;
  std::thread polling_thread;

  std::mutex mutex;
  std::condition_variable call_ended;
  std::set<grpc::ClientContext*> active_calls;
};

GrpcClient::GrpcClient(EventLoop& loop, NodeAddresses addresses,
                       const std::optional<TlsIdentity>& identity, Headers headers)
    : state_(std::make_shared<State>(loop)) {
  configure_grpc();
  state_->addresses = std::move(addresses);
  state_->headers = std::move(headers);
  state_->credentials = make_channel_credentials(identity);
  state_->polling_thread = std::thread(poll_completions, std::ref(state_->queue));
}

GrpcClient::~GrpcClient() {
  {
    std::unique_lock lock(state_->mutex);
    for (grpc::ClientContext* context : state_->active_calls) context->TryCancel();
    state_->call_ended.wait(lock, [&] { return state_->active_calls.empty(); });
  }
  state_->queue.Shutdown();
  state_->polling_thread.join();
}

void GrpcClient::connect_to_nodes() {
  state_->keeps_idle_connections_alive = true;
  for (const auto& [node_name, address] : state_->addresses) {
    state_->get_channel(node_name)->GetState(/*try_to_connect=*/true);
  }
}

void GrpcClient::reconnect_early() { state_->max_reconnect_backoff_ms = 200; }

void GrpcClient::set_max_reconnect_delay(const std::string& node_name, int delay_ms) {
  state_->max_reconnect_delays_ms[node_name] = delay_ms;
}

void GrpcClient::add_node_address(const std::string& node_name, const std::string& address) {
  const auto [entry, is_new] = state_->addresses.emplace(node_name, address);
  if (is_new) state_->added_node_names.insert(node_name);
  if (entry->second == address || !state_->added_node_names.contains(node_name)) return;
  entry->second = address;
  state_->channels.erase(node_name);
}

void GrpcClient::send_request(const std::string& node_name, const std::string& path,
                              const std::string& request, int64_t timeout_ms,
                              Callback<std::string> on_response) {
  if (!state_->addresses.contains(node_name)) {
    return state_->post_result(
        std::move(on_response),
        Error(ErrorCode::kUnavailable, "the cluster file has no address for node " + node_name));
  }
  if (request.size() > kMaxMessageBytes) {
    return state_->post_result(std::move(on_response),
                               Error(ErrorCode::kInvalidInput,
                                     fmt::format("the request to {} has {} bytes; the limit is {}",
                                                 path, request.size(), kMaxMessageBytes)));
  }
  const auto call = std::make_shared<UnaryCall>();
  call->context.set_deadline(gpr_time_from_millis(timeout_ms, GPR_TIMESPAN));
  if (request.size() > kMaxSmallMessageBytes) {
    call->context.AddMetadata(kRequestBytesHeader, std::to_string(request.size()));
  }
  state_->begin_call(call->context);
  call->reader =
      grpc::GenericStub(state_->get_channel(node_name))
          .PrepareUnaryCall(&call->context, path, make_byte_buffer(request), &state_->queue);
  call->reader->StartCall();
  void* tag = make_completion_tag([state = state_.get(), call,
                                   peer = node_name + " at " + state_->addresses.at(node_name),
                                   on_response = std::move(on_response)](bool) mutable {
    state->post_result(std::move(on_response), State::take_result(peer, *call));
    state->end_call(call->context);
  });
  call->reader->Finish(&call->response, &call->status, tag);
}

}  // namespace heddle
