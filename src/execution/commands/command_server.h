// The executor's side of runtime_api/commands.h.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "execution/commands/command_paths.h"
#include "runtime_api/commands.h"

namespace heddle {

class CommandExecution;

// The requests that have followed the transcripts of one program. Thread-safe.
class CommandCache {
 public:
  std::optional<runtime_api::CommandReply> find_reply(const runtime_api::TranscriptHash& hash);
  void add_reply(const runtime_api::CommandReply& reply);

 private:
  std::mutex mutex_;
  std::map<runtime_api::TranscriptHash, runtime_api::CommandReply> replies_;
  size_t size_bytes_ = 0;
};

// Serves the queries of one batch. No process of a command outlives this object.
class CommandServer {
 public:
  // Unless `may_reuse_replies`, each command runs again, so that a varying one shows.
  CommandServer(CommandImage image, CommandCache& cache, bool may_reuse_replies);
  ~CommandServer();

  // Receives a query from `socket` and answers it. Returns false if the peer has closed the socket
  // or sent an invalid query. Throws Error if the command cannot run on this machine.
  bool serve_query(int socket);
  // Of the commands that have ended.
  double get_cpu_seconds() const { return cpu_seconds_; }

 private:
  struct WaitingCommand {
    runtime_api::TranscriptHash hash;
    std::unique_ptr<CommandExecution> execution;
  };

  runtime_api::CommandReply respond_to_query(runtime_api::CommandQuery query, int socket);

  const CommandImage image_;
  CommandCache& cache_;
  const bool may_reuse_replies_;
  double cpu_seconds_ = 0;
  std::list<WaitingCommand> waiting_commands_;  // The last one has run last.
};

}  // namespace heddle
