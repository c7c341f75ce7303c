#include "compiler/wrapper/plugin_cache.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <unistd.h>

#include <cstdlib>
#include <set>
#include <vector>

#include "base/error.h"
#include "base/file.h"
#include "base/hash.h"
#include "base/subprocess.h"

namespace heddle::compiler {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kClangVersionPrefix = "clang version ";
constexpr const char* kCacheVariable = "HEDDLE_PLUGIN_CACHE";

// The first line is "[VENDOR ]clang version 19.1.7 ..." or "DRIVER (PACKAGE) 14.2.0 ...".
Compiler parse_version_output(const std::string& output) {
  const std::string line = output.substr(0, output.find('\n'));
  if (const size_t index = line.find(kClangVersionPrefix); index != std::string::npos) {
    return {"", true, std::atoi(&line[index + kClangVersionPrefix.size()]), line};
  }
  const size_t index = line.find(") ");
  if (index == std::string::npos) return {.build_name = line};
  return {"", false, std::atoi(&line[index + 1]), line.substr(line.find(' ') + 1)};
}

std::string query_compiler(const std::string& command, const char* option) {
  const std::string output = capture_process_output({.command = {command, option}}).output;
  return output.substr(0, output.find('\n'));
}

const char* get_family_name(const Compiler& compiler) {
  return compiler.is_clang ? "clang" : "gcc";
}

fs::path get_cache_directory() {
  for (const auto& [variable, suffix] :
       {std::pair{kCacheVariable, ""}, std::pair{"XDG_CACHE_HOME", "heddle/plugins"},
        std::pair{"HOME", ".cache/heddle/plugins"}}) {
    const char* value = std::getenv(variable);
    if (value == nullptr || *value == 0) continue;
    fs::path directory = fs::absolute(value) / suffix;
    std::error_code error;
    fs::create_directories(directory, error);
    if (!error) return directory;
    throw Error(ErrorCode::kInvalidInput,
                fmt::format("cannot create the plugin cache {}: {}; set {} to a writable directory",
                            directory.string(), error.message(), kCacheVariable));
  }
  throw Error(ErrorCode::kInvalidInput,
              fmt::format("HOME is not set; set {} to a writable directory", kCacheVariable));
}

// The common sources come first, since GCC's headers poison names that the standard headers use.
std::vector<fs::path> list_source_files(const Compiler& compiler, const fs::path& root) {
  std::vector<fs::path> files;
  for (const fs::path& directory :
       {root / "runtime_api", root / "compiler", root / "compiler" / get_family_name(compiler)}) {
    for (const fs::path& path : std::set<fs::path>(fs::directory_iterator(directory), {})) {
      if (path.has_extension()) files.push_back(path);
    }
  }
  return files;
}

fs::path find_plugin_headers(const Compiler& compiler) {
  // Clang's resource directory is PREFIX/lib/clang/VERSION.
  fs::path directory = compiler.is_clang
                           ? query_compiler(compiler.command, "-print-resource-dir") + "/../../.."
                           : query_compiler(compiler.command, "-print-file-name=plugin");
  directory /= "include";
  if (fs::exists(directory / (compiler.is_clang ? "llvm/Pass.h" : "gcc-plugin.h"))) {
    return directory;
  }
  const std::string version = std::to_string(compiler.major_version);
  throw Error(
      ErrorCode::kInvalidInput,
      fmt::format("{} has no plugin headers, which Heddle needs to instrument code; install {} "
                  "(Debian, Ubuntu) or {} (Fedora, RHEL)",
                  compiler.command,
                  compiler.is_clang ? "llvm-" + version + "-dev" : "gcc-" + version + "-plugin-dev",
                  compiler.is_clang ? "llvm-devel" : "gcc-plugin-devel"));
}

// One translation unit parses the compiler's headers once.
void build_plugin(const Compiler& compiler, const fs::path& source_root, const fs::path& plugin) {
  const std::string partial_plugin = plugin.string() + ".partial";
  const fs::path standard_library =
      query_compiler(compiler.command, "-print-file-name=libstdc++.so");
  const fs::path headers = find_plugin_headers(compiler);
  std::vector<std::string> command = {compiler.command, "-I", headers, "-I", source_root};
  // GCC's headers, in PREFIX/lib/gcc/TARGET/VERSION/plugin/include, need PREFIX/include/gmp.h.
  if (!compiler.is_clang)
    command.push_back("-idirafter" + (headers / "../../../../../../include").string());
  for (const fs::path& file : list_source_files(compiler, source_root)) {
    if (file.extension() == ".cpp") command.insert(command.end(), {"-include", file});
  }
  command.insert(command.end(), {"-std=c++20", "-w", "-fno-rtti", "-fvisibility-inlines-hidden"});
  command.insert(command.end(), {"-fPIC", "-shared", "-xc++", "/dev/null", "-o", partial_plugin});
  command.insert(command.end(),
                 {"-lstdc++", "-Xlinker",
                  "-rpath=" + fs::weakly_canonical(standard_library).parent_path().string()});
  if (capture_process_output({.command = command}).exit_code != 0) {
    throw Error(ErrorCode::kInvalidInput,
                fmt::format("{} cannot compile Heddle's plugin; install the C++ compiler and "
                            "library of that version, and GMP's headers for GCC",
                            compiler.command));
  }
  write_file_durably(plugin, read_file(partial_plugin));
  fs::remove(partial_plugin);
}

}  // namespace

Compiler identify_compiler(const std::string& command) {
  Compiler compiler = parse_version_output(query_compiler(command, "--version"));
  compiler.command = command;
  const auto [min_version, max_version] = compiler.is_clang ? std::pair{14, 22} : std::pair{11, 16};
  if (compiler.major_version < min_version || compiler.major_version > max_version) {
    throw Error(
        ErrorCode::kInvalidInput,
        fmt::format("{} has the version \"{}\", but Heddle needs GCC 11 to 16 or Clang 14 to 22",
                    command, compiler.build_name));
  }
  return compiler;
}

fs::path provide_plugin(const Compiler& compiler, const fs::path& library_directory) {
  const char* family = get_family_name(compiler);
  const fs::path installed_directory = library_directory / "heddle" / family;
  if (parse_version_output(read_file(installed_directory / "version.txt")).build_name ==
      compiler.build_name) {
    return installed_directory / fmt::format("heddle_{}_plugin.so", family);
  }

  const fs::path source_root = library_directory / "heddle/plugin_sources";
  std::string key = compiler.build_name;
  for (const fs::path& file : list_source_files(compiler, source_root)) key += read_file(file);
  // GCC requires a plugin's file name to be an identifier.
  fs::path plugin =
      get_cache_directory() / fmt::format("heddle_{}{}_{}.so", family, compiler.major_version,
                                          compute_content_hash(key).substr(0, 16));
  if (fs::exists(plugin)) return plugin;
  const FileDescriptor lock = open_file(plugin.string() + ".lock", O_WRONLY | O_CREAT);
  if (flock(lock.get(), LOCK_EX) != 0) throw_system_error("lock the plugin cache");
  if (!fs::exists(plugin)) build_plugin(compiler, source_root, plugin);
  return plugin;
}

}  // namespace heddle::compiler
