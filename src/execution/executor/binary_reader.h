// Queries on the ELF and DWARF data of a program. A sandboxed copy of this executable answers them,
// so that malformed data can neither crash the caller nor reach its keys.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "execution/program/frame.h"
#include "execution/sandbox/sandboxed_process.h"

namespace heddle {

// Not thread-safe. Starts its process on first use, and again after a failure. The methods throw
// kPermissionDenied if the data is at fault, and kUnavailable otherwise.
class BinaryReader {
 public:
  explicit BinaryReader(std::vector<std::filesystem::path> readable_paths)
      : readable_paths_(std::move(readable_paths)) {}

  // As DebugInfo::find_frames.
  std::vector<Frame> find_frames(const std::filesystem::path& path, uint64_t address);
  // Returns the demangled symbol at `address` and the offset in it, such as "queue+8", or "".
  std::string find_symbol_name(const std::filesystem::path& path, uint64_t address);
  // As ElfFile::read_section.
  std::string read_section(const std::filesystem::path& path, std::string_view name);

 private:
  void start_process();
  template <typename Response>
  Response send_query(const auto& query);

  const std::vector<std::filesystem::path> readable_paths_;
  FileDescriptor socket_;
  std::unique_ptr<SandboxedProcess> process_;
};

}  // namespace heddle
