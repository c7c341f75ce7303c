#include "cluster/node/etcd_supervisor.h"

#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "base/log.h"
#include "base/subprocess.h"
#include "base/system_event_loop.h"
#include "base/task_scope.h"
#include "cluster/node/credentials.h"
#include "cluster/node/etcd_bootstrap.h"
#include "cluster/node/etcd_member.h"
#include "cluster/node/pid_file.h"
#include "proto/etcd.pb.h"
#include "rpc/transport.h"
#include "storage/metadata/metadata_store.h"

namespace heddle {
namespace {

constexpr std::chrono::milliseconds kProbeInterval(1'000);
constexpr int64_t kMemberCallTimeoutMs = 5'000;
// The timeout doubles until the member is healthy, so that an overloaded machine does not replace
// its member again and again before that has started.
constexpr int64_t kMinUnhealthyTimeoutMs = 15'000;
constexpr int64_t kMaxUnhealthyTimeoutMs = 240'000;
// A joining etcd exits if its peers are unreachable or change the membership meanwhile.
constexpr int kMaxFailedStartCountWithPeers = kMaxUnhealthyTimeoutMs / kProbeInterval.count();
constexpr int kMaxFailedStartCountAlone = 2;
constexpr int kExecFailureExitCode = 127;
constexpr int kSignalExitCodeBase = 128;

// The child ends with this process, also after SIGKILL.
pid_t spawn_dependent_process(const std::vector<std::string>& command) {
  const std::vector<char*> arguments = make_pointer_array(command);
  const pid_t parent_id = getpid();
  const pid_t process_id = fork();
  if (process_id < 0) throw_system_error("run " + command[0]);
  if (process_id > 0) return process_id;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() == parent_id) execvp(arguments[0], arguments.data());
  _exit(kExecFailureExitCode);
}

struct ChildState {
  bool is_paused = false;
  bool is_killed = false;  // By the supervisor.
  bool has_ended = false;
  bool has_current_peer_url = false;
  std::optional<int> exit_code;
};

class EtcdSupervisor {
 public:
  EtcdSupervisor(const ClusterConfig& config, const NodeConfig& node,
                 const FileDescriptor& pid_file)
      : config_(config),
        node_(node),
        pid_file_(pid_file),
        member_names_(config.list_node_names(NodeRole::kEtcd)),
        member_directory_(node.directory / "data" / "member"),
        disposable_marker_path_(node.directory / "data" / "disposable"),
        client_(loop_, config.get_addresses({NodeRole::kEtcd}),
                get_etcd_authority(config).load_identity(node.name), {{"hasleader", "true"}}) {}

  [[noreturn]] void run_member() {
    const int max_failed_start_count =
        member_names_.size() > 1 ? kMaxFailedStartCountWithPeers : kMaxFailedStartCountAlone;
    while (true) {
      const std::optional<int> exit_code = monitor_process(start_process());
      write_process_id(pid_file_, getpid());
      if (exit_code == kExecFailureExitCode) {
        throw Error(ErrorCode::kInvalidInput, "cannot run etcd; install the package etcd-server");
      }
      if (exit_code && ++failed_start_count_ >= max_failed_start_count) {
        throw Error(
            ErrorCode::kUnavailable,
            fmt::format("etcd exits with code {} on every start; its messages above give the cause",
                        *exit_code));
      }
      discard_data(exit_code ? fmt::format("exit code {}", *exit_code)
                             : "no data, no answer, or another state than its peers");
    }
  }

 private:
  std::string call_member(const std::string& name, const char* path, const std::string& request) {
    return await_result<std::string>(loop_, [&](const Callback<std::string>& on_response) {
      client_.send_request(name, path, request, kMemberCallTimeoutMs, on_response);
    });
  }

  // Returns the keys in use, with their revisions, or nothing unless the member is part of a
  // quorum.
  std::optional<std::string> read_member_state(const std::string& name) {
    etcd::RangeRequest request;
    request.set_key("/");
    request.set_range_end(std::string(kDisposableMetadataKey) + '\0');
    auto response = capture_result<etcd::RangeResponse>([&] {
      return parse_message<etcd::RangeResponse>(
                 call_member(name, "/etcdserverpb.KV/Range", request.SerializeAsString()))
          .get_value();
    });
    if (!response.is_ok()) return std::nullopt;
    std::string state;
    for (const etcd::KeyValue& entry : response.get_value().kvs()) {
      if (entry.key() == kDisposableMetadataKey) capture_result([this] { mark_disposable(); });
      state += entry.SerializeAsString();
    }
    return state;
  }

