#include "frontend/web/client_views.h"

#include <unistd.h>

#include <future>
#include <map>
#include <mutex>
#include <thread>
#include <tuple>

#include "base/file.h"
#include "execution/replay/trace_format.h"

namespace heddle {
namespace {

constexpr size_t kMaxCachedTraceCount = 256;

std::string capture_trace_json(const Program& program, const Prefix& prefix,
                               const std::vector<BugGroup>& reported_bugs) {
  return format_trace_json(capture_trace(program, prefix, reported_bugs), /*fold_steps=*/true);
}

// Gives other threads blocking access to a Client, whose loop runs on the main thread.
class BlockingClient {
 public:
  BlockingClient(EventLoop& loop, Client& client) : loop_(loop), client_(client) {}

  // Runs `start(callback)` on the loop and waits for the callback's value. Throws its error.
  template <typename Value>
  Value wait_for_result(const std::function<void(Callback<Value>)>& start) {
    const auto promise = std::make_shared<std::promise<Result<Value>>>();
    std::future<Result<Value>> future = promise->get_future();
    loop_.post_task(0, [=] {
      start([promise](Result<Value> result) { promise->set_value(std::move(result)); });
    });
    return std::move(future.get().get_value());
  }

  template <typename Value>
  Value call_method(auto method, auto... arguments) {
    return wait_for_result<Value>(std::bind_front(method, &client_, arguments...));
  }

  // Replays one schedule at a time.
  std::string get_trace_json(const std::string& run_id, const std::string& program_name,
                             const Prefix& prefix) {
    const std::lock_guard lock(trace_mutex_);
    const std::tuple key(run_id, program_name, prefix);
    if (const auto entry = traces_.find(key); entry != traces_.end()) return entry->second;
    if (traces_.size() == kMaxCachedTraceCount) traces_.clear();
    const TemporaryDirectory directory;
    const auto report = call_method<RunReport>(&Client::get_status, run_id);
    const auto program = call_method<Program>(&Client::fetch_program_files,
                                              find_executable_program(report.run, program_name),
                                              directory.get_path());
    return traces_
        .emplace(key, capture_trace_json(program, prefix, report.list_bug_groups(program_name)))
        .first->second;
  }

 private:
  EventLoop& loop_;
  Client& client_;
  std::mutex trace_mutex_;
  std::map<std::tuple<std::string, std::string, Prefix>, std::string> traces_;
};

DashboardBackend make_backend(const std::shared_ptr<BlockingClient>& client,
                              const ClusterStatusQuery& query_cluster_status) {
  return {
      .list_runs = [=] { return client->call_method<std::vector<RunInfo>>(&Client::list_runs); },
      .get_run_record =
          [=](const std::string& run_id) {
            return client->call_method<RunInfo>(&Client::get_run_record, run_id);
          },
      .get_status =
          [=](const std::string& run_id) {
            return client->call_method<RunReport>(&Client::get_status, run_id);
          },
      .get_cluster_status = [=] { return client->wait_for_result(query_cluster_status); },
      .get_trace_json = std::bind_front(&BlockingClient::get_trace_json, client)};
}

}  // namespace

TraceProvider make_trace_provider(SystemEventLoop& loop, Client& client, const RunReport& report) {
  // A report often asks for several bugs of one program in a row, so the last program is kept.
  struct FetchedProgram {
    std::string name;
    std::optional<TemporaryDirectory> directory;
    std::optional<Program> program;
  };
  return [&, last = std::make_shared<FetchedProgram>()](const std::string& program_name,
                                                        const Prefix& prefix) {
    if (std::exchange(last->name, program_name) != program_name) last->program.reset();
    if (!last->program) {
      last->program = await_result<Program>(
          loop, std::bind_front(&Client::fetch_program_files, &client,
                                find_executable_program(report.run, program_name),
                                last->directory.emplace().get_path()));
    }
    return capture_trace_json(*last->program, prefix, report.list_bug_groups(program_name));
  };
}

void serve_dashboard(SystemEventLoop& loop, Client& client,
                     const ClusterStatusQuery& query_cluster_status,
                     const DashboardOptions& options) {
  const auto server = std::make_shared<DashboardServer>(
      make_backend(std::make_shared<BlockingClient>(loop, client), query_cluster_status), options);
  write_descriptor(STDOUT_FILENO, "standard output", server->get_url() + "\n");
  bool is_stopped = false;
  std::thread([server, &loop, &is_stopped] {
    server->serve_requests();
    loop.post_task(0, [&is_stopped] { is_stopped = true; });
  }).detach();
  loop.run_until([&] { return is_stopped; });
  throw Error(ErrorCode::kUnavailable, "cannot accept connections on " + options.listen_address);
}

}  // namespace heddle
