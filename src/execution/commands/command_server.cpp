#include "execution/commands/command_server.h"

#include <algorithm>

#include "execution/commands/command_execution.h"
#include "runtime_api/wire.h"

namespace heddle {
namespace {

using runtime_api::CommandReply;
using runtime_api::TranscriptHash;

constexpr size_t kMaxCachedReplyBytes = 64 << 20;
// Another one starts again from its transcript.
constexpr size_t kMaxWaitingCommandCount = 4;

}  // namespace

std::optional<CommandReply> CommandCache::find_reply(const TranscriptHash& hash) {
  const std::lock_guard lock(mutex_);
  const auto entry = replies_.find(hash);
  return entry != replies_.end() ? std::optional(entry->second) : std::nullopt;
}

void CommandCache::add_reply(const CommandReply& reply) {
  const std::lock_guard lock(mutex_);
  if (size_bytes_ > kMaxCachedReplyBytes) {
    replies_.clear();
    size_bytes_ = 0;
  }
  if (replies_.emplace(reply.hash, reply).second) size_bytes_ += sizeof reply + reply.input.size();
}

CommandServer::CommandServer(CommandImage image, CommandCache& cache, bool may_reuse_replies)
    : image_(image), cache_(cache), may_reuse_replies_(may_reuse_replies) {}

CommandServer::~CommandServer() = default;

bool CommandServer::serve_query(int socket) {
  runtime_api::CommandQuery query;
  return runtime_api::receive_message(socket, query) && !query.messages.empty() &&
         runtime_api::send_message(socket, respond_to_query(std::move(query), socket));
}

CommandReply CommandServer::respond_to_query(runtime_api::CommandQuery query, int socket) {
  if (may_reuse_replies_) {
    if (std::optional<CommandReply> reply = cache_.find_reply(query.hash)) return *reply;
  }
  std::unique_ptr<CommandExecution> execution;
  if (query.previous_hash == TranscriptHash()) {
    execution = std::make_unique<CommandExecution>(image_);
  } else {
    const auto command =
        std::ranges::find(waiting_commands_, query.previous_hash, &WaitingCommand::hash);
    if (command == waiting_commands_.end()) return {.hash = query.hash, .needs_all_messages = true};
    execution = std::move(command->execution);
    waiting_commands_.erase(command);
  }

  CommandExecution::Reply next;
  for (std::string& message : query.messages) {
    if (next.is_last) break;
    next = execution->exchange_message(std::move(message), socket);
  }
  next.reply.hash = query.hash;
  cpu_seconds_ += next.cpu_seconds;
  if (!next.depends_on_machine) cache_.add_reply(next.reply);
  if (!next.is_last) waiting_commands_.push_back({query.hash, std::move(execution)});
  if (waiting_commands_.size() > kMaxWaitingCommandCount) waiting_commands_.pop_front();
  return next.reply;
}

}  // namespace heddle
