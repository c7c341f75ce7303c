#include "cluster/node/embedded_session.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/error.h"
#include "cluster/node/embedded_server.h"
#include "cluster/node/pid_file.h"
#include "cluster/node/session_socket.h"

namespace heddle {
namespace {

// A connection is lost if the server exits at that moment.
constexpr int kMaxSessionAttempts = 10;

// Runs in the forked child. It must not keep the parent's terminal or pipes open.
[[noreturn]] void become_server(const std::filesystem::path& data_directory, uint32_t slot_count,
                                int listener, int log) {
  constexpr int kListenerDescriptor = 3;
  setsid();
  // Other commands share the server, and CTest kills all descendants of a test that times out.
  if (const pid_t server_id = fork(); server_id != 0)
    _exit(server_id < 0 ? EXIT_FAILURE : EXIT_SUCCESS);
  prctl(PR_SET_NAME, "heddle-server");
  dup2(open("/dev/null", O_RDONLY), STDIN_FILENO);
  dup2(log, STDOUT_FILENO);
  dup2(log, STDERR_FILENO);
  dup3(listener, kListenerDescriptor, O_CLOEXEC);
  closefrom(kListenerDescriptor + 1);
  run_embedded_server(data_directory, slot_count, kListenerDescriptor);
}

}  // namespace

EmbeddedSession::EmbeddedSession(const std::filesystem::path& data_directory, uint32_t slot_count) {
  const auto server_path = std::filesystem::absolute(data_directory / kServerDirectoryName);
  create_private_directory(server_path.parent_path());
  create_private_directory(server_path);
  log_path_ = server_path / "log";
  server_directory_ = open_file(server_path, O_RDONLY | O_DIRECTORY);
  for (int attempt = 0; attempt < kMaxSessionAttempts; ++attempt) {
    session_ = connect_to_server(server_path.parent_path(), slot_count);
    const std::string first_message = receive_session_message(session_.get());
    if (first_message == kSessionReady) return;
    if (!first_message.empty()) throw Error(ErrorCode::kUnavailable, first_message);
  }
  throw Error(ErrorCode::kUnavailable,
              "the embedded server exits on start; see " + log_path_.string());
}

void EmbeddedSession::check_server() {
  pollfd session{.fd = session_.get(), .events = POLLIN};
  if (poll(&session, 1, 0) <= 0) return;
  if (server_error_.empty()) server_error_ = receive_session_message(session_.get());
  if (!server_error_.empty()) throw Error(ErrorCode::kPermissionDenied, server_error_);
  throw Error(ErrorCode::kPermissionDenied,
              fmt::format("the local server process heddle-server was killed or has crashed (see "
                          "{}); stored results are kept, so find the run with `heddle list` and "
                          "continue it with `heddle resume RUN_ID`",
                          log_path_.string()));
}

void EmbeddedSession::release_server() const { shutdown(session_.get(), SHUT_WR); }

EmbeddedSession::~EmbeddedSession() {
  release_server();
  receive_session_message(session_.get());
}

// A socket's path is limited to 107 bytes, which the data directory's own path may exceed.
std::string EmbeddedSession::get_socket_path(std::string_view name) const {
  return fmt::format("/proc/self/fd/{}/{}", server_directory_.get(), name);
}

std::string EmbeddedSession::get_rpc_address() const {
  return "unix:" + get_socket_path(kRpcSocketName);
}

void EmbeddedSession::attach_run(const std::string& run_id) const {
  send_session_message(session_.get(), run_id);
}

FileDescriptor EmbeddedSession::connect_to_server(const std::filesystem::path& data_directory,
                                                  uint32_t slot_count) {
  const std::filesystem::path server_path = data_directory / kServerDirectoryName;
  const FileDescriptor start_lock = open_file(server_path / "start.lock", O_WRONLY | O_CREAT);
  if (flock(start_lock.get(), LOCK_EX) != 0) throw_system_error("lock " + server_path.string());
  const std::string path = get_socket_path(kSessionSocketName);
  if (std::optional<FileDescriptor> session = connect_session(path)) return std::move(*session);

  const FileDescriptor log = open_file(log_path_, O_WRONLY | O_CREAT | O_APPEND);
  const FileDescriptor listener = listen_for_sessions(path);
  FileDescriptor session = connect_session(path).value();
  const pid_t child_id = fork();
  if (child_id < 0) throw_system_error("start the embedded server");
  if (child_id == 0) become_server(data_directory, slot_count, listener.get(), log.get());
  waitpid(child_id, nullptr, 0);
  return session;
}

}  // namespace heddle
