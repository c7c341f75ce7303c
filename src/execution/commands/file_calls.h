// The system calls of a command that the kernel model answers, and those on its descriptors.
#pragma once

#include "execution/commands/command_paths.h"
#include "execution/commands/traced_process.h"

namespace heddle {

// Serves the pending call of one process. The functions throw CallError and CommandRefusal.
class FileCalls {
 public:
  FileCalls(TracedProcess& process, ModelClient& model, const CommandImage& image)
      : process_(process), model_(model), image_(image) {}

  // Refuses any other call. A write to a closed pipe gives EPIPE, and no signal yet.
  CallOutcome serve_call();

  // As poll with a timeout of 0. Sets PendingCall::awaited_files.
  int64_t poll_descriptors();
  // Returns up to `size` bytes of the regular file `file`, from `offset` on.
  std::string read_file_bytes(const ModelFile& file, uint64_t offset, uint64_t size);
  // Returns the first bytes of the model's file at `path`, if that may be executed.
  std::string read_executable_header(const std::string& path, uint64_t size);

 private:
  uint64_t get_argument(size_t index) const { return process_.get_argument(index); }
  int64_t send_request(const ModelRequest& request) { return model_.send_request(request).result; }
  int translate_descriptor(int number) const;
  std::string translate_path(std::string path, bool needs_content);
  int copy_command_file(const std::string& name, bool needs_content);

  int64_t forward_call(std::string_view parameters, size_t structure_size);
  ModelFile open_model_file(int base, const std::string& path, int flags, uint32_t mode);
  int64_t open_descriptor(int base, uint64_t path_address, int flags, uint32_t mode);
  int64_t create_pipe(int flags);
  int64_t replace_descriptor(int flags);
  int64_t close_descriptor_range();
  int64_t control_descriptor();
  int64_t control_device();
  int64_t lock_file();
  int64_t change_directory(int base, const std::string& path);
  CallOutcome transfer_bytes(bool is_write, bool is_vector, int64_t offset);

  TracedProcess& process_;
  ModelClient& model_;
  const CommandImage& image_;
};

}  // namespace heddle
