#include "rpc/grpc_server.h"

#include <fmt/core.h>
#include <grpc/grpc_security_constants.h>
#include <grpcpp/generic/async_generic_service.h>
#include <grpcpp/security/server_credentials.h>
#include <grpcpp/server.h>
#include <grpcpp/server_builder.h>

#include <atomic>
#include <charconv>
#include <mutex>
#include <thread>
#include <unordered_map>

#include "base/metrics.h"
#include "base/task_scope.h"
#include "rpc/grpc_support.h"
#include "rpc/socket_listener.h"

namespace heddle {
namespace {

// gRPC limits trailers to 8 KiB, and percent-encodes the message in them.
constexpr size_t kMaxErrorMessageBytes = 2'000;
// Until its handshake ends, a peer without a certificate holds a descriptor. Callers wait 8 s.
constexpr int kHandshakeTimeoutMs = 20'000;

struct PendingLoad {
  std::atomic<size_t> call_count = 0;
  std::atomic<size_t> request_bytes = 0;
  std::atomic<size_t> response_bytes = 0;
};

// What a certificate says.
struct Peer {
  uint32_t role = kClientRole;
  std::string serial_number;
  Caller caller;
};

struct IncomingCall {
  explicit IncomingCall(PendingLoad& load) : load(load) { ++load.call_count; }
  ~IncomingCall() {
    --load.call_count;
    load.request_bytes -= request_bytes;
    load.response_bytes -= response_bytes;
  }

  void set_request_bytes(size_t byte_count) {
    load.request_bytes += byte_count - std::exchange(request_bytes, byte_count);
  }

  PendingLoad& load;
  grpc::GenericServerContext context;
  grpc::GenericServerAsyncReaderWriter stream{&context};
  std::shared_ptr<const Peer> peer;
  grpc::ByteBuffer request;
  size_t request_bytes = 0;
  size_t response_bytes = 0;
  int64_t start_time_ms = 0;
};

std::shared_ptr<grpc::ServerCredentials> make_server_credentials(
    const std::optional<TlsIdentity>& identity) {
  if (!identity) return grpc::InsecureServerCredentials();
  grpc::SslServerCredentialsOptions options(
      GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY);
  options.pem_root_certs = identity->authority_certificate;
  options.pem_key_cert_pairs = {{identity->private_key, identity->certificate}};
  return grpc::SslServerCredentials(options);
}

// Returns 0 if the certificate names no role.
uint32_t get_certificate_role(const grpc::ServerContext& context) {
  const auto names = context.auth_context()->FindPropertyValues(GRPC_X509_CN_PROPERTY_NAME);
  if (names.size() != 1) return 0;
  for (const Role role : {kClientRole, kWorkerRole, kCoordinatorRole, kStorageRole, kEtcdRole}) {
    if (get_role_name(role) == std::string_view(names[0].data(), names[0].size())) return role;
  }
  return 0;
}

std::string get_protocol_version(const grpc::ServerContext& context) {
  const auto header = context.client_metadata().find(kProtocolVersionHeader);
  if (header == context.client_metadata().end()) return "none";
  return {header->second.data(), header->second.size()};
}

size_t get_declared_request_bytes(const grpc::ServerContext& context) {
  const auto header = context.client_metadata().find(kRequestBytesHeader);
  size_t byte_count = 0;
  if (header != context.client_metadata().end()) {
    std::from_chars(header->second.begin(), header->second.end(), byte_count);
  }
  return std::min<size_t>(byte_count, kMaxMessageBytes);
}

Error make_pending_limit_error(std::string_view subject) {
  return {ErrorCode::kUnavailable,
          fmt::format("the node has too many pending {}; retry later", subject)};
}

grpc::Status make_status(const Error& error) {
  const std::string message = std::string(error.what()).substr(0, kMaxErrorMessageBytes);
  for (const auto& [error_code, status_code] : kStatusCodes) {
    if (error.get_code() == error_code) return {status_code, message};
  }
  return {grpc::UNAVAILABLE, message};
}

}  // namespace

struct GrpcServer::State : std::enable_shared_from_this<State> {
  using Call = std::shared_ptr<IncomingCall>;

  // Answers one call at most once, and cancels it if the handler drops its callback. Lives on the
  // loop.
  struct Responder {
    Responder(std::weak_ptr<State> state, uint64_t call_id)
        : state(std::move(state)), call_id(call_id) {}
    ~Responder() {
      if (const auto self = state.lock()) self->take_call(call_id);
    }
    void send_response(Result<std::string> response) const {
      if (const auto self = state.lock()) self->send_response(call_id, std::move(response));
    }

