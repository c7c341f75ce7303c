#include "execution/executor/process_setup.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdlib>
#include <map>

#include "execution/executor/memory_budget.h"
#include "execution/program/suppressions.h"
#include "runtime_api/wire.h"

namespace heddle {
namespace {

// Makes glibc select the same string and math functions, and probe the same library directories, on
// all x86-64-v3 CPUs. Without POPCNT it does not name Intel's platform "haswell". With rseq the
// kernel would write the CPU number into thread-local storage.
constexpr const char* kGlibcTunables =
    "glibc.cpu.hwcaps=-AVX512F,-AVX512CD,-AVX512BW,-AVX512DQ,-AVX512VL,-AVX512ER,-AVX512PF,-RTM,"
    "-FMA4,-ERMS,-POPCNT,-SHSTK,-IBT,-Prefer_No_VZEROUPPER,-Prefer_ERMS,-Prefer_FSRM,-Slow_SSE4_2,"
    "AVX_Fast_Unaligned_Load,Fast_Unaligned_Load,Fast_Unaligned_Copy"
    ":glibc.cpu.x86_data_cache_size=0x8000:glibc.cpu.x86_shared_cache_size=0x1000000"
    ":glibc.cpu.x86_non_temporal_threshold=0xc00000:glibc.pthread.rseq=0";

runtime_api::InputTree describe_input_tree(const Manifest& manifest) {
  runtime_api::InputTree tree{.undeclared_paths = manifest.undeclared_paths};
  for (const ProgramFile& input : manifest.input_files) {
    tree.entries.push_back(
        {input.name, input.mode, S_ISREG(input.mode) ? input.hash : input.link_target});
  }
  return tree;
}

// Returns as many arguments as `arguments`, with room for them. Equal placeholders let programs
// share a process, so the room is rounded up.
std::vector<std::string> make_placeholders(const std::vector<std::string>& arguments) {
  constexpr size_t kSizeUnit = 256;
  size_t total_size = 0;
  for (const std::string& argument : arguments) total_size += argument.size();
  std::vector<std::string> placeholders(arguments.size());
  if (!arguments.empty()) placeholders.back().assign((total_size / kSizeUnit + 1) * kSizeUnit, ' ');
  return placeholders;
}

}  // namespace

bool ignores_memoization_cost() { return std::getenv("HEDDLE_IGNORE_MEMOIZATION_COST") != nullptr; }

SandboxOptions make_sandbox_options(const ProgramImage& image, runtime_api::Mode mode,
                                    const std::vector<std::string>& arguments) {
  const Manifest& manifest = image.get_manifest();
  SandboxOptions options{.command = make_placeholders(arguments),
                         .readable_paths = image.get_readable_paths(),
                         .working_directory = image.get_input_directory(),
                         .permits_debugger = mode == runtime_api::Mode::kDebug};
  options.command.insert(options.command.begin(),
                         fmt::format("{}{}", kImagePath, image.get_executable_name()));

  std::map<std::string, std::string> variables = manifest.environment;
  variables.emplace("HOME", runtime_api::kWorkingDirectoryLink);
  for (const char* name : {"TMPDIR", "TEST_TMPDIR"}) variables.emplace(name, "/tmp");
  variables[runtime_api::kControlVariable] = "1";
  variables["GLIBC_TUNABLES"] = kGlibcTunables;
  variables["LD_BIND_NOW"] = "1";
  variables["LD_LIBRARY_PATH"] = fmt::format("{}lib", kImagePath);
  for (const std::string& name : manifest.child_executable_names) {
    variables["LD_PRELOAD"] += fmt::format("{}lib/{}:", kImagePath, name);
  }
  for (const auto& [name, value] : variables) {
    options.environment.push_back(fmt::format("{}={}", name, value));
  }
  return options;
}

bool send_configuration(int socket, const Manifest& manifest, runtime_api::Mode mode,
                        bool is_long_test, const runtime_api::DeathRules& death_rules) {
  const int memoizer_count =
      (manifest.monitored_code.empty() ? 1 : 2) * (manifest.settings.has_crash_faults() ? 2 : 1);
  const runtime_api::Configuration configuration{
      mode,
      manifest.settings,
      describe_input_tree(manifest),
      get_job_memory_budget_bytes() / memoizer_count,
      !manifest.accepted_code.empty() || std::ranges::any_of(manifest.suppressions, is_race_rule),
      manifest.accepted_code,
      is_long_test,
      manifest.fault_free_code,
      manifest.monitored_code.empty(),
      death_rules,
      ignores_memoization_cost()};
  if (!runtime_api::send_message(socket, configuration)) return false;
  if (!runtime_api::is_monitor_mode(mode)) return true;
  std::vector<runtime_api::MonitoredModule> modules;
  modules.reserve(manifest.monitored_code.size());
  for (const MonitoredCode& code : manifest.monitored_code) {
    modules.push_back({code.library_name, code.boundaries});
  }
  return runtime_api::send_message(socket, modules);
}

}  // namespace heddle
