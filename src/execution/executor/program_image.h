// A program's code in a directory that the test process sees as kImagePath on every machine. Equal
// paths give equal initial stacks and equal allocations in the dynamic loader.
#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/file.h"
#include "execution/commands/command_server.h"
#include "execution/executor/file_verifier.h"
#include "execution/executor/process_pool.h"
#include "execution/program/program.h"
#include "runtime_api/messages.h"

namespace heddle {

inline constexpr int kImageDescriptor = 201;
inline constexpr std::string_view kImagePath = "/proc/self/fd/201/";

// The code or the input files of any number of programs.
struct ImageDirectory {
  explicit ImageDirectory(const std::filesystem::path& work_directory)
      : directory(std::filesystem::absolute(work_directory)) {}
  ~ImageDirectory() { ProcessPool::get_instance().end_processes(directory.get_path()); }

  const TemporaryDirectory directory;
  std::vector<std::filesystem::path> link_targets;
  // For Manifest::commands, which a test process cannot read.
  std::optional<TemporaryDirectory> command_directory;
  std::vector<std::filesystem::path> command_paths;  // That directory and its links' targets.
  FileVerifier file_verifier;  // It has every file that a test process can read here.
  std::string sharing_name;    // From FileVerifier::share_files, or empty.
};

// Both create a subdirectory of `work_directory`. They throw Error, also if a file does not have
// the hash that the manifest names. The first has bin/ and lib/. The second has the content of each
// input file, named by its hash, which the runtime maps into its in-memory file system.
std::unique_ptr<ImageDirectory> create_code_directory(const Program& program,
                                                      const std::filesystem::path& work_directory);
std::unique_ptr<ImageDirectory> create_input_directory(const Program& program,
                                                       const std::filesystem::path& work_directory);

class ProgramImage {
 public:
  ProgramImage(const Program& program, const std::filesystem::path& work_directory);
  ProgramImage(Manifest manifest, std::shared_ptr<ImageDirectory> code,
               std::shared_ptr<ImageDirectory> inputs);

  const Manifest& get_manifest() const { return manifest_; }
  const std::filesystem::path& get_directory() const { return code_->directory.get_path(); }
  // The real working directory of a test process.
  const std::filesystem::path& get_input_directory() const { return inputs_->directory.get_path(); }

  // Relative to get_directory() or kImagePath.
  std::string get_executable_name() const { return get_executable_name(manifest_); }
  static std::string get_executable_name(const Manifest& manifest);
  static std::string get_library_name(const ProgramFile& library);

  // Returns both directories and the targets of the symbolic links.
  const std::vector<std::filesystem::path>& get_readable_paths() const { return readable_paths_; }

  bool has_commands() const { return code_->command_directory.has_value(); }
  // The image must have commands, and must outlive the result.
  std::unique_ptr<CommandServer> create_command_server(bool may_reuse_replies) const;

  // As runtime_api::Session::has_slow_time. TestProcess determines it before it returns a result.
  enum class TimeScale : uint8_t { kUnknown, kDefault, kSlow };
  TimeScale get_time_scale() const { return *time_scale_; }
  void set_time_scale(TimeScale scale) const { *time_scale_ = scale; }

  // Two images have the same name only if they verify the same inodes.
  std::string get_sharing_name() const { return code_->sharing_name + inputs_->sharing_name; }
  // As FileVerifier::verify_files.
  void verify_files(VerificationDepth depth) const;

  // As runtime_api::Configuration::is_long_test. TestProcess determines it when a schedule first
  // reaches a limit on steps.
  enum class Length : uint8_t { kUnknown, kShort, kLong, kTooLongToMemoize };
  Length get_length() const { return *length_; }
  void set_length(Length length) const { *length_ = length; }

  // Null until a child has failed in some schedule. TestProcess then determines them.
  std::shared_ptr<const runtime_api::DeathRules> get_death_rules() const { return *death_rules_; }
  void set_death_rules(runtime_api::DeathRules rules) const {
    *death_rules_ = std::make_shared<const runtime_api::DeathRules>(std::move(rules));
  }

 private:
  Manifest manifest_;
  std::shared_ptr<ImageDirectory> code_;
  std::shared_ptr<ImageDirectory> inputs_;
  std::vector<std::filesystem::path> readable_paths_;
  std::unique_ptr<std::atomic<TimeScale>> time_scale_ = std::make_unique<std::atomic<TimeScale>>();
  std::unique_ptr<std::atomic<Length>> length_ = std::make_unique<std::atomic<Length>>();
  std::unique_ptr<CommandCache> command_cache_ = std::make_unique<CommandCache>();
  using SharedDeathRules = std::atomic<std::shared_ptr<const runtime_api::DeathRules>>;
  std::unique_ptr<SharedDeathRules> death_rules_ = std::make_unique<SharedDeathRules>();
};

}  // namespace heddle