    std::weak_ptr<State> state;
    uint64_t call_id;
  };

  State(EventLoop& loop, const HandlerTable& handlers) : loop(loop), handlers(handlers) {}

  // Returns the tag of an operation after whose success `next_step` runs on the polling thread.
  void* make_step_tag(void (State::*next_step)(const Call&), const Call& call) {
    return make_completion_tag([this, next_step, call](bool is_ok) {
      const std::lock_guard lock(mutex);
      if (is_ok && !is_stopping) (this->*next_step)(call);
    });
  }

  void accept_call() {
    const auto call = std::make_shared<IncomingCall>(load);
    service.RequestCall(&call->context, &call->stream, queue.get(), queue.get(),
                        make_step_tag(&State::read_request, call));
  }

  // Returns null if the caller's certificate is revoked or unreadable. A refusal in the handshake
  // could not tell the caller its cause, and would not end an older connection.
  std::shared_ptr<const Peer> identify_peer(const grpc::ServerContext& context) {
    if (!uses_tls) return std::make_shared<Peer>();
    const auto values =
        context.auth_context()->FindPropertyValues(GRPC_X509_PEM_CERT_PROPERTY_NAME);
    if (values.empty()) return nullptr;
    const std::string certificate(values[0].data(), values[0].size());
    std::shared_ptr<const Peer>& peer = peers_by_certificate[certificate];
    if (!peer) {
      auto parsed = capture_result<Peer>([&] {
        const uint32_t role = get_certificate_role(context);
        return Peer{
            role, read_serial_number(certificate),
            role == kClientRole ? read_caller(certificate) : Caller{.is_administrator = false}};
      });
      if (!parsed.is_ok()) return nullptr;
      peer = std::make_shared<Peer>(std::move(parsed.get_value()));
    }
    return revoked_certificates.get_serial_numbers()->contains(peer->serial_number) ? nullptr
                                                                                    : peer;
  }

  void read_request(const Call& call) {
    accept_call();
    call->start_time_ms = loop.get_monotonic_time_ms();
    const std::string version = get_protocol_version(call->context);
    if (version != kRpcProtocolVersion) {
      return send_error(call, Error(ErrorCode::kPermissionDenied,
                                    fmt::format("the caller uses protocol version {} and the node "
                                                "version {}; install the same Heddle on both",
                                                version, kRpcProtocolVersion)));
    }
    call->peer = identify_peer(call->context);
    if (!call->peer) {
      return send_error(call, Error(ErrorCode::kPermissionDenied,
                                    "the caller's certificate is revoked; use the current bundle"));
    }
    const size_t request_bytes = get_declared_request_bytes(call->context);
    if (load.call_count > kMaxPendingCallCount ||
        (request_bytes > kMaxSmallMessageBytes &&
         load.request_bytes + request_bytes > max_pending_bytes)) {
      return send_error(call, make_pending_limit_error("calls"));
    }
    call->set_request_bytes(request_bytes);
    call->stream.Read(&call->request, make_step_tag(&State::post_request, call));
  }

  void post_request(const Call& call) {
    std::string request = drain_byte_buffer(call->request);
    if (request.size() > std::max(call->request_bytes, kMaxSmallMessageBytes)) {
      return send_error(
          call, Error(ErrorCode::kInvalidInput,
                      fmt::format("the request exceeds its header {}", kRequestBytesHeader)));
    }
    call->set_request_bytes(request.size());
    unanswered_calls.emplace(++last_call_id, call);
    auto responder = std::make_shared<Responder>(weak_from_this(), last_call_id);
    loop.post_task(0, [state = weak_from_this(), path = call->context.method(), peer = call->peer,
                       request = std::move(request), responder = std::move(responder)]() mutable {
      if (const auto self = state.lock()) {
        self->handlers.dispatch_request(path, peer->role, std::move(request),
                                        std::bind_front(&Responder::send_response, responder),
                                        peer->caller);
      }
    });
  }

  // Returns null if the call has been answered.
  Call take_call(uint64_t call_id) {
    const std::lock_guard lock(mutex);
    const auto entry = unanswered_calls.extract(call_id);
    return entry ? entry.mapped() : nullptr;
  }

