#include "execution/program/libtool_wrapper.h"

#include <fmt/core.h>

#include <fstream>

#include "base/error.h"

namespace heddle {

std::optional<LibtoolProgram> read_libtool_wrapper(const std::filesystem::path& path) {
  namespace fs = std::filesystem;
  constexpr size_t kMaxScriptBytes = 1 << 16;
  std::string text(kMaxScriptBytes, '\0');
  std::ifstream(path).read(text.data(), std::ssize(text));
  // Returns the text between the first `prefix` and the next `suffix`.
  const auto find_value = [&](std::string_view prefix, std::string_view suffix) {
    const size_t begin = text.find(prefix);
    if (begin == std::string::npos) return std::string();
    return text.substr(begin + prefix.size(),
                       text.find(suffix, begin + prefix.size()) - begin - prefix.size());
  };
  const std::string name = find_value(" - temporary wrapper script for ", "\n");
  if (!text.starts_with("#!") || name.empty()) return std::nullopt;

  LibtoolProgram program{fs::canonical(path).parent_path() / name,
                         find_value(" LD_LIBRARY_PATH=\"", ":$LD_LIBRARY_PATH\"")};
  // Where a run path overrides that variable, the script's first run links a copy.
  const std::string copy_name = find_value(" program=lt-'", "'");
  const fs::path original_path = program.path;
  if (!copy_name.empty()) program.path.replace_filename("lt-" + copy_name);
  if (!fs::exists(program.path) ||
      fs::last_write_time(program.path) < fs::last_write_time(original_path)) {
    throw Error(
        ErrorCode::kInvalidInput,
        fmt::format("{} is libtool's script for {}, which is missing or outdated; build it, "
                    "and run the script once",
                    path.string(), program.path.string()));
  }
  return program;
}

}  // namespace heddle
