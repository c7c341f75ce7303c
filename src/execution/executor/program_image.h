// A program's code in a directory that the test process sees as kImagePath on every machine. Equal
// paths give equal initial stacks and equal allocations in the dynamic loader.
#pragma once

#include <atomic>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/file.h"
#include "execution/executor/file_verifier.h"
#include "execution/program/program.h"

namespace heddle {

inline constexpr int kImageDescriptor = 201;
inline constexpr std::string_view kImagePath = "/proc/self/fd/201/";

class ProgramImage {
 public:
  // Creates bin/ and lib/ in a new subdirectory of `work_directory`, and the input files in
  // another. Throws Error, also if a file does not have the hash that the manifest names.
  ProgramImage(Program program, const std::filesystem::path& work_directory);

  const Manifest& get_manifest() const { return program_.manifest; }
  const std::filesystem::path& get_directory() const { return directory_.get_path(); }
  // The real working directory of a test process. It holds the content of each input file, named by
  // its hash, which the runtime maps into its in-memory file system.
  const std::filesystem::path& get_input_directory() const { return input_directory_.get_path(); }

  // Relative to get_directory() or kImagePath.
  std::string get_executable_name() const { return "bin/" + get_manifest().executable.name; }
  static std::string get_library_name(const ProgramFile& library);

  // Returns both directories and the targets of the symbolic links.
  const std::vector<std::filesystem::path>& get_readable_paths() const { return readable_paths_; }

  // It has every file that a test process can read.
  FileVerifier& get_file_verifier() { return file_verifier_; }

  // As runtime_api::Configuration::is_long_test. TestProcess determines it when a schedule first
  // reaches a limit on steps.
  enum class Length : uint8_t { kUnknown, kShort, kLong };
  Length get_length() const { return length_; }
  void set_length(Length length) const { length_ = length; }

 private:
  std::string read_verified_file(const ProgramFile& file) const;
  void install_redirected_binary(const ProgramFile& file, const std::string& name);

  Program program_;
  TemporaryDirectory directory_;
  TemporaryDirectory input_directory_;
  FileVerifier file_verifier_;
  std::vector<std::filesystem::path> readable_paths_;
  mutable std::atomic<Length> length_ = Length::kUnknown;
};

}  // namespace heddle
