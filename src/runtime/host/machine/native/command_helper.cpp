// The helper heddle_get_command_request. Its result depends only on the bytes that it marks.

#include <fcntl.h>

#include <algorithm>

#include "runtime/abi/command_message.h"
#include "runtime/guest/state.h"
#include "runtime/host/machine/native/helpers.h"
#include "runtime/host/support/content_hash.h"
#include "runtime_api/wire.h"

namespace heddle::runtime {
namespace {

using runtime_api::kCommandDescriptor;

CommandMessage& load_message_header(CommandMessage* message) {
  mark_helper_access(to_address(message), sizeof *message, kTouched | kInput);
  return *message;
}

std::string load_message_bytes(CommandMessage* message) {
  const uint64_t size = load_message_header(message).size;
  mark_helper_access(to_address(message->get_bytes()), size, kTouched | kInput);
  return {message->get_bytes(), size};
}

// libc's send and recv use the thread descriptor. The segment has not marked that of the running
// thread, so a memoizing process may not have loaded its bytes.
runtime_api::CommandReply send_command_query(const runtime_api::CommandQuery& query) {
  asm volatile("wrfsbase %0" : : "r"(guest_configuration.main_thread) : "memory");
  runtime_api::CommandReply reply;
  if (!runtime_api::send_message(kCommandDescriptor, query) ||
      !runtime_api::receive_message(kCommandDescriptor, reply) || reply.hash != query.hash) {
    exit_with_error("the executor did not answer the query for a command");
  }
  asm volatile("wrfsbase %0" : : "r"(get_control_block().thread_pointer) : "memory");
  return reply;
}

}  // namespace

extern "C" uint64_t heddle_on_get_command_request(CommandMessage* last,
                                                  runtime_api::CommandRequest* request,
                                                  char* input) {
  if (call_kernel(SYS_fcntl, kCommandDescriptor, F_GETFD) < 0) return 0;
  runtime_api::CommandQuery query{.messages = {load_message_bytes(last)}};
  if (last->previous != nullptr) query.previous_hash = load_message_header(last->previous).hash;
  const ContentHash hash =
      chain_hashes({query.previous_hash[0], query.previous_hash[1]},
                   hash_content(query.messages.front().data(), query.messages.front().size()));
  query.hash = {hash.low, hash.high};
  store_guest_bytes(&last->hash, &query.hash, sizeof query.hash);

  runtime_api::CommandReply reply = send_command_query(query);
  if (reply.needs_all_messages) {
    for (CommandMessage* message = last; (message = message->previous) != nullptr;) {
      query.messages.push_back(load_message_bytes(message));
    }
    std::ranges::reverse(query.messages);
    query.previous_hash = {};
    reply = send_command_query(query);
  }
  store_guest_bytes(request, &reply.request, sizeof reply.request);
  store_guest_bytes(input, reply.input.data(), reply.input.size());
  return 1;
}

}  // namespace heddle::runtime
