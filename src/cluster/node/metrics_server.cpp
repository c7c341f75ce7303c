#include "cluster/node/metrics_server.h"

#include "base/http/bind_server.h"
#include "base/metrics.h"
#include "cluster/node/credentials.h"

namespace heddle {

void start_metrics_server(const ClusterConfig& config, const NodeConfig& node) {
  const CertificateAuthority authority = get_cluster_authority(config);
  const std::string name = get_certificate_name(node);
  const auto server = std::make_shared<httplib::SSLServer>(
      authority.get_certificate_path(name).c_str(), authority.get_key_path(name).c_str(),
      authority.get_authority_path().c_str());
  server->new_task_queue = [] { return new httplib::ThreadPool(2); };
  server->Get("/metrics", [revoked = authority.load_revocation_list()](
                              const httplib::Request& request, httplib::Response& response) {
    if (revoked.is_revoked(SSL_get0_peer_certificate(request.ssl))) {
      response.status = 403;
      return;
    }
    response.set_content(format_metrics(), "text/plain; version=0.0.4");
  });
  bind_http_server(*server, node.metrics_listen_address);
  std::thread([server] { server->listen_after_bind(); }).detach();
}

}  // namespace heddle
