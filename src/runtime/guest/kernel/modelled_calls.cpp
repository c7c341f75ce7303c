#include "runtime/guest/kernel/modelled_calls.h"

#include <sys/mman.h>
#include <unistd.h>

#include "runtime/guest/heap/mappings.h"
#include "runtime/guest/kernel/core/call_table.h"
#include "runtime/guest/kernel/descriptors/open_file.h"
#include "runtime/guest/kernel/files/initial_files.h"
#include "runtime/guest/kernel/signals.h"
#include "runtime/guest/libc/cancellation_points.h"
#include "runtime/guest/sync/cancellation.h"

namespace heddle::runtime {
namespace {

// More than the handlers use, unless they follow many symbolic links.
constexpr uint64_t kHandlerStackBytes = 1536;

struct alignas(kPageSize) CallIndex {
  std::array<const ModelledCall*, 512> calls_by_number;
};

constinit CallIndex call_index{};

// Makes the call's step, if it has one. Returns false if the real kernel must execute the call.
bool begin_call(CallScope scope, const uint64_t* arguments, bool is_stream_write) {
  if (scope == CallScope::kThread) return true;
  const char* path = to_pointer<char>(arguments[scope == CallScope::kRelativePath ? 1 : 0]);
  const auto descriptor = static_cast<int>(arguments[0]);
  if (scope == CallScope::kDescriptor ||
      (scope == CallScope::kRelativePath && (!is_user_address(path) || *path == 0))) {
    const bool is_real = !has_modelled_files() && find_file_or_path(descriptor) == nullptr;
    if (!is_real || descriptor > STDERR_FILENO) begin_descriptor_step(descriptor, is_stream_write);
    return !is_real;
  }
  const bool has_path = scope == CallScope::kPath || scope == CallScope::kRelativePath;
  if (!has_path || !is_unscheduled_path(path)) begin_step(nullptr);
  return scope == CallScope::kProcess || has_modelled_files();
}

// Removes what the handler left below the stack pointer, and starts a new segment.
[[gnu::always_inline]] inline int64_t end_model_segment(int64_t result) {
  asm volatile("lea %c0(%%rsp), %%rdi; mov %1, %%ecx; rep stosb"
               :
               : "i"(-kHandlerStackBytes), "i"(kHandlerStackBytes), "a"(0)
               : "rdi", "rcx", "memory");
  if (result > 0) record_hidden_change();
  return static_cast<int64_t>(
      call_service(Service::kReturnValue, nullptr, static_cast<uint64_t>(result)));
}

ssize_t run_direct_call(uint64_t number, uint32_t descriptor, const void* buffer, size_t size) {
  const SystemCall call{number, {descriptor, to_address(buffer), size}};
  int64_t result = run_modelled_call(call, true);
  if (result == kNotModelled) result = call_service(Service::kSystemCall, &call);
  return result < 0 ? report_through_errno(-result) : result;
}

}  // namespace

void initialize_kernel_model(const runtime_api::InputTree& inputs) {
  for (const CallList& calls :
       {kDescriptorCalls, kTransferCalls,     kPipeCalls,      kCounterCalls,  kPollCalls,
        kEpollCalls,      kOpenCalls,         kDirectoryCalls, kMetadataCalls, kMappingCalls,
        kConnectionCalls, kMessageCalls,      kOptionCalls,    kSignalCalls,   kAttributeCalls,
        kTimerCalls,      kAsynchronousCalls, kRingCalls,      kProcessCalls,  kWaitCalls,
        kExecCalls}) {
    for (const ModelledCall& call : calls) call_index.calls_by_number[call.number] = &call;
  }
  create_initial_files(inputs);
}

const ModelledCall* find_modelled_call(uint64_t number) {
  const auto& calls = call_index.calls_by_number;
  return number < calls.size() ? calls[number] : nullptr;
}

int64_t run_modelled_call(const SystemCall& call, bool is_direct_call) {
  const ModelledCall* model = find_modelled_call(call.number);
  if (model == nullptr) return kNotModelled;
  const bool is_cancellable = is_direct_call || is_cancellation_point(call.number);
  const bool is_stream_write = !is_direct_call && call.number == SYS_write;
  int64_t result = 0;
  do {
    KernelThread& thread = get_kernel_thread();  // A signal handler may have forked.
    thread.has_made_step = false;
    thread.current_call = &call;
    const bool is_modelled = begin_call(model->scope, call.arguments, is_stream_write);
    thread.current_call = nullptr;
    if (is_cancellable && get_guest_thread().cancellation.is_requested) pthread_testcancel();
    if (!is_modelled) return kNotModelled;
    thread.call_name = model->name;
    thread.is_direct_call = is_direct_call;
    thread.current_call = &call;
    result = model->handler(call.arguments);
    thread.current_call = nullptr;
    if (thread.has_made_step) result = end_model_segment(result);
    if (result == -ECANCELED) exit_if_cancelled(ECANCELED);
  } while (deliver_signals(result));
  return result == -kRestartError ? -EINTR : result;
}

bool has_modelled_files() { return guest_configuration.is_sandboxed; }

int64_t forward_call(uint64_t number, const std::array<uint64_t, 6>& arguments) {
  const auto& [first, second, third, fourth, fifth, sixth] = arguments;
  const SystemCall call{number, {first, second, third, fourth, fifth, sixth}};
  if (const std::optional<int64_t> result = emulate_mapping_call(call)) return *result;
  return static_cast<int64_t>(call_service(Service::kSystemCall, &call));
}

void write_program_output(std::string_view text, bool is_standard_error) {
  heddle_write_output(text.data(), text.size());
  observe_output(is_standard_error ? 2 : 1, text);
}

HEDDLE_EXPORT ssize_t read(int descriptor, void* buffer, size_t size) {
  return run_direct_call(SYS_read, descriptor, buffer, size);
}

HEDDLE_EXPORT ssize_t write(int descriptor, const void* buffer, size_t size) {
  return run_direct_call(SYS_write, descriptor, buffer, size);
}

HEDDLE_EXPORT int close(int descriptor) {
  return run_direct_call(SYS_close, descriptor, nullptr, 0);
}

}  // namespace heddle::runtime
