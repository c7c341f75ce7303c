// The dashboard's HTTP server. docs/users/dashboard.md describes its routes and its authentication.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/run/cluster_status.h"
#include "frontend/report/format.h"
#include "rpc/revocation_list.h"

namespace httplib {
class Server;
}

namespace heddle {

inline constexpr char kDefaultDashboardAddress[] = "127.0.0.1:8470";

struct DashboardTls {
  std::string certificate_path;
  std::string key_path;
  std::string client_authority_path;  // The cluster's ca.crt.
  RevocationList revoked_certificates;
};

struct DashboardOptions {
  std::string listen_address = kDefaultDashboardAddress;
  // If set, a request needs a cluster certificate with the client role. Otherwise the address must
  // be a loopback address, and a request needs the random token in the server's URL.
  std::optional<DashboardTls> tls;
  ReportOptions report_options;  // provide_trace must be empty.
};

// The server's threads call these concurrently. They block, and throw Error.
struct DashboardBackend {
  std::function<std::vector<RunInfo>()> list_runs;
  std::function<RunInfo(const std::string& run_id)> get_run_record;  // Possibly without programs.
  std::function<RunReport(const std::string& run_id)> get_status;
  std::function<ClusterStatus()> get_cluster_status;
  std::function<std::string(const std::string& run_id, const std::string& program_name,
                            const Prefix& prefix)>
      get_trace_json;
};

class DashboardServer {
 public:
  // Binds the address. Throws kInvalidInput or kUnavailable.
  DashboardServer(const DashboardBackend& backend, const DashboardOptions& options);
  ~DashboardServer();

  // Includes the token, if there is one.
  const std::string& get_url() const { return url_; }

  // Returns only if accepting a connection fails.
  void serve_requests();

 private:
  std::unique_ptr<httplib::Server> server_;
  std::string url_;
};

}  // namespace heddle
