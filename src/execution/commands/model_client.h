// The requests of a command to the kernel model of its schedule.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "runtime_api/commands.h"
#include "runtime_api/messages.h"

namespace heddle {

// Thrown when a command does what is not modelled.
struct CommandRefusal {
  std::string cause;
  runtime_api::Limit limit = runtime_api::kNoLimit;
  bool depends_on_machine = false;
};

// The descriptor of an open file in the model. The file is closed after its last use.
using ModelFile = std::shared_ptr<const int>;

// Builds a request, argument by argument.
class ModelRequest {
 public:
  using Kind = runtime_api::CommandRequest::Kind;

  explicit ModelRequest(Kind kind) { reply_.request.kind = kind; }
  // A system call that uses `working_directory` for relative paths.
  ModelRequest(uint64_t number, const ModelFile& working_directory, uint32_t umask);

  ModelRequest& add_number(uint64_t number);
  // These three add a pointer. The text gets a terminator, and a request has at most one output.
  ModelRequest& add_input(std::string_view bytes);
  ModelRequest& add_text(const std::string& text);
  ModelRequest& add_output(uint64_t size, bool is_counted = false);
  // As add_input for the only input, which is also the output.
  ModelRequest& add_updated_input(std::string_view bytes);

  const runtime_api::CommandReply& get_reply() const { return reply_; }

 private:
  ModelRequest& add_pointer(uint64_t offset);

  runtime_api::CommandReply reply_;
  size_t argument_count_ = 0;
};

struct ModelResponse {
  int64_t result = 0;
  std::string output;
};

class ModelClient {
 public:
  // Sends a request and returns the guest's message. It throws if none will come.
  using Exchange = std::function<std::string(const runtime_api::CommandReply&)>;

  explicit ModelClient(Exchange exchange) : exchange_(std::move(exchange)) {}

  // First closes the files that are no longer used.
  ModelResponse send_request(const ModelRequest& request);
  // The result must not outlive this object.
  ModelFile adopt_file(int descriptor);

  // The model's copy of a shipped command. It has the right size, and its content once it is
  // opened.
  struct CommandCopy {
    ModelFile file;
    bool has_content = false;
  };
  CommandCopy& get_command_copy(const std::string& name) { return command_copies_[name]; }

 private:
  ModelResponse exchange_request(const ModelRequest& request);

  Exchange exchange_;
  std::vector<int> unused_descriptors_;
  std::map<std::string, CommandCopy> command_copies_;
};

}  // namespace heddle