  // If a quorum has lost entries that this member has applied, Raft need not notice: the member
  // then answers from another state permanently.
  bool is_member_healthy() {
    const std::optional<std::string> state = read_member_state(node_.name);
    if (!state) return false;
    bool is_contradicted = false;
    for (const std::string& name : member_names_) {
      if (name == node_.name) continue;
      const std::optional<std::string> peer_state = read_member_state(name);
      if (peer_state == state) return true;
      is_contradicted |= peer_state.has_value();
    }
    return !is_contradicted;
  }

  std::optional<std::string> find_peer_with_quorum() {
    for (const std::string& name : member_names_) {
      if (name != node_.name && read_member_state(name)) return name;
    }
    return std::nullopt;
  }

  void mark_disposable() const {
    if (!std::filesystem::exists(disposable_marker_path_)) {
      write_file_durably(disposable_marker_path_, "");
    }
  }

  // Without a write-ahead log, etcd starts as a new member. A log that is unreadable may exist.
  bool has_write_ahead_log() const {
    std::error_code error;
    for (std::filesystem::directory_iterator file(member_directory_ / "wal", error), end;
         !error && file != end; file.increment(error)) {
      if (file->path().extension() == ".wal") return true;
    }
    return error && error != std::errc::no_such_file_or_directory;
  }

  // Data that an earlier release wrote may be the only copy of its runs.
  bool is_replaceable() {
    return std::filesystem::exists(disposable_marker_path_) || !has_write_ahead_log() ||
           find_peer_with_quorum().has_value();
  }

  void discard_data(const std::string& cause) {
    if (!is_replaceable()) return;
    log_warning("replacing the etcd member", {{"cause", cause}});
    const std::filesystem::path backup_path = node_.directory / "data" / "member.previous";
    std::error_code error;
    if (!std::filesystem::exists(disposable_marker_path_) &&
        !std::filesystem::exists(backup_path)) {
      std::filesystem::rename(member_directory_, backup_path, error);
    } else {
      std::filesystem::remove_all(member_directory_, error);
    }
    // Another process may be removing the same files.
    if (error && error != std::errc::no_such_file_or_directory) {
      throw Error(ErrorCode::kUnavailable,
                  fmt::format("cannot remove {}: {}", member_directory_.string(), error.message()));
    }
  }

  bool has_peer_url(const etcd::Member& member, const std::string& name) const {
    return std::ranges::count(member.peer_urls(), get_etcd_peer_url(config_.get_node(name))) > 0;
  }

  // Whether `member` is this node at any address, or no node of the cluster file. A member that has
  // only another address than its node may be alive, since this node's file can be the older one.
  bool is_obsolete_member(const etcd::Member& member) const {
    if (member.name() == node_.name || has_peer_url(member, node_.name)) return true;
    return std::ranges::none_of(member_names_, [&](const std::string& name) {
      return member.name() == name || has_peer_url(member, name);
    });
  }

  etcd::MemberListResponse list_members(const std::string& name) {
    return parse_message<etcd::MemberListResponse>(
               call_member(name, "/etcdserverpb.Cluster/MemberList", ""))
        .get_value();
  }

  // A member that has moved with its data can reach its peers, but they still dial its former URL.
  void update_peer_url() {
    const etcd::MemberListResponse list = list_members(node_.name);
    for (const etcd::Member& member : list.members()) {
      if (member.name() != node_.name || has_peer_url(member, node_.name)) continue;
      log_info("updating the peer URL of the etcd member", {{"url", get_etcd_peer_url(node_)}});
      etcd::MemberUpdateRequest update;
      update.set_id(member.id());
      update.add_peer_urls(get_etcd_peer_url(node_));
      call_member(node_.name, "/etcdserverpb.Cluster/MemberUpdate", update.SerializeAsString());
    }
  }

  // A member must not forget its votes, so the node gets a new member ID. An added member counts
  // toward the quorum at once, so the obsolete ones are removed first. Returns all peer URLs.
  std::vector<std::string> replace_member(const std::string& peer_name) {
    const etcd::MemberListResponse list = list_members(peer_name);
    for (const etcd::Member& member : list.members()) {
      if (!is_obsolete_member(member)) continue;
      etcd::MemberRemoveRequest removal;
      removal.set_id(member.id());
      call_member(peer_name, "/etcdserverpb.Cluster/MemberRemove", removal.SerializeAsString());
    }
    etcd::MemberAddRequest addition;
    addition.add_peer_urls(get_etcd_peer_url(node_));
    auto added = parse_message<etcd::MemberAddResponse>(
        call_member(peer_name, "/etcdserverpb.Cluster/MemberAdd", addition.SerializeAsString()));
    std::vector<std::string> urls;
    for (const etcd::Member& member : added.get_value().members()) {
      urls.insert(urls.end(), member.peer_urls().begin(), member.peer_urls().end());
    }
    return urls;
  }

