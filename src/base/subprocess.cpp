#include "base/subprocess.h"

#include <fcntl.h>
#include <sched.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "base/file.h"

namespace heddle {

std::vector<char*> make_pointer_array(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

pid_t spawn_process(const ProcessOptions& options) {
  const std::string& program = options.command.at(0);
  const std::vector<char*> arguments = make_pointer_array(options.command);
  std::vector<char*> environment;
  if (options.environment) environment = make_pointer_array(*options.environment);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  const std::array sources = {options.input_descriptor, options.output_descriptor,
                              options.error_descriptor};
  for (int target = STDIN_FILENO; target <= STDERR_FILENO; ++target) {
    if (sources[target] >= 0) posix_spawn_file_actions_adddup2(&actions, sources[target], target);
  }
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  if (!options.working_directory.empty()) {
    posix_spawn_file_actions_addchdir_np(&actions, options.working_directory.c_str());
  }

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  short flags = POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF;
  if (options.starts_session) flags |= POSIX_SPAWN_SETSID;
  posix_spawnattr_setflags(&attributes, flags);

  pid_t process_id = 0;
  const int error_number =
      posix_spawnp(&process_id, program.c_str(), &actions, &attributes, arguments.data(),
                   options.environment ? environment.data() : environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) {
    errno = error_number;
    throw_system_error("run " + program);
  }
  return process_id;
}

void execute_program(const std::vector<std::string>& command) {
  execvp(command.at(0).c_str(), make_pointer_array(command).data());
  throw_system_error("run " + command[0]);
}

int wait_for_process(pid_t process_id) {
  int status = 0;
  if (TEMP_FAILURE_RETRY(waitpid(process_id, &status, 0)) < 0) {
    throw_system_error("wait for process " + std::to_string(process_id));
  }
  return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}

ProcessOutput capture_process_output(ProcessOptions options) {
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0) throw_system_error("create a pipe");
  const FileDescriptor read_end(descriptors[0]);
  FileDescriptor write_end(descriptors[1]);
  options.output_descriptor = write_end.get();
  const pid_t process_id = spawn_process(options);
  write_end.reset();
  std::string output = read_descriptor(read_end.get(), "the output of " + options.command[0]);
  return {.exit_code = wait_for_process(process_id), .output = std::move(output)};
}

unsigned get_available_core_count() {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof(cores), &cores) != 0) throw_system_error("read the CPU affinity");
  return CPU_COUNT(&cores);
}

}  // namespace heddle
