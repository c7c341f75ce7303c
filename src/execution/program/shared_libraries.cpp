#include "execution/program/shared_libraries.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <sstream>

#include "base/error.h"
#include "base/subprocess.h"
#include "execution/program/manifest.h"

namespace heddle {

std::vector<SharedLibrary> list_shared_libraries(const LibraryQuery& query) {
  // glibc loads libgcc_s.so.1 with dlopen in pthread_exit, so no DT_NEEDED entry has to name it.
  const ProcessOutput listing = capture_process_output(
      {.command = {query.loader, std::filesystem::canonical(query.executable)},
       .environment = {{"LD_TRACE_LOADED_OBJECTS=1", "LD_PRELOAD=libgcc_s.so.1",
                        "LD_LIBRARY_PATH=" + query.search_path}},
       .working_directory = query.working_directory});
  if (listing.exit_code != 0) {
    throw Error(ErrorCode::kInvalidInput,
                fmt::format("the dynamic loader cannot load {} (exit code {}); rebuild it",
                            query.executable.string(), listing.exit_code));
  }

  // A line is "\tNAME => PATH (ADDRESS)", "\tNAME => not found" or "\tPATH (ADDRESS)".
  constexpr std::string_view kArrow = " => ";
  std::vector<SharedLibrary> libraries;
  std::istringstream lines(listing.output);
  for (std::string line; std::getline(lines, line);) {
    if (!line.starts_with('\t')) continue;
    line = line.substr(0, line.rfind(" (0x")).substr(1);
    const size_t arrow_index = line.find(kArrow);
    const std::filesystem::path name = line.substr(0, arrow_index);
    const std::string path =
        arrow_index == std::string::npos ? line : line.substr(arrow_index + kArrow.size());
    if (path == "not found") {
      throw Error(ErrorCode::kInvalidInput,
                  fmt::format("{} needs the shared library {}, which was not found; add its "
                              "directory to LD_LIBRARY_PATH or rebuild the program",
                              query.executable.string(), name.string()));
    }
    if (name == "linux-vdso.so.1" || path == query.loader) continue;
    libraries.push_back({name.filename(), query.working_directory / path});
  }
  libraries.push_back({std::string(kLoaderName), query.loader});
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