  void send_response(uint64_t call_id, Result<std::string> response) {
    const Call call = take_call(call_id);
    if (!call) return;
    const int64_t elapsed_ms = loop.get_monotonic_time_ms() - call->start_time_ms;
    latency.observe_seconds(static_cast<double>(elapsed_ms) / 1000);
    if (!response.is_ok()) return send_error(call, response.get_error());
    if (response.get_value().size() > kMaxMessageBytes) {
      return send_error(call, Error(ErrorCode::kInternal,
                                    fmt::format("the response of {} exceeds the limit of {} bytes",
                                                call->context.method(), kMaxMessageBytes)));
    }
    const size_t response_bytes = response.get_value().size();
    if (response_bytes > kMaxSmallMessageBytes &&
        load.response_bytes + response_bytes > max_pending_bytes) {
      return send_error(call, make_pending_limit_error("responses"));
    }
    load.response_bytes += call->response_bytes = response_bytes;
    call->stream.WriteAndFinish(make_byte_buffer(response.get_value()), {}, grpc::Status::OK,
                                make_completion_tag([call](bool) {}));
  }

  void send_error(const Call& call, const Error& error) const {
    error_count.add_value();
    call->stream.Finish(make_status(error), make_completion_tag([call](bool) {}));
  }

  EventLoop& loop;
  const HandlerTable& handlers;
  bool uses_tls = false;
  size_t max_pending_bytes = 0;
  RevocationList revoked_certificates;
  std::unordered_map<std::string, std::shared_ptr<const Peer>> peers_by_certificate;
  PendingLoad load;
  grpc::AsyncGenericService service;
  std::unique_ptr<grpc::ServerCompletionQueue> queue;
  std::unique_ptr<grpc::Server> server;
  std::unique_ptr<grpc::experimental::ExternalConnectionAcceptor> acceptor;
  std::optional<SocketListener> listener;
  std::thread polling_thread;

  std::mutex mutex;
  bool is_stopping = false;  // No operation may start on a queue that is shut down.
  // Handlers hold only IDs, because Server::Shutdown waits until every call is destroyed.
  std::map<uint64_t, Call> unanswered_calls;
  uint64_t last_call_id = 0;

  LatencyHistogram latency{"heddle_rpc_duration_seconds",
                           "Time to answer a call, long polls included."};
  Counter error_count{"heddle_rpc_errors_total", "Calls answered with an error."};
};

GrpcServer::GrpcServer(EventLoop& loop, const HandlerTable& handlers,
                       const std::string& listen_address,
                       const std::optional<TlsIdentity>& identity, size_t max_pending_bytes)
    : state_(std::make_shared<State>(loop, handlers)) {
  configure_grpc();
  state_->uses_tls = identity.has_value();
  state_->max_pending_bytes = max_pending_bytes;
  if (identity) state_->revoked_certificates = identity->revoked_certificates;
  state_->listener.emplace(listen_address);
  grpc::ServerBuilder builder;
  state_->acceptor = builder.experimental().AddExternalConnectionAcceptor(
      grpc::ServerBuilder::experimental_type::ExternalConnectionType::FROM_FD,
      make_server_credentials(identity));
  builder.RegisterAsyncGenericService(&state_->service);
  builder.SetMaxReceiveMessageSize(kMaxMessageBytes);
  builder.SetCompressionAlgorithmSupportStatus(GRPC_COMPRESS_DEFLATE, false);
  builder.SetCompressionAlgorithmSupportStatus(GRPC_COMPRESS_GZIP, false);
  if (identity)
    builder.AddChannelArgument(GRPC_ARG_SERVER_HANDSHAKE_TIMEOUT_MS, kHandshakeTimeoutMs);
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_TIME_MS,
                             listen_address.starts_with("unix:") ? INT32_MAX : 60'000);
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_PERMIT_WITHOUT_CALLS, 1);
  builder.AddChannelArgument(GRPC_ARG_HTTP2_MAX_PING_STRIKES, 0);
  state_->queue = builder.AddCompletionQueue();
  state_->server = builder.BuildAndStart();
  if (!state_->server) {
    throw Error(ErrorCode::kInvalidInput,
                "cannot serve " + listen_address + "; check the node's certificate and key");
  }
  state_->accept_call();
  state_->polling_thread = std::thread(poll_completions, std::ref(*state_->queue));
  state_->listener->start_accepting(
      [state = state_.get()](int listener_descriptor, int descriptor) {
        grpc::experimental::ExternalConnectionAcceptor::NewConnectionParameters parameters;
        parameters.listener_fd = listener_descriptor;
        parameters.fd = descriptor;
        state->acceptor->HandleNewConnection(&parameters);
      });
}

GrpcServer::~GrpcServer() {
  state_->listener.reset();
  {
    const std::lock_guard lock(state_->mutex);
    state_->is_stopping = true;
    state_->unanswered_calls.clear();
  }
  state_->server->Shutdown(gpr_time_0(GPR_CLOCK_MONOTONIC));
  state_->queue->Shutdown();
  state_->polling_thread.join();
}

int GrpcServer::get_port() const { return state_->listener->get_port(); }

}  // namespace heddle
