#include "cluster/node/embedded_server.h"

#include <sys/socket.h>
#include <unistd.h>

#include <set>
#include <thread>

#include "base/log.h"
#include "base/system_event_loop.h"
#include "cluster/client/client.h"
#include "cluster/coordinator/coordinator.h"
#include "cluster/node/pid_file.h"
#include "cluster/node/session_socket.h"
#include "cluster/worker/system_environment.h"
#include "cluster/worker/worker.h"
#include "rpc/grpc_server.h"
#include "rpc/in_process_transport.h"
#include "storage/ledger/storage_node.h"
#include "storage/metadata/memory_metadata_store.h"
#include "storage/metadata/metadata_file.h"

namespace heddle {
namespace {

constexpr int64_t kIdleCheckIntervalMs = 100;

using Session = std::shared_ptr<FileDescriptor>;

Session accept_session(int listener) {
  return std::make_shared<FileDescriptor>(accept4(listener, nullptr, nullptr, SOCK_CLOEXEC));
}

template <typename Options>
Options add_embedded_peers(Options options) {
  options.coordinator_names = {kEmbeddedCoordinatorName};
  options.storage_node_names = {kEmbeddedStorageName};
  return options;
}

// The working directory is the server directory.
class EmbeddedServer {
 public:
  EmbeddedServer(const std::filesystem::path& data_directory, int listener)
      : listener_(listener),
        metadata_path_(data_directory / kMetadataFileName),
        database_(loop_, read_metadata_file(metadata_path_)),
        storage_(loop_, transport_,
                 make_rocksdb_disk(data_directory / kStorageDirectoryName, /*is_only_copy=*/true),
                 {.node_name = kEmbeddedStorageName,
                  .storage_node_names = {kEmbeddedStorageName},
                  .on_store_failure = [this](const Error& error) { abort_server(error.what()); }}) {
  }

  // Returns the last session to end, whose client waits for this process to exit.
  Session serve_sessions(const Session& first_session,
                         const std::filesystem::path& worker_directory, uint32_t slot_count) {
    sessions_.insert(first_session);
    loop_.run_until([this] { return storage_.get_status().is_serving; });
    watch_data_directory();
    stop_interrupted_runs();
    // The coordinator has listed the runs, so it has migrated them.
    if (std::filesystem::exists(metadata_path_)) {
      std::filesystem::rename(metadata_path_, metadata_path_.string() + ".migrated");
    }
    const Worker worker(
        loop_, transport_, make_system_environment(worker_directory),
        add_embedded_peers(WorkerOptions{.node_name = "worker-0", .slot_count = slot_count}));
    open_session(first_session);
    loop_.run_until([&] { return is_exiting_; });
    unlink(kSessionSocketName);
    return last_session_;
  }

  // Ends the blocking calls on sockets, for which the loop's destructor waits.
  ~EmbeddedServer() {
    shutdown(listener_, SHUT_RD);
    for (const Session& session : sessions_) shutdown(session->get(), SHUT_RD);
  }

 private:
  // Ends every connected command with `cause`.
  [[noreturn]] void abort_server(const std::string& cause) const {
    log_error("embedded server failed", {{"cause", cause}});
    for (const Session& session : sessions_) send_session_message(session->get(), cause);
    _exit(EXIT_FAILURE);
  }

  // Without its data directory, the server can be neither reached nor useful.
  void watch_data_directory() {
    if (!std::filesystem::exists(kSessionSocketName)) {
      abort_server("the data directory " + metadata_path_.parent_path().string() +
                   " was removed while it was in use; start the run again, with a --data-dir that "
                   "nothing removes");
    }
    loop_.post_task(kIdleCheckIntervalMs, [this] { watch_data_directory(); });
  }

  // A run that is active at the start lost its server to a kill or a power loss.
  void stop_interrupted_runs() {
    const auto runs = await_result<std::vector<RunInfo>>(
        loop_, [&](auto on_runs) { client_.list_runs(on_runs); });
    for (const RunInfo& run : runs) {
      if (!run.is_sealed()) stop_run(run.run_id);
    }
  }

