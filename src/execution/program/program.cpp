#include "execution/program/program.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstdlib>

#include "base/error.h"
#include "base/file.h"
#include "base/hash.h"
#include "base/text.h"
#include "execution/program/accepted_races.h"
#include "execution/program/code_audit.h"
#include "execution/program/command_set.h"
#include "execution/program/elf_file.h"
#include "execution/program/file_hashes.h"
#include "execution/program/input_files.h"
#include "execution/program/libtool_wrapper.h"
#include "execution/program/shared_libraries.h"
#include "execution/program/suppressions.h"
#include "execution/program/uninstrumented_code.h"
#include "runtime_api/messages.h"

namespace heddle {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxArgumentBytes = 100'000;  // Of all arguments and environment variables.

template <typename... Arguments>
[[noreturn]] void reject_program(fmt::format_string<Arguments...> format, Arguments&&... values) {
  throw Error(ErrorCode::kInvalidInput, fmt::format(format, std::forward<Arguments>(values)...));
}

// Returns the `search_path` of the current directory for a loader that runs in `directory`. An
// empty element is the current directory, and the loader expands $ORIGIN to an absolute path.
std::string rebase_search_path(std::string_view search_path, const fs::path& directory) {
  const fs::path current_directory =
      fs::relative(fs::current_path(), fs::absolute(directory / "."));
  std::string result;
  for (size_t start = 0; !search_path.empty() && start <= search_path.size();) {
    const size_t end = std::min(search_path.find_first_of(":;", start), search_path.size());
    const std::string_view element = search_path.substr(start, end - start);
    const bool has_origin = element.starts_with("$ORIGIN") || element.starts_with("${ORIGIN}");
    if (start != 0) result += ':';
    result += has_origin ? std::string(element) : (current_directory / element).string();
    start = end + 1;
  }
  return result;
}

class ProgramLoader {
 public:
  explicit ProgramLoader(const ProgramSource& source) : source_(source) {}

  Program load_files() {
    Manifest& manifest = program_.manifest;
    fs::path path = source_.base_directory / get_command_name();
    if (!fs::is_regular_file(path)) {
      reject_program("{} {}; build it with heddle-cc or heddle-c++, or correct the path",
                     get_command_name(),
                     fs::exists(path) ? "is not a regular file" : "does not exist");
    }
    if (std::optional<LibtoolProgram> wrapped = read_libtool_wrapper(path)) {
      path = std::move(wrapped->path);
      wrapper_search_path_ = std::move(wrapped->search_path);
    }
    const ElfFile executable(path);
    const std::vector<SharedLibrary> libraries =
        resolve_libraries(executable, path, get_command_name());
    const auto runtime_entry =
        std::ranges::find(libraries, kRuntimeLibraryName, &SharedLibrary::name);
    if (runtime_entry == libraries.end()) {
      reject_program("{} has no Heddle runtime; rebuild it with heddle-c++ or heddle-cc",
                     get_command_name());
    }

    manifest.executable = add_file(path.filename(), path);
    binaries_.push_back({manifest.executable.name, ElfFile(path)});
    for (const SharedLibrary& library : libraries) add_library(library);
    add_input_files();
    add_commands();
    if (std::ranges::none_of(binaries_, has_instrumentation, &NamedBinary::file)) {
      reject_program(
          "{} has no instrumented code; compile its sources, too, with heddle-c++ or "
          "heddle-cc",
          get_command_name());
    }
    audit_program_code(binaries_, ElfFile(runtime_entry->path), source_.allow_uninstrumented,
                       manifest);
    if (!source_.suppressions_file.empty()) {
      manifest.suppressions = parse_suppressions(
          read_file(source_.base_directory / source_.suppressions_file), source_.suppressions_file);
    }
    manifest.accepted_code = find_accepted_code(binaries_, manifest.suppressions);
    if (source_.settings.faults != 0) {
      manifest.fault_free_code = find_fault_free_code(binaries_, manifest.suppressions);
    }
    if (source_.settings.has_crash_faults()) {
      manifest.recovery_arguments = source_.recovery_arguments;
    }
    return std::move(program_);
  }

