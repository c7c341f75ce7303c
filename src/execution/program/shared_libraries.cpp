#include "execution/program/shared_libraries.h"

#include <elf.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <fstream>
#include <future>
#include <optional>
#include <set>
#include <sstream>

#include "base/duration.h"
#include "base/error.h"
#include "base/text.h"
#include "execution/program/elf_file.h"
#include "execution/program/manifest.h"
#include "execution/sandbox/sandboxed_process.h"

namespace heddle {
namespace {

constexpr size_t kMaxLoaderOutputBytes = size_t{64} << 20;
constexpr int64_t kLoaderWaitIntervalMs = 100;
constexpr std::string_view kMissingLibraryPath = "not found";

struct LoaderTrace {
  int exit_code = 0;
  std::vector<SharedLibrary> libraries;  // With the names and paths that the loader has printed.
  std::set<std::filesystem::path> tried_paths;
  std::string error_message;
};

bool has_file_signature(const std::filesystem::path& path, std::string_view signature) {
  std::error_code error;
  std::string bytes(signature.size(), '\0');
  return std::filesystem::is_regular_file(path, error) &&
         std::ifstream(path).read(bytes.data(), std::ssize(bytes)) && bytes == signature;
}

// A library is "\tNAME => PATH (ADDRESS)", "\tNAME => not found" or "\tPATH (ADDRESS)". A line of
// LD_DEBUG is "PID:\tTEXT".
void parse_loader_line(std::string line, LoaderTrace& trace) {
  if (line.starts_with('\t')) {
    constexpr std::string_view kArrow = " => ";
    line = line.substr(0, line.rfind(" (0x")).substr(1);
    const size_t arrow_index = line.find(kArrow);
    trace.libraries.push_back(
        {line.substr(0, arrow_index),
         arrow_index == std::string::npos ? line : line.substr(arrow_index + kArrow.size())});
    const std::string& name = trace.libraries.back().name;
    if (name.find('/') != std::string::npos) trace.tried_paths.insert(name);
  } else if (line.find('\t') == std::string::npos) {
    trace.error_message = line.substr(0, PATH_MAX);
  } else {
    for (const std::string_view label : {" trying file=", " search cache="}) {
      const size_t index = line.find(label);
      if (index != std::string::npos) trace.tried_paths.insert(line.substr(index + label.size()));
    }
  }
}

// Subtracts each started wait interval from `remaining_ms`, so a pause of this process costs only
// one.
LoaderTrace run_loader(const LibraryQuery& query,
                       const std::set<std::filesystem::path>& readable_paths,
                       int64_t& remaining_ms) {
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) throw_system_error("create a pipe");
  const FileDescriptor reader(pipe_ends[0]);
  FileDescriptor writer(pipe_ends[1]);
  // glibc loads libgcc_s.so.1 with dlopen in pthread_exit, so no DT_NEEDED entry has to name it.
  SandboxedProcess process(
      {.command = {query.loader, std::filesystem::canonical(query.executable)},
       .environment = {"LD_TRACE_LOADED_OBJECTS=1", "LD_DEBUG=libs", "LD_PRELOAD=libgcc_s.so.1",
                       "LD_LIBRARY_PATH=" + query.search_path},
       .descriptors = {{STDOUT_FILENO, writer.get()}, {STDERR_FILENO, writer.get()}},
       .readable_paths = {readable_paths.begin(), readable_paths.end()},
       .working_directory = std::filesystem::absolute(query.working_directory / "."),
       .has_fixed_addresses = false,
       .keeps_read_capability = true});
  writer.reset();
  std::future<LoaderTrace> result = std::async(std::launch::async, [&] {
    std::istringstream lines(
        read_descriptor(reader.get(), "the dynamic loader's output", kMaxLoaderOutputBytes));
    LoaderTrace trace{.exit_code = process.wait_for_exit().exit_code};
    for (std::string line; std::getline(lines, line);) parse_loader_line(line, trace);
    return trace;
  });
  while (remaining_ms > 0) {
    remaining_ms -= kLoaderWaitIntervalMs;
    if (result.wait_for(std::chrono::milliseconds(kLoaderWaitIntervalMs)) ==
        std::future_status::ready) {
      return result.get();
    }
  }
  process.kill_process();
  throw Error(ErrorCode::kInvalidInput,
              fmt::format("the dynamic loader {} has not listed the libraries of {} within {}; "
                          "check the program's interpreter and audit libraries",
                          quote_text(query.loader.string()), query.executable.string(),
                          format_duration(query.timeout_ms)));
}

// The program selects the loader and its audit libraries, so they must not read the user's files.
// Each run may therefore read only the ELF files and loader caches that an earlier run has tried.
LoaderTrace trace_dependencies(const LibraryQuery& query) {
  std::set<std::filesystem::path> readable_paths{query.executable,
                                                 query.working_directory / query.loader};
  int64_t remaining_ms = query.timeout_ms;
  while (true) {
    LoaderTrace trace = run_loader(query, readable_paths, remaining_ms);
    const size_t previous_count = readable_paths.size();
    for (const std::filesystem::path& tried_path : trace.tried_paths) {
      const std::filesystem::path path = query.working_directory / tried_path;
      for (const char* signature : {ELFMAG, "glibc-ld.so.cache", "ld.so-1.7.0"}) {
        if (has_file_signature(path, signature)) readable_paths.insert(path);
      }
    }
    if (readable_paths.size() == previous_count) return trace;
  }
}

}  // namespace