  // Waits until this node can join a quorum or start a new cluster, and returns etcd's command.
  std::vector<std::string> prepare_new_member() {
    log_info("waiting for a quorum of etcd, or for a majority of its members without data");
    EtcdBootstrap bootstrap(loop_, config_, node_);
    while (bootstrap.get_token().empty()) {
      const std::optional<std::string> peer_name = find_peer_with_quorum();
      if (!peer_name) {
        bootstrap.negotiate_token();
        continue;
      }
      try {
        return make_etcd_command(config_, node_, make_cluster_token(loop_),
                                 replace_member(*peer_name));
      } catch (const Error& error) {
        log_warning("cannot rejoin etcd", {{"peer", *peer_name}, {"cause", error.what()}});
        std::this_thread::sleep_for(kProbeInterval);
      }
    }
    return make_etcd_command(config_, node_, bootstrap.get_token());
  }

  pid_t start_process() {
    // If the data vanishes before etcd reads it, a token of its own keeps it out of every cluster.
    std::vector<std::string> command = make_etcd_command(config_, node_, make_cluster_token(loop_));
    if (!has_write_ahead_log()) {
      if (std::filesystem::exists(member_directory_)) discard_data("no write-ahead log");
      command = prepare_new_member();
      create_private_directory(node_.directory / "data");
      mark_disposable();
    }
    const pid_t process_id = spawn_dependent_process(command);
    write_process_id(pid_file_, process_id);
    return process_id;
  }

  // The node must release its lock as soon as a signal has ended etcd, so that it can be restarted.
  void wait_for_state_change(pid_t process_id) {
    const auto status = std::make_shared<int>();
    loop_.run_blocking_task(
        [process_id, status] {
          TEMP_FAILURE_RETRY(waitpid(process_id, status.get(), WUNTRACED | WCONTINUED));
        },
        [this, process_id, status] {
          if (WIFSIGNALED(*status) && !process_.is_killed) {
            log_error("a signal ended etcd", {{"signal", WTERMSIG(*status)}});
            _exit(kSignalExitCodeBase + WTERMSIG(*status));
          }
          if (WIFEXITED(*status)) process_.exit_code = WEXITSTATUS(*status);
          process_.has_ended = WIFEXITED(*status) || WIFSIGNALED(*status);
          process_.is_paused = WIFSTOPPED(*status);
          if (!process_.has_ended) wait_for_state_change(process_id);
        });
  }

  // Returns the exit code, or nothing if the member was unhealthy and has been killed.
  std::optional<int> monitor_process(pid_t process_id) {
    process_ = {};
    wait_for_state_change(process_id);
    for (int64_t unhealthy_ms = 0; !process_.has_ended && unhealthy_ms < unhealthy_timeout_ms_;) {
      const int64_t start_time_ms = loop_.get_monotonic_time_ms();
      await_result(loop_, [&](const Callback<>& on_interval) {
        loop_.post_task(kProbeInterval.count(), [on_interval] { on_interval(std::monostate()); });
      });
      if (is_member_healthy()) {
        // etcd keeps answering from open files that have been removed, but could not restart.
        if (!has_write_ahead_log()) break;
        if (!process_.has_current_peer_url) {
          process_.has_current_peer_url = capture_result([this] { update_peer_url(); }).is_ok();
        }
        unhealthy_ms = failed_start_count_ = 0;
        unhealthy_timeout_ms_ = kMinUnhealthyTimeoutMs;
      } else if (!process_.is_paused && is_replaceable()) {
        // A pause of this process counts as one failed call.
        unhealthy_ms +=
            std::min(loop_.get_monotonic_time_ms() - start_time_ms, kMemberCallTimeoutMs);
      }
    }
    process_.is_killed = !process_.has_ended;
    if (process_.is_killed) {
      kill(process_id, SIGKILL);
      unhealthy_timeout_ms_ = std::min(2 * unhealthy_timeout_ms_, kMaxUnhealthyTimeoutMs);
    }
    loop_.run_until([this] { return process_.has_ended; });
    return process_.exit_code;
  }

  const ClusterConfig& config_;
  const NodeConfig& node_;
  const FileDescriptor& pid_file_;
  const std::vector<std::string> member_names_;
  const std::filesystem::path member_directory_;
  const std::filesystem::path disposable_marker_path_;
  SystemEventLoop loop_;
  GrpcClient client_;
  ChildState process_;
  int64_t unhealthy_timeout_ms_ = kMinUnhealthyTimeoutMs;
  int failed_start_count_ = 0;
};

}  // namespace

void supervise_etcd_member(const ClusterConfig& config, const NodeConfig& node,
                           const FileDescriptor& pid_file) {
  EtcdSupervisor(config, node, pid_file).run_member();
}

}  // namespace heddle
