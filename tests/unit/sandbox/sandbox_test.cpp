#include <arpa/inet.h>
#include <fcntl.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <optional>

#include "base/error.h"
#include "base/subprocess.h"
#include "execution/sandbox/address_layout.h"
#include "execution/sandbox/process_activity.h"
#include "execution/sandbox/sandboxed_process.h"

namespace heddle {
namespace {

class SandboxTest : public testing::Test {
 protected:
  SandboxTest() {
    write_file_atomically(private_file_, "private");
    write_file_atomically(readable_file_, "readable");
    std::array<int, 2> ends{};
    EXPECT_EQ(pipe(ends.data()), 0);
    output_reader_.reset(ends[0]);
    output_writer_.reset(ends[1]);
  }

  SandboxOptions make_options(const std::string& action, const std::string& argument = "") const {
    return {.command = {PROBE_PATH, action, argument},
            .descriptors = {{STDOUT_FILENO, output_writer_.get()}},
            .readable_paths = {PROBE_PATH, "/lib", "/lib64", readable_file_, scratch_.get_path()},
            .working_directory = scratch_.get_path()};
  }

  int run_probe(const std::string& action, const std::string& argument = "") const {
    return SandboxedProcess(make_options(action, argument)).wait_for_exit().exit_code;
  }

  // Returns once all probes and their children have ended.
  std::string read_output() {
    output_writer_.reset();
    return read_descriptor(output_reader_.get(), "output");
  }

  static int run_unconfined_probe(const std::string& action, const std::string& argument) {
    return wait_for_process(spawn_process({.command = {PROBE_PATH, action, argument}}));
  }

  TemporaryDirectory scratch_;
  TemporaryDirectory outside_;
  std::filesystem::path private_file_ = outside_.get_path() / "private";
  std::filesystem::path readable_file_ = outside_.get_path() / "readable";
  FileDescriptor output_reader_;
  FileDescriptor output_writer_;
};

TEST_F(SandboxTest, ReadsOnlyPermittedFiles) {
  EXPECT_EQ(run_probe("read", readable_file_), 0);
  EXPECT_EQ(run_unconfined_probe("read", private_file_), 0);
  EXPECT_EQ(run_probe("read", private_file_), EACCES);
  EXPECT_EQ(run_probe("read", "/proc/" + std::to_string(getpid()) + "/mem"), EACCES);
}

TEST_F(SandboxTest, IsKilledFirstWhenMemoryRunsOut) {
  const std::string own_score = read_file("/proc/self/oom_score_adj");
  const SandboxedProcess process(make_options("pause"));
  EXPECT_EQ(read_file("/proc/" + std::to_string(process.get_process_id()) + "/oom_score_adj"),
            "1000\n");
  EXPECT_EQ(read_file("/proc/self/oom_score_adj"), own_score);
}

// Expected failure. memory.oom.group kills every process in the control group of the victim.
TEST_F(SandboxTest, HasItsOwnControlGroup) {
  const SandboxedProcess process(make_options("pause"));
  const std::string groups =
      read_file("/proc/" + std::to_string(process.get_process_id()) + "/cgroup");
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(groups, read_file("/proc/self/cgroup")), "groups");
}

TEST_F(SandboxTest, WritesNoFile) {
  EXPECT_EQ(run_probe("write", "output"), EACCES);
  EXPECT_EQ(run_probe("write", outside_.get_path() / "output"), EACCES);

  const auto permissions = std::filesystem::status(readable_file_).permissions();
  for (const char* action : {"write", "open_truncating", "truncate", "unlink", "link"}) {
    EXPECT_NE(run_probe(action, readable_file_), 0) << action;
  }
  run_probe("chmod", readable_file_);
  EXPECT_EQ(std::filesystem::status(readable_file_).permissions(), permissions);
  EXPECT_EQ(read_file(readable_file_), "readable");
}

TEST_F(SandboxTest, CannotConnectToAListeningPort) {
  const FileDescriptor listener(socket(AF_INET, SOCK_STREAM, 0));
  sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  ASSERT_EQ(bind(listener.get(), reinterpret_cast<sockaddr*>(&address), size), 0);
  ASSERT_EQ(listen(listener.get(), 2), 0);
  ASSERT_EQ(getsockname(listener.get(), reinterpret_cast<sockaddr*>(&address), &size), 0);
  const std::string port = std::to_string(ntohs(address.sin_port));

  EXPECT_EQ(run_unconfined_probe("connect", port), 0);
  EXPECT_EQ(run_probe("connect", port), EPERM);
}

TEST_F(SandboxTest, SignalsAndTracesNoOtherProcess) {
  const SandboxedProcess other(make_options("pause"));
  const std::string other_id = std::to_string(other.get_process_id());
  EXPECT_EQ(run_unconfined_probe("signal", other_id), 0);
  EXPECT_EQ(run_probe("signal", other_id), EPERM);
  EXPECT_EQ(run_probe("signal", "-" + other_id), EPERM);
  EXPECT_EQ(run_probe("trace", other_id), EPERM);
}

TEST_F(SandboxTest, AbortEndsTheProcess) { EXPECT_GT(run_probe("abort"), 128); }

TEST_F(SandboxTest, InheritsOnlyTheListedDescriptors) {
  EXPECT_EQ(run_probe("use_descriptor", "1"), 0);
  EXPECT_EQ(run_probe("use_descriptor", std::to_string(output_writer_.get())), EBADF);
}

TEST_F(SandboxTest, AddressesAndRandomBytesRepeat) {
  ASSERT_EQ(run_probe("print_layout"), 0);
  ASSERT_EQ(run_probe("print_layout"), 0);
  const std::string output = read_output();
  EXPECT_EQ(output.substr(0, output.size() / 2), output.substr(output.size() / 2));
  EXPECT_LT(std::stoull(output, nullptr, 16) - kLibraryBaseAddress, 16U << 20) << output;
  EXPECT_TRUE(output.ends_with(" 0")) << "the vDSO is visible: " << output;
}

TEST_F(SandboxTest, DescendantsEndWithTheProcess) {
  EXPECT_EQ(run_probe("orphan"), 0);
  EXPECT_EQ(read_output(), "");
}

TEST_F(SandboxTest, EndsWithTheParentProcess) {
  EXPECT_EXIT(
      {
        const SandboxedProcess process(make_options("pause"));
        _exit(0);
      },
      testing::ExitedWithCode(0), "");
  EXPECT_EQ(read_output(), "");
}

TEST_F(SandboxTest, OutlivesTheCreatingThread) {
  std::optional<SandboxedProcess> process;
  std::thread([&] { process.emplace(make_options("pause")); }).join();
  kill(process->get_process_id(), SIGTERM);
  EXPECT_EQ(process->wait_for_exit().exit_code, 128 + SIGTERM);
}

TEST_F(SandboxTest, MissingExecutableThrows) {
  SandboxOptions options = make_options("pause");
  options.command.front() = outside_.get_path() / "missing";
  EXPECT_THROW(SandboxedProcess{options}, Error);
}

TEST_F(SandboxTest, ActivityIsMeasuredPerProcessGroup) {
  EXPECT_TRUE(measure_group_activity(getpgrp()).is_busy);
  SandboxedProcess process(make_options("read", readable_file_));
  process.wait_for_exit();
  EXPECT_FALSE(measure_group_activity(process.get_process_id()).is_busy);
}

}  // namespace
}  // namespace heddle