  // With a `generation`, leaves the run alone if another command has resumed it since.
  void stop_run(const std::string& run_id, std::optional<uint32_t> generation = std::nullopt) {
    ++stopping_run_count_;
    const auto finish_stop = [this, run_id](const auto& result) {
      if (!result.is_ok()) {
        log_error("cannot stop run", {{"run", run_id}, {"cause", result.get_error().what()}});
      }
      --stopping_run_count_;
      release_waiting_sessions();
    };
    client_.get_run(run_id, [=, this](Result<RunInfo> run) {
      if (!run.is_ok() || run.get_value().is_sealed() ||
          (generation && generation != run.get_value().generation)) {
        return finish_stop(run);
      }
      client_.cancel_run(run_id, [this, run_id, finish_stop](const Result<>& cancellation) {
        if (!cancellation.is_ok()) return finish_stop(cancellation);
        client_.wait_for_run(run_id, {}, finish_stop);
      });
    });
  }

  // New clients wait while abandoned runs stop, so that they see those runs sealed.
  void release_waiting_sessions() {
    if (stopping_run_count_ > 0) return;
    for (const Session& session : std::exchange(waiting_sessions_, {})) {
      send_session_message(session->get(), kSessionReady);
    }
  }

  void open_session(const Session& session) {
    sessions_.insert(session);
    waiting_sessions_.push_back(session);
    release_waiting_sessions();
    const auto run_id = std::make_shared<std::string>();
    loop_.run_blocking_task(
        [session, run_id] { *run_id = receive_session_message(session->get()); },
        [this, session, run_id] {
          run_id->empty() ? close_session(session, [] {}) : attach_run(session, *run_id);
        });

    const auto next_session = std::make_shared<Session>();
    loop_.run_blocking_task(
        [listener = listener_, next_session] { *next_session = accept_session(listener); },
        [this, next_session] { open_session(*next_session); });
  }

  void attach_run(const Session& session, const std::string& run_id) {
    client_.get_run(run_id, [=, this](Result<RunInfo> run) {
      const auto generation =
          run.is_ok() ? std::optional(run.get_value().generation) : std::nullopt;
      loop_.run_blocking_task(
          [session] { receive_session_message(session->get()); },
          [=, this] { close_session(session, [&] { stop_run(run_id, generation); }); });
    });
  }

  void close_session(const Session& session, const EventLoop::Task& stop_attached_run) {
    sessions_.erase(session);
    if (is_idle()) {
      is_exiting_ = true;
      last_session_ = session;
      return;
    }
    stop_attached_run();
    send_session_message(session->get(), kSessionClosed);
    if (!std::exchange(is_idle_check_scheduled_, true)) exit_when_idle();
  }

  bool is_idle() const { return sessions_.empty() && coordinator_.get_active_run_count() == 0; }

  void exit_when_idle() {
    is_exiting_ = is_idle();
    loop_.post_task(kIdleCheckIntervalMs, [this] { exit_when_idle(); });
  }

  int listener_;
  std::filesystem::path metadata_path_;
  SystemEventLoop loop_;
  InProcessTransport transport_{loop_};
  MetadataDatabase database_;
  MemoryMetadataStore metadata_{loop_, database_};
  StorageNode storage_;
  Coordinator coordinator_{loop_, transport_, metadata_,
                           add_embedded_peers(CoordinatorOptions{
                               .node_name = kEmbeddedCoordinatorName,
                               .retention = {.max_age_ms = 0},
                               .check_storage = [this] { storage_.check_free_space(); }})};
  Client client_{loop_, transport_, add_embedded_peers(ClientOptions{.reconnect_timeout_ms = 0})};
  GrpcServer server_{loop_, transport_.get_handlers(), std::string("unix:") + kRpcSocketName,
                     std::nullopt};

  std::set<Session> sessions_;
  std::vector<Session> waiting_sessions_;
  Session last_session_;
  size_t stopping_run_count_ = 0;
  bool is_idle_check_scheduled_ = false;
  bool is_exiting_ = false;
};

}  // namespace

void run_embedded_server(const std::filesystem::path& data_directory, uint32_t slot_count,
                         int listener) {
  set_log_level(LogLevel::kWarning);
  const Session first_session = accept_session(listener);
  try {
    std::filesystem::current_path(data_directory / kServerDirectoryName);
    const FileDescriptor lock = wait_for_pid_file("pid");
    const Session last_session =
        EmbeddedServer(data_directory, listener)
            .serve_sessions(first_session, data_directory / "worker", slot_count);
    _exit(EXIT_SUCCESS);
  } catch (const std::exception& error) {
    log_error("embedded server failed", {{"cause", error.what()}});
    send_session_message(first_session->get(), error.what());
    _exit(EXIT_FAILURE);
  }
}

}  // namespace heddle
