#include <cerrno>
#include <csignal>
#include <cstdio>
#include <cstdlib>

#include "frontend/cli/arguments.h"
#include "frontend/cli/command_support.h"

namespace heddle {
namespace {

// A retry may succeed after such an error, and systemd restarts no node after kInvalidInput.
bool is_resource_error(int error_number) {
  return error_number == ENOSPC || error_number == EDQUOT || error_number == EIO ||
         error_number == EMFILE || error_number == ENFILE || error_number == ENOMEM;
}

ExitCode run_command_line(const std::vector<std::string>& words) {
  try {
    Arguments arguments;
    const Command command = parse_command_line(words, arguments);
    return command ? command(arguments) : ExitCode::kSuccess;
  } catch (const Error& error) {
    print_message(error.what());
    const bool is_input_error =
        error.get_code() == ErrorCode::kInvalidInput || error.get_code() == ErrorCode::kNotFound;
    return is_input_error ? ExitCode::kInvalidInput : ExitCode::kUnavailable;
  } catch (const std::filesystem::filesystem_error& error) {
    print_message("cannot use " + error.path1().string() + ": " + error.code().message());
    return is_resource_error(error.code().value()) ? ExitCode::kUnavailable
                                                   : ExitCode::kInvalidInput;
  } catch (const std::exception& error) {
    print_message(error.what());
    return ExitCode::kUnavailable;
  }
}

}  // namespace
}  // namespace heddle

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGCHLD, SIG_DFL);  // An inherited SIG_IGN would discard the exit status of children.
  // Without a DNS server, gRPC's default resolver, c-ares, times out on names in /etc/hosts.
  setenv("GRPC_DNS_RESOLVER", "native", /*overwrite=*/0);
  const heddle::ExitCode exit_code = heddle::run_command_line({argv + 1, argv + argc});
  // A thread of gRPC may still be connecting, and OpenSSL's exit handler would free its state.
  std::fflush(nullptr);
  std::_Exit(static_cast<int>(exit_code));
}