 private:
  const std::string& get_command_name() const { return source_.command.front(); }

  // Returns no libraries unless `executable` itself links the runtime. As an indirect dependency
  // the runtime would follow libc in the search order, and would interpose nothing.
  std::vector<SharedLibrary> resolve_libraries(const ElfFile& executable, const fs::path& path,
                                               const std::string& name) {
    if (!links_runtime(path)) return {};
    if (executable.get_interpreter().empty()) {
      reject_program("{} is a shared library; name an executable", name);
    }
    // The race detector does not cover the low addresses at which it would be loaded.
    if (!executable.is_position_independent()) {
      reject_program("{} is not position-independent; rebuild it without -no-pie and -fno-pie",
                     name);
    }
    LibraryQuery query{path, executable.get_interpreter(), source_.base_directory};
    if (source_.environment.contains(kSearchPathVariable)) {
      query.search_path = source_.environment.at(kSearchPathVariable);
    } else if (const char* inherited = std::getenv(kSearchPathVariable)) {
      query.search_path = rebase_search_path(inherited, source_.base_directory);
    }
    if (!wrapper_search_path_.empty()) {
      query.search_path =
          wrapper_search_path_ + (query.search_path.empty() ? "" : ":") + query.search_path;
    }
    return list_shared_libraries(query);
  }

  ProgramFile add_file(const std::string& name, const fs::path& path) {
    const fs::path canonical_path = fs::canonical(path);
    if (fs::file_size(canonical_path) > kDefaultMaxFileBytes) {
      reject_program("{} exceeds the limit of {} bytes", path.string(), kDefaultMaxFileBytes);
    }
    ProgramFile file{name, source_.file_hashes != nullptr
                               ? source_.file_hashes->get_hash(canonical_path)
                               : compute_file_hash(canonical_path)};
    program_.paths_by_hash.emplace(file.hash, canonical_path);
    return file;
  }

  void add_input_files() {
    Manifest& manifest = program_.manifest;
    manifest.input_files = list_input_files(source_);
    manifest.undeclared_paths = list_undeclared_paths(source_, manifest.input_files);
    for (ProgramFile& input : manifest.input_files) {
      const fs::path path = find_input_source(source_, input.name);
      if (S_ISREG(input.mode)) input.hash = add_file(input.name, path).hash;
    }
  }

  // All executables of the program share their libraries.
  void add_library(const SharedLibrary& library) {
    if (library.name.starts_with("libtsan.")) {
      reject_program("{} links {}; remove -fsanitize=thread from its link options",
                     get_command_name(), library.name);
    }
    std::vector<ProgramFile>& libraries = program_.manifest.libraries;
    const ProgramFile file = add_file(library.name, library.path);
    if (const auto other = std::ranges::find(libraries, file.name, &ProgramFile::name);
        other != libraries.end()) {
      if (other->hash == file.hash) return;
      reject_program("{} and its `commands` need two different files with the name {}; rename one",
                     get_command_name(), quote_text(file.name));
    }
    libraries.push_back(file);
    if (!is_system_library(library.name))
      binaries_.push_back({library.name, ElfFile(library.path)});
  }

  void add_child_executable(const fs::path& path) {
    Manifest& manifest = program_.manifest;
    const std::string name = path.filename();
    if (add_file(name, path) == manifest.executable ||
        std::ranges::count(manifest.child_executable_names, name) != 0)
      return;
    // LD_PRELOAD separates its paths by those characters.
    if (name == manifest.executable.name || name.find_first_of(" :") != std::string::npos) {
      reject_program(
          "the file name of the command {} is that of the program, or has a space or a colon; "
          "rename it",
          quote_text(path.string()));
    }
    const std::vector<SharedLibrary> libraries =
        resolve_libraries(ElfFile(path), path, path.string());
    add_library({name, path});
    manifest.child_executable_names.push_back(name);
    for (const SharedLibrary& library : libraries) add_library(library);
  }

