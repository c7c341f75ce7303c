// One run of a command, on a thread of its own, which is the tracer of its processes.
#pragma once

#include <condition_variable>
#include <exception>
#include <thread>

#include "execution/commands/process_tree.h"

namespace heddle {

class CommandExecution {
 public:
  struct Reply {
    runtime_api::CommandReply reply;
    bool is_last = false;
    bool depends_on_machine = false;
    double cpu_seconds = 0;  // Of the whole command and its tracer, if it has ended.
  };

  // `image` must outlive this object.
  explicit CommandExecution(const CommandImage& image);
  // Ends all processes of the command.
  ~CommandExecution();

  // Passes on the next message of the transcript, and returns the request that follows. Throws
  // Error, also if the peer of `socket` closes it meanwhile.
  Reply exchange_message(std::string message, int socket);

 private:
  void run_command();
  void post_reply(Reply reply);
  std::string take_message();

  const CommandImage& image_;
  TracerInterruption interruption_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::optional<std::string> message_;
  std::optional<Reply> reply_;
  std::exception_ptr error_;
  bool is_abandoned_ = false;
  std::thread thread_;
};

}  // namespace heddle
