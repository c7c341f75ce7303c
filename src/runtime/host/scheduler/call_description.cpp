#include "runtime/host/scheduler/call_description.h"

#include <cstdio>

#include "runtime/abi/kernel_command.h"
#include "runtime/guest/kernel/core/call_table.h"
#include "runtime/guest/kernel/descriptors/open_file.h"
#include "runtime/guest/kernel/faults/fault_policy.h"
#include "runtime/guest/kernel/files/inode.h"
#include "runtime/guest/kernel/modelled_calls.h"

namespace heddle::runtime {
namespace {

// Returns the indexes of the arguments that are paths.
std::vector<int> list_path_arguments(const ModelledCall& model) {
  if (model.scope == CallScope::kPath) return {0};
  if (model.scope == CallScope::kRelativePath) return {1};
  if (model.scope != CallScope::kFileSystem) return {};
  switch (model.number) {
    case SYS_getcwd:
    case SYS_umask:
      return {};
    case SYS_link:
    case SYS_symlink:
    case SYS_rename:
      return {0, 1};
    case SYS_symlinkat:
      return {0, 2};
    case SYS_linkat:
    case SYS_renameat:
    case SYS_renameat2:
      return {1, 3};
    case SYS_mkdirat:
    case SYS_unlinkat:
    case SYS_fchmodat:
    case SYS_fchownat:
      return {1};
    default:
      return {0};
  }
}

// Returns the quoted path of a file, or text such as "descriptor 3 (pipe)". A negative descriptor
// gives no text.
std::string describe_open_file(ProcessId process, int descriptor) {
  if (descriptor < 0) return "";
  const OpenFile* file = find_file_of_process(process, descriptor);
  if (file != nullptr && file->kind <= FileKind::kDirectory && file->inode->parent != nullptr) {
    Message message{};
    return append_subject(message, {file->inode}).characters.data();
  }
  return "descriptor " + std::to_string(descriptor) + " (" +
         std::string(file != nullptr ? get_file_kind_name(file->kind) : "closed") + ")";
}

}  // namespace

runtime_api::StepCall describe_pending_call(const Scheduler& scheduler, ThreadId thread) {
  const Request& request = scheduler.get_thread(thread).request;
  if (request.header.operation != runtime_api::OperationKind::kFileOperation) return {};
  const ProcessMemory::Scope scope = scheduler.enter_process(thread);
  Machine& machine = scheduler.get_sync_state().machine;
  const KernelThread& kernel_thread = get_kernel_thread(thread);
  const auto describe_descriptor = [&](Word descriptor) {
    return describe_open_file(kernel_thread.process, static_cast<int>(descriptor));
  };
  const bool is_wait = request.header.wait_mode != WaitMode::kTry;
  if (Word descriptor = 0;
      !is_wait && request.value == static_cast<Word>(KernelCommand::kUseStream) &&
      machine.read_word(request.object + offsetof(FILE, _fileno), sizeof(int), descriptor)) {
    return {"stream_call", describe_descriptor(descriptor)};
  }
  const SystemCall* call = kernel_thread.current_call;
  const ModelledCall* model = call != nullptr ? find_modelled_call(call->number) : nullptr;
  if (model == nullptr) return {};
  runtime_api::StepCall result{model->name + std::string(is_wait ? "_resume" : "")};
  for (const int index : list_path_arguments(*model)) {
    const std::string path = machine.read_string(call->arguments[index]);
    if (!path.empty()) result.subject += (result.subject.empty() ? "\"" : ", \"") + path + "\"";
  }
  if (!result.subject.empty()) return result;
  if (model->scope == CallScope::kDescriptor || model->scope == CallScope::kRelativePath) {
    result.subject = describe_descriptor(call->arguments[0]);
  } else if (const auto id = static_cast<int>(call->arguments[0]);
             (model->number == SYS_kill || model->number == SYS_wait4) && id > 0) {
    result.subject = "process " + std::to_string(id);
    if (model->number == SYS_kill)
      result.subject += ", signal " + std::to_string(static_cast<int>(call->arguments[1]));
  } else if (model->number == SYS_mmap) {
    result.subject = describe_descriptor(call->arguments[4]);
  }
  return result;
}

}  // namespace heddle::runtime
