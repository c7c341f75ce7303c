// Translates a test process's addresses. The results depend on the program's files alone.
#pragma once

#include <deque>
#include <optional>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "execution/executor/binary_reader.h"
#include "execution/executor/program_image.h"
#include "execution/program/source_files.h"
#include "runtime_api/messages.h"

namespace heddle {

// Not thread-safe. Its methods throw as those of BinaryReader.
class Symbolizer {
 public:
  // Both arguments must outlive this object. `modules` may be filled later.
  Symbolizer(const ProgramImage& image, const std::vector<runtime_api::Module>& modules)
      : image_(image), modules_(modules) {}

  // Returns the frames of `stack`, with inlined calls, innermost first.
  std::vector<Frame> resolve_stack(const runtime_api::Stack& stack);

  // Returns the global variable or function at `address`, such as "queue+8", or an empty string.
  std::string find_symbol_name(uint64_t address);

  const SourceFiles& get_source_files();
  // Returns null unless heddle-cc has compiled the file of `frame`.
  const SourceFile* find_source_file(const Frame& frame);

  // Returns a hash of the program's source code or, if that is unknown, of its binaries.
  const std::string& get_code_hash();

 private:
  // Returns the file that is mapped at `address`, if any, and converts `address` to the file's own.
  std::filesystem::path find_module_file(uint64_t& address) const;
  std::filesystem::path get_module_path(const std::string& loaded_path) const;
  std::vector<Frame> resolve_address(uint64_t address);

  const ProgramImage& image_;
  const std::vector<runtime_api::Module>& modules_;
  BinaryReader reader_{image_.get_readable_paths()};
  std::deque<std::string> source_sections_;  // source_files_ points into them.
  std::optional<SourceFiles> source_files_;
  std::string code_hash_;
  std::unordered_map<uint64_t, std::vector<Frame>> frames_by_address_;
  std::unordered_map<uint64_t, std::string> symbol_names_by_address_;
};

// Returns the innermost frame of the program's own code, else the most informative one, or null.
const Frame* find_user_frame(std::span<const Frame> frames);

// Returns "log.h:88" for the user frame, its function if it has no line, or an empty string.
std::string format_location(std::span<const Frame> frames);

}  // namespace heddle