std::vector<SharedLibrary> list_shared_libraries(const LibraryQuery& query) {
  const std::filesystem::path loader_path = query.working_directory / query.loader;
  if (!ElfFile(loader_path).get_interpreter().empty()) {
    throw Error(ErrorCode::kInvalidInput,
                fmt::format("the interpreter {} of {} is no dynamic loader; rebuild the program",
                            quote_text(query.loader.string()), query.executable.string()));
  }
  const LoaderTrace trace = trace_dependencies(query);
  if (trace.exit_code != 0) {
    throw Error(ErrorCode::kInvalidInput,
                fmt::format("the dynamic loader cannot load {} (exit code {}{}{}); rebuild it",
                            query.executable.string(), trace.exit_code,
                            trace.error_message.empty() ? "" : ": ",
                            escape_terminal_text(trace.error_message)));
  }
  std::vector<SharedLibrary> libraries;
  for (const auto& [name, path] : trace.libraries) {
    if (name == "linux-vdso.so.1" || path == query.loader) continue;
    // The listing is untrusted, and the listed files are uploaded.
    if (path == kMissingLibraryPath ||
        !has_file_signature(query.working_directory / path, ELFMAG)) {
      throw Error(ErrorCode::kInvalidInput,
                  fmt::format("{} needs the shared library {}, which was not found; add its "
                              "directory to LD_LIBRARY_PATH or rebuild the program",
                              query.executable.string(), escape_terminal_text(name)));
    }
    const std::string file_name = std::filesystem::path(name).filename();
    if (std::ranges::count(libraries, file_name, &SharedLibrary::name) > 0) {
      throw Error(ErrorCode::kInvalidInput,
                  fmt::format("{} needs two shared libraries with the file name {}; rename one",
                              query.executable.string(), escape_terminal_text(file_name)));
    }
    libraries.push_back({file_name, query.working_directory / path});
  }
  libraries.push_back({std::string(kLoaderName), loader_path});
  return libraries;
}

bool is_system_library(std::string_view name) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {kLoaderName, kRuntimeLibraryName, "libatomic.so.1", "libc.so.6", "libdl.so.2",
       "libgcc_s.so.1", "libm.so.6", "libmvec.so.1", "libpthread.so.0", "librt.so.1",
       "libstdc++.so.6", "libc++.so.1", "libc++abi.so.1", "libunwind.so.1"});
  const bool serves_runtime = name.starts_with("libZydis.so") || name.starts_with("libZycore.so");
  return serves_runtime || std::ranges::find(kNames, name) != kNames.end();
}

}  // namespace heddle
