#include "frontend/web/dashboard_server.h"

#include <openssl/rand.h>

#include "base/http/bind_server.h"
#include "dashboard_script.h"
#include "frontend/report/cluster_json.h"
#include "frontend/report/description.h"
#include "frontend/report/html_report.h"
#include "frontend/report/json_report.h"
#include "frontend/report/run_view_json.h"

namespace heddle {
namespace {

using httplib::Request;
using httplib::Response;

constexpr size_t kTokenBytes = 16;
constexpr char kPlainTextType[] = "text/plain; charset=utf-8";
// With the charset parameter, cpp-httplib skips its slow maximum-quality Brotli compression.
constexpr char kJsonType[] = "application/json; charset=utf-8";

std::string generate_token() {
  std::string bytes(kTokenBytes, '\0');
  if (RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), kTokenBytes) != 1) {
    throw Error(ErrorCode::kUnavailable, "cannot generate the dashboard token: RAND_bytes failed");
  }
  return encode_hex(bytes);
}

bool has_token(const Request& request, const std::string& expected_token) {
  const std::string token = request.get_param_value("token");
  return token.size() == expected_token.size() &&
         CRYPTO_memcmp(token.data(), expected_token.data(), token.size()) == 0;
}

// The handshake has verified the certificate. Its common name is its holder's role.
bool has_client_certificate(const Request& request, const DashboardTls& tls) {
  const X509* certificate = SSL_get0_peer_certificate(request.ssl);
  std::array<char, 64> common_name{};
  return certificate != nullptr && !tls.revoked_certificates.is_revoked(certificate) &&
         X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), NID_commonName,
                                   common_name.data(), common_name.size()) > 0 &&
         std::string_view(common_name.data()) == "client";
}

std::unique_ptr<httplib::Server> create_server(const DashboardOptions& options) {
  if (const auto& tls = options.tls) {
    auto server = std::make_unique<httplib::SSLServer>(
        tls->certificate_path.c_str(), tls->key_path.c_str(), tls->client_authority_path.c_str());
    // Loading compares the key with the certificate only if both have the same algorithm.
    if (server->is_valid() && SSL_CTX_check_private_key(server->ssl_context()) == 1) return server;
    throw Error(ErrorCode::kInvalidInput,
                "cannot load the certificate " + quote_text(tls->certificate_path) +
                    " and the key " + quote_text(tls->key_path) + "; expected matching PEM files");
  }
  const std::string host = parse_listen_address(options.listen_address).host;
  if (host != "127.0.0.1" && host != "[::1]" && host != "localhost") {
    throw Error(ErrorCode::kInvalidInput,
                "listen address " + quote_text(options.listen_address) +
                    " is not 127.0.0.1:PORT; serving other hosts requires --cluster, "
                    "--tls-certificate and --tls-key");
  }
  return std::make_unique<httplib::Server>();
}

int get_http_status(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidInput:
      return 400;
    case ErrorCode::kNotFound:
      return 404;
    case ErrorCode::kUnavailable:
      return 503;
    default:
      return 500;
  }
}

void add_json_route(httplib::Server& server, const char* pattern,
                    std::function<std::string(const Request&)> format_json) {
  server.Get(pattern,
             [format_json = std::move(format_json)](const Request& request, Response& response) {
               try {
                 response.set_content(format_json(request), kJsonType);
               } catch (const Error& error) {
                 response.status = get_http_status(error.get_code());
                 response.set_content(error.what(), kPlainTextType);
               }
             });
}

void add_routes(httplib::Server& server, const DashboardBackend& backend,
                const ReportOptions& report_options) {
  server.Get("/", [page = format_html_page(kDashboardScript)](const Request&, Response& response) {
    response.set_content(page, "text/html; charset=utf-8");
  });
  add_json_route(server, "/api/runs",
                 [=](const Request&) { return format_run_list_json(backend.list_runs()); });
  add_json_route(server, "/api/nodes", [=](const Request&) {
    return format_cluster_status_json(backend.get_cluster_status());
  });
  add_json_route(server, "/api/run", [=](const Request& request) {
    return format_annotated_json_report(backend.get_status(request.get_param_value("run")),
                                        report_options);
  });
  add_json_route(server, "/api/view", [=](const Request& request) {
    return format_run_view_json(backend.get_status(request.get_param_value("run")), report_options);
  });
  add_json_route(server, "/api/totals", [=](const Request& request) {
    return format_run_totals_json(backend.get_status(request.get_param_value("run")));
  });
  add_json_route(server, "/api/version", [=](const Request& request) {
    return format_run_version_json(backend.get_run_record(request.get_param_value("run")));
  });
  add_json_route(server, "/api/trace", [=](const Request& request) {
    const std::string run_id = request.get_param_value("run");
    const std::string program_name = request.get_param_value("program");
    const std::string argument = request.get_param_value("prefix");
    const Prefix prefix =
        argument.starts_with(kPrefixHashMark)
            ? find_hashed_prefix(argument, backend.get_status(run_id).list_bug_groups(program_name))
            : parse_prefix(argument);
    return backend.get_trace_json(run_id, program_name, prefix);
  });
}

}  // namespace

DashboardServer::DashboardServer(const DashboardBackend& backend, const DashboardOptions& options)
    : server_(create_server(options)) {
  const bool uses_tls = options.tls.has_value();
  const std::string token = generate_token();
  server_->set_pre_routing_handler([=](const Request& request, Response& response) {
    if (uses_tls ? has_client_certificate(request, *options.tls) : has_token(request, token)) {
      return httplib::Server::HandlerResponse::Unhandled;
    }
    response.status = 403;
    response.set_content(uses_tls
                             ? "The certificate is revoked, or does not have the client role.\n"
                             : "Invalid token. Open the URL that heddle dashboard printed.\n",
                         kPlainTextType);
    return httplib::Server::HandlerResponse::Handled;
  });
  server_->set_default_headers({{"Cache-Control", "no-store"},
                                {"Referrer-Policy", "no-referrer"},
                                {"X-Content-Type-Options", "nosniff"},
                                {"X-Frame-Options", "DENY"}});
  add_routes(*server_, backend, options.report_options);
  const std::string address = bind_http_server(*server_, options.listen_address);
  url_ = uses_tls ? "https://" + address + "/" : "http://" + address + "/?token=" + token;
}

DashboardServer::~DashboardServer() = default;

void DashboardServer::serve_requests() { server_->listen_after_bind(); }

}  // namespace heddle
