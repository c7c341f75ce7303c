// The guest's copy of a command's transcript; see runtime_api/commands.h.
#pragma once

#include "runtime_api/commands.h"

namespace heddle::runtime {

// `size` bytes follow it.
struct CommandMessage {
  char* get_bytes() { return reinterpret_cast<char*>(this + 1); }

  CommandMessage* previous;
  uint64_t size;
  runtime_api::TranscriptHash hash;  // Of the transcript through this message. The host sets it.
};

// Guest: a helper that stores the request that follows `last`, and its input. Returns false if the
// program has no commands.
extern "C" [[gnu::visibility("hidden")]] bool heddle_get_command_request(
    CommandMessage* last, runtime_api::CommandRequest* request, char* input);

}  // namespace heddle::runtime
