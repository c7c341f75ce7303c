#include "execution/executor/binary_reader.h"

#include <fmt/core.h>
#include <link.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <map>
#include <set>

#include "base/error.h"
#include "base/text.h"
#include "execution/program/debug_info.h"
#include "runtime_api/wire.h"

namespace heddle {
namespace {

constexpr const char* kReaderVariable = "HEDDLE_BINARY_READER";
// It stays valid if the installation is replaced.
constexpr const char* kOwnExecutablePath = "/proc/self/exe";
constexpr int kReaderDescriptor = 3;
constexpr int kQueryCpuLimitSeconds = 30;
constexpr int kQueryTimeoutSeconds = 300;
constexpr rlim_t kReaderMemoryLimitBytes = rlim_t{6} << 30;

enum class BinaryQueryKind : uint8_t { kFrames, kSymbolName, kSection };

struct BinaryQuery {
  BinaryQueryKind kind = BinaryQueryKind::kFrames;
  std::string path;
  uint64_t address = 0;
  std::string section_name;

  void visit_fields(auto& visit) { visit(kind, path, address, section_name); }
};

struct OpenBinary {
  explicit OpenBinary(const std::filesystem::path& path) : file(path) {}

  std::string find_symbol_name(uint64_t address) const {
    const ElfSymbol* symbol = file.find_symbol(address);
    if (symbol == nullptr) return "";
    std::string name = demangle_name(symbol->name);
    if (address != symbol->address) name += fmt::format("+{}", address - symbol->address);
    return name;
  }

  ElfFile file;
  DebugInfo debug_info{file};
};

void answer_binary_queries() {
  const rlim_t max_bytes =
      std::stoull(read_file("/proc/self/statm")) * getpagesize() + kReaderMemoryLimitBytes;
  const rlimit memory_limit{max_bytes, max_bytes};
  setrlimit(RLIMIT_AS, &memory_limit);
  std::map<std::string, OpenBinary> binaries;
  for (BinaryQuery query; runtime_api::receive_message(kReaderDescriptor, query);) {
    const itimerval cpu_limit{.it_value = {.tv_sec = kQueryCpuLimitSeconds}};
    setitimer(ITIMER_PROF, &cpu_limit, nullptr);
    OpenBinary& binary = binaries.try_emplace(query.path, query.path).first->second;
    if (query.kind == BinaryQueryKind::kFrames) {
      runtime_api::send_message(kReaderDescriptor, binary.debug_info.find_frames(query.address));
    } else if (query.kind == BinaryQueryKind::kSymbolName) {
      runtime_api::send_message(kReaderDescriptor, binary.find_symbol_name(query.address));
    } else {
      const std::string bytes(binary.file.read_section(query.section_name));
      runtime_api::send_message(kReaderDescriptor, bytes);
    }
  }
}

// The entry point of the reader's process, in every executable that uses a BinaryReader.
[[gnu::constructor]] void run_reader_if_requested() {
  if (std::getenv(kReaderVariable) == nullptr) return;
  answer_binary_queries();  // An exception aborts the process, which the caller reports.
  std::_Exit(0);
}

std::set<std::filesystem::path> list_own_library_directories() {
  std::set<std::filesystem::path> directories;
  dl_iterate_phdr(
      [](dl_phdr_info* library, size_t /*size*/, void* output) {
        std::error_code error;
        const std::filesystem::path target = std::filesystem::canonical(library->dlpi_name, error);
        if (error) return 0;
        static_cast<decltype(directories)*>(output)->insert(
            {target.parent_path(), std::filesystem::absolute(library->dlpi_name).parent_path()});
        return 0;
      },
      &directories);
  return directories;
}

}  // namespace

void BinaryReader::start_process() {
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    throw_system_error("create the socket of the ELF reader");
  }
  socket_.reset(sockets[0]);
  const FileDescriptor child_socket(sockets[1]);
  const timeval timeout{.tv_sec = kQueryTimeoutSeconds};
  setsockopt(socket_.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);

  SandboxOptions options{.command = {kOwnExecutablePath},
                         .descriptors = {{kReaderDescriptor, child_socket.get()}},
                         .readable_paths = readable_paths_,
                         .working_directory = "/",
                         .has_fixed_addresses = false};
  options.readable_paths.emplace_back(kOwnExecutablePath);
  std::string search_path;
  for (const std::filesystem::path& directory : list_own_library_directories()) {
    options.readable_paths.push_back(directory);
    search_path += (search_path.empty() ? "" : ":") + directory.string();
  }
  options.environment = {fmt::format("{}=1", kReaderVariable), "LD_LIBRARY_PATH=" + search_path};
  process_ = std::make_unique<SandboxedProcess>(options);
}

template <typename Response>
Response BinaryReader::send_query(const auto& query) {
  if (!process_) start_process();
  Response response;
  if (runtime_api::send_message(socket_.get(), query) &&
      runtime_api::receive_message(socket_.get(), response)) {
    return response;
  }
  process_->kill_process();
  const int exit_code = std::exchange(process_, nullptr)->wait_for_exit().exit_code;
  const int signal = exit_code - 128;
  const bool is_data_fault = signal == SIGSEGV || signal == SIGABRT || signal == SIGPROF;
  throw Error(is_data_fault ? ErrorCode::kPermissionDenied : ErrorCode::kUnavailable,
              fmt::format("the reader of the ELF and DWARF data of {} ended with exit code {}{}",
                          quote_text(std::filesystem::path(query.path).filename().string()),
                          exit_code, is_data_fault ? "; rebuild that file" : ""));
}

std::vector<Frame> BinaryReader::find_frames(const std::filesystem::path& path, uint64_t address) {
  return send_query<std::vector<Frame>>(BinaryQuery{BinaryQueryKind::kFrames, path, address});
}

std::string BinaryReader::find_symbol_name(const std::filesystem::path& path, uint64_t address) {
  return send_query<std::string>(BinaryQuery{BinaryQueryKind::kSymbolName, path, address});
}

std::string BinaryReader::read_section(const std::filesystem::path& path, std::string_view name) {
  return send_query<std::string>(
      BinaryQuery{BinaryQueryKind::kSection, path, 0, std::string(name)});
}

}  // namespace heddle
