// The runtime's entry point. It runs before every other constructor, suspends the dynamic loader as
// the guest's main thread, and serves the executor's requests.

#include <cpuid.h>
#include <csignal>

#include "runtime/guest/kernel/modelled_calls.h"
#include "runtime/guest/libc/operand_checks.h"
#include "runtime/guest/libstdcxx/library_hooks.h"
#include "runtime/guest/state.h"
#include "runtime/host/detect/accepted_code.h"
#include "runtime/host/machine/native/real_mappings.h"
#include "runtime/host/machine/native/signals.h"
#include "runtime/host/machine/native/virtual_cpu.h"
#include "runtime/host/machine/native/watched_accesses.h"
#include "runtime/host/scheduler/fault_offers.h"
#include "runtime/host/scheduler/service_executor.h"
#include "runtime/host/server/guest_state.h"
#include "runtime/host/server/schedule_runner.h"
#include "runtime/host/server/sessions.h"
#include "runtime/host/server/start_image_writer.h"
#include "runtime/host/shadow/marks.h"
#include "runtime/host/shadow/monitored_code.h"
#include "runtime/host/support/framework_code.h"
#include "runtime/host/support/unwinder.h"
#include "runtime/host/x86/libc_imports.h"
#include "runtime_api/wire.h"

namespace heddle::runtime {
namespace {

using runtime_api::kControlDescriptor;

constexpr uint64_t kHostStackSize = 8 * kMebibyte;

char** initial_environment = nullptr;

bool is_controlled_by_executor() {
  const std::string assignment = std::string(runtime_api::kControlVariable) + "=";
  for (char** entry = initial_environment; *entry != nullptr; ++entry) {
    if (std::string_view(*entry).starts_with(assignment)) return true;
  }
  return false;
}

[[noreturn]] void run_standalone(const Context& start) {
  configure_guest({.max_step_accesses = UINT64_MAX, .max_steps = UINT32_MAX, .race_check = false},
                  false);
  initialize_kernel_model({});
  runtime_api::ScheduleResult result;
  create_native_runner(start)->run_schedule({}, {}, result);
  if (!result.detail.empty()) exit_with_error(result.detail.c_str());
  const Request& last_request = get_control_block().request;
  if (result.findings.empty() || result.findings.front().kind == Outcome::kExitCode) {
    exit_process(result.findings.empty() ? 0 : static_cast<int>(last_request.value));
  }
  const runtime_api::RawFinding& finding = result.findings.front();
  print_error((finding.location.empty() ? "heddle runtime" : finding.location) + ": " +
              finding.message + "\n");
  call_kernel(SYS_kill, call_kernel(SYS_getpid), SIGABRT);
  exit_process(1);
}

void receive_monitored_code(runtime_api::Mode mode) {
  std::vector<runtime_api::MonitoredModule> modules;
  if (!runtime_api::receive_message(kControlDescriptor, modules)) {
    exit_with_error("the executor sent no list of monitored code");
  }
  monitor_code(modules, mode == runtime_api::Mode::kMonitorReplay
                            ? MonitorMarking::kExclusive
                            : MonitorMarking::kAsInstrumented);
}

[[noreturn]] void serve_executor(const Context& start) {
  runtime_api::Configuration configuration;
  if (!runtime_api::send_message(kControlDescriptor, runtime_api::Hello{}) ||
      !runtime_api::receive_message(kControlDescriptor, configuration)) {
    exit_with_error("HEDDLE_CONTROL is set, but no executor answers");
  }
  if (runtime_api::is_monitor_mode(configuration.mode)) {
    receive_monitored_code(configuration.mode);
    configuration.settings.race_check = true;
    configuration.settings.leak_check = false;
  }
  configure_guest(configuration.settings, true);
  guest_configuration.has_race_rules = configuration.has_race_rules;
  guest_configuration.is_long_test = configuration.is_long_test;
  guest_configuration.may_batch_atomics = configuration.may_batch_atomics;
  guest_configuration.has_store_steps = configuration.death_rules.has_store_steps;
  if (configuration.has_race_rules) enable_repeated_callbacks();
  initialize_kernel_model(configuration.inputs);
  remove_process_randomness();
  RealMappings::find_loaded_objects();
  set_death_rules(configuration.death_rules);
  replace_machine_dependent_instructions();
  redirect_libc_imports();
  redirect_accepted_code(configuration.accepted_code, guest_configuration.has_store_steps);
  set_fault_free_code(configuration.fault_free_code);
  install_library_hooks();
  install_operand_checks();
  if (guest_configuration.failure_formats != 0) read_framework_symbols();
  save_start_image();
  serve_sessions(configuration, start, guest_process.start.arguments);
}

bool can_query_used_state() {
  constexpr uint32_t kExtendedStateLeaf = 13;
  constexpr uint32_t kUsedStateBit = 4;
  std::array<uint32_t, 4> words{};
  __cpuid_count(kExtendedStateLeaf, 1, words[0], words[1], words[2], words[3]);
  return (words[0] & kUsedStateBit) != 0;
}

[[noreturn]] void run_host() {
  heddle_can_query_used_state = can_query_used_state();
  const Context start = get_control_block().context;
  map_thread_area(0);
  install_signal_handlers();
  // The unwinder initializes a table in guest memory on its first call.
  unwind_stack(start);
  if (is_controlled_by_executor()) serve_executor(start);
  run_standalone(start);
}

// The program's ifunc resolvers are instrumented and run before all constructors. The loader
// relocates the runtime first, so this resolver precedes them. It cannot call libc.
extern "C" decltype(&run_host) heddle_prepare_callbacks() {
  // The loader calls a resolver once per relocation.
  if (page_tracker == nullptr) {
    map_address_space();
    page_tracker = new PageTracker;
    get_control_block().access_budget = INT64_MAX;
  }
  return run_host;
}

[[gnu::ifunc("heddle_prepare_callbacks")]] void enter_host();

[[gnu::constructor(101)]] void start_runtime(int argument_count, char** arguments,
                                             char** environment) {
  resolve_libc_functions();
  // A snapshot that precedes __libc_start_main needs these for the roots of the leak check.
  guest_process.start = {.argument_count = argument_count, .arguments = arguments};
  initial_environment = environment;
  heddle_start_host(enter_host, to_address(reserve_host_memory(kHostStackSize)) + kHostStackSize);
}

}  // namespace
}  // namespace heddle::runtime
