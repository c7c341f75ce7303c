#include "execution/commands/traced_process.h"

#include <fmt/core.h>

#include <climits>
#include <csignal>

#include "base/file.h"

namespace heddle {

uint64_t TracedProcess::get_argument(size_t index) const {
  const user_regs_struct& values = call->registers;
  return std::array{values.rdi, values.rsi, values.rdx, values.r10, values.r8, values.r9}.at(index);
}

std::string TracedProcess::read_bytes(uint64_t address, size_t size) const {
  std::string bytes = tracee.read_memory(address, size);
  if (bytes.size() != size) throw CallError{EFAULT};
  return bytes;
}

std::string TracedProcess::read_text(uint64_t address, size_t max_size, int size_error) const {
  constexpr uint64_t kBlockSize = 512;  // A block does not cross a page boundary.
  std::string text;
  while (true) {
    const uint64_t position = address + text.size();
    const std::string block = read_bytes(position, kBlockSize - position % kBlockSize);
    const size_t end = block.find('\0');
    text.append(block, 0, end);
    if (text.size() > max_size) throw CallError{size_error};
    if (end != std::string::npos) return text;
  }
}

std::string TracedProcess::read_path(uint64_t address) const {
  return read_text(address, PATH_MAX - 1, ENAMETOOLONG);
}

void TracedProcess::write_bytes(uint64_t address, std::string_view bytes) const {
  if (!bytes.empty() && !tracee.try_write_memory(address, bytes)) throw CallError{EFAULT};
}

ProcessDescriptor& TracedProcess::get_descriptor(int number) {
  const auto entry = descriptors.find(number);
  if (entry == descriptors.end()) throw CallError{EBADF};
  return entry->second;
}

int TracedProcess::add_descriptor(ModelFile file, bool is_closed_on_exec, int minimum) {
  while (descriptors.contains(minimum)) ++minimum;
  descriptors[minimum] = {std::move(file), is_closed_on_exec};
  return minimum;
}

uint64_t TracedProcess::read_effective_signals(std::optional<uint64_t> blocked_mask) const {
  if (!may_have_signal) return 0;
  const std::string status = read_file(fmt::format("/proc/{}/status", tracee.get_process_id()));
  const auto read_mask = [&](const std::string& name) {
    const std::string label = "\n" + name + ":";
    return std::stoull(status.substr(status.find(label) + label.size(), 17), nullptr, 16);
  };
  uint64_t ignored_by_default = 0;
  for (const int signal : {SIGCHLD, SIGCONT, SIGURG, SIGWINCH}) {
    ignored_by_default |= uint64_t{1} << (signal - 1);
  }
  return (read_mask("SigPnd") | read_mask("ShdPnd")) & ~blocked_mask.value_or(read_mask("SigBlk")) &
         (read_mask("SigCgt") | ~(read_mask("SigIgn") | ignored_by_default));
}

}  // namespace heddle
