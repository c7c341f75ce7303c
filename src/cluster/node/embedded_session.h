#pragma once

#include "base/file.h"

namespace heddle {

// Keeps the embedded server of a data directory alive, and starts it if necessary.
class EmbeddedSession {
 public:
  // A server that this starts has `slot_count` worker slots. It is forked, which saves loading the
  // shared libraries again, so this process must not have other threads yet.
  EmbeddedSession(const std::filesystem::path& data_directory, uint32_t slot_count);
  // If the server has no other session and no active run, waits until it has exited.
  ~EmbeddedSession();

  // Valid in this process, for the lifetime of this object.
  std::string get_rpc_address() const;

  // Has the server cancel the run if it is still active when this session ends.
  void attach_run(const std::string& run_id) const;

  // Throws kPermissionDenied, which no caller retries, if the server process has ended.
  void check_server();

  // Ends the session early, so that the server exits while this process cleans up.
  void release_server() const;

 private:
  std::string get_socket_path(std::string_view name) const;
  FileDescriptor connect_to_server(const std::filesystem::path& data_directory,
                                   uint32_t slot_count);

  std::filesystem::path log_path_;
  FileDescriptor server_directory_;
  FileDescriptor session_;
  std::string server_error_;  // The cause that the server sent before it exited.
};

}  // namespace heddle