  bool imports_any(std::initializer_list<std::string_view> names) const {
    return std::ranges::any_of(binaries_, [&](const NamedBinary& binary) {
      const std::vector<std::string_view>& imports = binary.file.get_imported_names();
      return std::ranges::find_first_of(imports, names) != imports.end();
    });
  }

  void add_commands() {
    std::vector<fs::path> paths;
    for (const fs::path& path : find_declared_commands(source_)) {
      links_runtime(path) ? add_child_executable(path) : paths.push_back(path);
    }
    std::vector<fs::path> input_paths;
    for (const fs::path& path : find_input_executables(source_, program_.manifest.input_files)) {
      if (!links_runtime(path)) {
        input_paths.push_back(path);
      } else if (imports_any({"execl", "execle", "execlp", "execv", "execve", "execvp", "execvpe",
                              "posix_spawn", "posix_spawnp"})) {
        add_child_executable(path);
      }
    }
    if (paths.empty() && !imports_any({"system", "popen"})) return;
    std::ranges::copy(input_paths, std::back_inserter(paths));
    program_.manifest.commands =
        collect_commands(source_, paths, std::bind_front(&ProgramLoader::add_file, this));
  }

  const ProgramSource& source_;
  Program program_;
  std::string wrapper_search_path_;
  std::vector<NamedBinary> binaries_;
};

}  // namespace

void check_command(const ProgramSource& source) {
  if (source.command.empty() || source.command.front().empty()) {
    reject_program("the command is empty; name the test program");
  }
  if (source.settings.has_crash_faults() && source.recovery_arguments.empty()) {
    reject_program(
        "the faults crash and power_loss start the program again to check its files; set "
        "recovery_arguments or --recovery-argument to the arguments of that start");
  }
  std::string all_text;
  for (const std::string& argument : source.command) all_text += argument + ' ';
  for (const std::string& argument : source.recovery_arguments) all_text += argument + ' ';
  for (const auto& [name, value] : source.environment) {
    if (name.empty() || name.find('=') != std::string::npos) {
      reject_program("{} is not a valid environment variable name", quote_text(name));
    }
    if ((name.starts_with("LD_") && name != kSearchPathVariable) || name == "GLIBC_TUNABLES" ||
        name == runtime_api::kControlVariable) {
      reject_program("Heddle controls the environment variable {}; remove it", quote_text(name));
    }
    all_text.append(name).append(value);
  }
  if (all_text.find('\0') != std::string::npos) {
    reject_program("an argument or environment variable contains a NUL character; remove it");
  }
  if (all_text.size() > kMaxArgumentBytes) {
    reject_program("the arguments and environment exceed {} bytes; pass the data in an input file",
                   kMaxArgumentBytes);
  }
}

Program load_program(const ProgramSource& source) {
  check_command(source);
  Program program;
  try {
    program = ProgramLoader(source).load_files();
  } catch (const fs::filesystem_error& error) {
    reject_program("cannot read {}: {}", error.path1().string(), error.code().message());
  }
  Manifest& manifest = program.manifest;
  manifest.settings = source.settings;
  return replace_command(std::move(program), source);
}

Program replace_command(Program program, const ProgramSource& source) {
  Manifest& manifest = program.manifest;
  manifest.arguments.assign(source.command.begin() + 1, source.command.end());
  manifest.environment = source.environment;
  manifest.environment.erase(kSearchPathVariable);
  return program;
}

void check_loaded(const Manifest& manifest) {
  if (!manifest.load_error.empty())
    reject_program("the program was not loaded: {}", manifest.load_error);
}

Program locate_program(Manifest manifest, const fs::path& artifact_directory) {
  Program program{std::move(manifest)};
  for (const std::string& hash : list_file_hashes(program.manifest)) {
    program.paths_by_hash.emplace(hash, fs::absolute(artifact_directory / hash));
  }
  return program;
}

}  // namespace heddle
