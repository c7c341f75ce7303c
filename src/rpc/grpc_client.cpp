#include "rpc/grpc_client.h"

#include <fmt/core.h>
#include <grpcpp/create_channel.h>
#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/security/credentials.h>

#include <condition_variable>
#include <mutex>
#include <set>
#include <thread>

#include "rpc/grpc_support.h"

namespace heddle {
namespace {

grpc::ChannelArguments make_channel_arguments(const std::string& node_name,
                                              const std::string& address,
                                              bool keeps_idle_connection_alive) {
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
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 1'000);
  // Despite its name, this is the timeout of one connection attempt, handshake included.
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, is_local ? 3'600'000 : 8'000);
  arguments.SetInt(GRPC_ARG_DNS_MIN_TIME_BETWEEN_RESOLUTIONS_MS, 1'000);
  arguments.SetInt(GRPC_ARG_SERVICE_CONFIG_DISABLE_RESOLUTION, 1);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  return arguments;
}

std::shared_ptr<grpc::ChannelCredentials> make_channel_credentials(
    const std::optional<TlsIdentity>& identity) {
  if (!identity) return grpc::InsecureChannelCredentials();
  return grpc::SslCredentials(
      {identity->authority_certificate, identity->private_key, identity->certificate});
}

struct UnaryCall {
  grpc::ClientContext context;
  std::unique_ptr<grpc::GenericClientAsyncResponseReader> reader;
  grpc::ByteBuffer response;
  grpc::Status status;
};

}  // namespace

struct GrpcClient::State : std::enable_shared_from_this<State> {
  explicit State(EventLoop& loop) : loop(loop) {}

  const std::shared_ptr<grpc::Channel>& get_channel(const std::string& node_name) {
    std::shared_ptr<grpc::Channel>& channel = channels[node_name];
    if (!channel) {
      channel = grpc::CreateCustomChannel(
          addresses.at(node_name), credentials,
          make_channel_arguments(node_name, addresses.at(node_name), keeps_idle_connections_alive));
    }
    return channel;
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

  Result<std::string> take_result(const std::string& node_name, UnaryCall& call) const {
    if (is_peer_revoked(call.context, revoked_certificates)) {
      return Error(ErrorCode::kUnavailable, "the certificate of " + node_name +
                                                " is revoked; restart it with the current bundle");
    }
    if (call.status.ok()) return drain_byte_buffer(call.response);
    for (const auto& [error_code, status_code] : kStatusCodes) {
      if (call.status.error_code() == status_code) {
        return Error(error_code, call.status.error_message());
      }
    }
    return Error(ErrorCode::kUnavailable,
                 fmt::format("{} at {}: {}", node_name, addresses.at(node_name),
                             call.status.error_message()));
  }

  EventLoop& loop;
  NodeAddresses addresses;
  Headers headers;
  std::string revoked_certificates;
  bool keeps_idle_connections_alive = false;  // etcd closes a connection that pings while idle.
  std::shared_ptr<grpc::ChannelCredentials> credentials;
  grpc::CompletionQueue queue;
  std::map<std::string, std::shared_ptr<grpc::Channel>> channels;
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
  if (identity) state_->revoked_certificates = identity->revoked_certificates;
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
  state_->begin_call(call->context);
  call->reader =
      grpc::GenericStub(state_->get_channel(node_name))
          .PrepareUnaryCall(&call->context, path, make_byte_buffer(request), &state_->queue);
  call->reader->StartCall();
  void* tag = make_completion_tag(
      [state = state_.get(), call, node_name, on_response = std::move(on_response)](bool) mutable {
        state->post_result(std::move(on_response), state->take_result(node_name, *call));
        state->end_call(call->context);
      });
  call->reader->Finish(&call->response, &call->status, tag);
}

}  // namespace heddle
