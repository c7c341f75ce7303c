// The protocol for the commands of `system` and `popen`.
//
// The executor runs a command as real processes, and turns their system calls on files into
// requests. The guest executes each request in its kernel model, and answers it. The guest's
// messages, which are the start and the answers, form the command's transcript. The next request is
// a function of the transcript alone, so the guest gets it from a helper within a segment, and both
// the segment cache and the executor may cache it. See journal/commands.md.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

namespace heddle::runtime_api {

// A stream socket on which the runtime sends CommandQuery and receives CommandReply. Only a program
// with commands has it.
inline constexpr int kCommandDescriptor = 204;

// Requests name the open files of a command by descriptors from kFirstCommandFile up, which are
// not in the program's table. The first is its working directory, and the inherited files follow.
inline constexpr int kFirstCommandFile = 1 << 20;
inline constexpr uint32_t kMaxCommandFileCount = 1024;

// A request has a buffer of twice this size. Its input is at the start, and its output follows.
inline constexpr uint32_t kMaxCommandDataBytes = 64 << 10;

// The first message. `descriptor_count` numbers of the type int follow, then null-terminated
// strings: the path of the executable, `argument_count` arguments, and the environment.
struct CommandStart {
  int32_t process_id = 0;
  int32_t parent_id = 0;
  uint32_t umask = 0;
  uint32_t descriptor_count = 0;
  uint32_t argument_count = 0;
};

// Each later message is an int64_t result, followed by the output unless the result is negative.
struct CommandRequest {
  enum class Kind : uint32_t {
    kCall,  // The system call `number`, which does not block.
    // These two have the arguments descriptor, size and offset (or -1), and may give kWouldBlock.
    kRead,
    kWrite,
    kClose,     // Of the descriptor in the first argument.
    kReadTime,  // The result is the real time in nanoseconds.
    // Blocks until one of the pollfd entries of the input is ready, or for the nanoseconds in the
    // first argument unless that is UINT64_MAX. The result is the remaining time, or 0.
    kWait,
    kExit,    // The first process has ended with the wait status in the first argument.
    kEnd,     // As kExit, and no other process is left. It has no answer.
    kRefuse,  // The input is the cause, and the first argument a Limit. It has no answer.
  };

  // The result of a transfer that would block on a file without O_NONBLOCK.
  static constexpr int64_t kWouldBlock = -4096;

  Kind kind = Kind::kCall;
  uint32_t number = 0;
  std::array<uint64_t, 6> arguments{};
  uint32_t pointer_mask = 0;  // The arguments that are offsets in the buffer.
  uint32_t input_size = 0;
  uint32_t output_offset = kMaxCommandDataBytes;
  uint32_t output_size = 0;
  uint32_t is_output_counted = 0;  // If 1, the result is the size of the output.
  int32_t working_directory = kFirstCommandFile;
  uint32_t umask = 0;
};

// Identifies a transcript. The empty one has 0.
using TranscriptHash = std::array<uint64_t, 2>;

struct CommandQuery {
  TranscriptHash hash{};
  // Of the transcript without `messages`, which are the last one or all.
  TranscriptHash previous_hash{};
  std::vector<std::string> messages;

  void visit_fields(auto& visit) { visit(hash, previous_hash, messages); }
};

struct CommandReply {
  TranscriptHash hash{};
  bool needs_all_messages = false;  // If set, the runtime repeats its query with them.
  CommandRequest request;
  std::string input;

  void visit_fields(auto& visit) { visit(hash, needs_all_messages, request, input); }
};

}  // namespace heddle::runtime_api
