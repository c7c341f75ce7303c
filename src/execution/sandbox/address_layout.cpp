#include "execution/sandbox/address_layout.h"

#include <elf.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <map>
#include <span>
#include <sstream>
#include <vector>

#include "base/error.h"

namespace heddle {
namespace {

constexpr uint64_t kBreakAddress = 0x5552'0000'0000;
constexpr uint64_t kLoaderAddress = 0x5553'0000'0000;
constexpr uint64_t kStackEnd = 0x5555'0000'0000;

constexpr uint64_t kPageBytes = 4096;
constexpr uint64_t kFreeStackBytes = 128 << 10;
constexpr uint64_t kSystemCallInstruction = 0x050f;
constexpr uint64_t kRandomSeedWord = 0x9e37'79b9'7f4a'7c15;
constexpr uint64_t kSegmentBaseCapability = 1U << 1;  // HWCAP2_FSGSBASE

using AuxiliaryVector = std::map<uint64_t, uint64_t>;

struct Mapping {
  uint64_t begin = 0;
  uint64_t end = 0;
  bool is_special = false;  // The stack, the vDSO and their like.
};

template <typename Value>
std::string_view view_bytes(const Value* values, size_t count = 1) {
  return {reinterpret_cast<const char*>(values), count * sizeof(Value)};
}

std::string read_process_file(const Tracee& tracee, std::string_view name) {
  return read_file(fmt::format("/proc/{}/{}", tracee.get_process_id(), name));
}

AuxiliaryVector read_auxiliary_vector(const Tracee& tracee) {
  const std::string bytes = read_process_file(tracee, "auxv");
  std::vector<Elf64_auxv_t> entries(bytes.size() / sizeof(Elf64_auxv_t));
  bytes.copy(reinterpret_cast<char*>(entries.data()), entries.size() * sizeof(Elf64_auxv_t));
  AuxiliaryVector values;
  for (const Elf64_auxv_t& entry : entries) values[entry.a_type] = entry.a_un.a_val;
  return values;
}

// A line is "BEGIN-END PERMISSIONS OFFSET DEVICE INODE [NAME]".
std::vector<Mapping> list_mappings(const Tracee& tracee) {
  std::vector<Mapping> mappings;
  std::istringstream lines(read_process_file(tracee, "maps"));
  for (std::string line; std::getline(lines, line);) {
    mappings.push_back({std::stoull(line, nullptr, 16),
                        std::stoull(line.substr(line.find('-') + 1), nullptr, 16),
                        line.find('[') < line.find('/')});
  }
  return mappings;
}

// Grows down from kStackEnd.
class InitialStack {
 public:
  // Returns the address of the copy.
  uint64_t push_bytes(std::string_view bytes, size_t alignment = 1) {
    const size_t size = reversed_bytes_.size() + bytes.size();
    reversed_bytes_.append((alignment - size % alignment) % alignment, '\0');
    reversed_bytes_.append(bytes.rbegin(), bytes.rend());
    return get_top();
  }

  uint64_t push_string(const std::string& text) {
    return push_bytes({text.data(), text.size() + 1});
  }

  // Returns the null-terminated addresses.
  std::vector<uint64_t> push_strings(const std::vector<std::string>& strings) {
    std::vector<uint64_t> addresses(strings.size() + 1);
    for (size_t index = strings.size(); index-- > 0;)
      addresses[index] = push_string(strings[index]);
    return addresses;
  }

  uint64_t get_top() const { return kStackEnd - reversed_bytes_.size(); }
  std::string get_bytes() const { return {reversed_bytes_.rbegin(), reversed_bytes_.rend()}; }

 private:
  std::string reversed_bytes_;
};

// Fills `stack` as the System V ABI prescribes, and returns the kernel's record of the layout.
prctl_mm_map build_initial_stack(const SandboxOptions& options, AuxiliaryVector auxiliary,
                                 InitialStack& stack) {
  prctl_mm_map layout{.start_code = kExecutableAddress,
                      .end_code = kBreakAddress,
                      .start_data = kBreakAddress,
                      .end_data = kBreakAddress,
                      .start_brk = kBreakAddress,
                      .brk = kBreakAddress,
                      .exe_fd = UINT32_MAX};
  // As the kernel does. glibc 2.36 parses its tunables up to the next empty string.
  stack.push_bytes(std::string(sizeof(uint64_t), 0));
  auxiliary[AT_EXECFN] = stack.push_string(options.command.front());
  layout.env_end = stack.get_top();
  const std::vector<uint64_t> variables = stack.push_strings(options.environment);
  layout.arg_end = layout.env_start = stack.get_top();
  std::vector<uint64_t> words = stack.push_strings(options.command);
  layout.arg_start = stack.get_top();
  auxiliary[AT_PLATFORM] = stack.push_string("x86_64");
  const std::array seed = {kRandomSeedWord, ~kRandomSeedWord};
  auxiliary[AT_RANDOM] = stack.push_bytes(view_bytes(&seed));
  auxiliary[AT_HWCAP2] &= kSegmentBaseCapability;

  words.insert(words.begin(), options.command.size());
  words.insert(words.end(), variables.begin(), variables.end());
  const size_t auxiliary_offset = std::span(words).size_bytes();
  for (const uint64_t type :
       {AT_PHDR, AT_PHENT, AT_PHNUM, AT_PAGESZ, AT_BASE, AT_FLAGS, AT_ENTRY, AT_PLATFORM, AT_CLKTCK,
        AT_SECURE, AT_RANDOM, AT_HWCAP2, AT_EXECFN, AT_NULL}) {
    words.insert(words.end(), {type, auxiliary[type]});
  }
  layout.start_stack = stack.push_bytes(view_bytes(words.data(), words.size()), 16);
  layout.auxv = std::bit_cast<__u64*>(layout.start_stack + auxiliary_offset);
  layout.auxv_size = std::span(words).size_bytes() - auxiliary_offset;
  return layout;
}

}  // namespace

void move_initial_mappings(const Tracee& tracee, const SandboxOptions& options) {
  const std::vector<Mapping> mappings =
      tracee.wait_for_execve() ? list_mappings(tracee) : std::vector<Mapping>{};
  if (mappings.empty()) throw Error(ErrorCode::kUnavailable, "the test process ended at its start");
  AuxiliaryVector auxiliary = read_auxiliary_vector(tracee);
  user_regs_struct registers = tracee.get_registers();
  const uint64_t entry_word = tracee.exchange_word(registers.rip, kSystemCallInstruction);
  const auto call_kernel = [&](const char* action, uint64_t number,
                               std::array<uint64_t, 5> values) {
    if (!tracee.execute_system_call(registers.rip, number, values)) throw_system_error(action);
  };

  const auto is_loader = [&](uint64_t address) {
    return address - auxiliary[AT_BASE] < kMaxLoaderBytes;
  };
  // With vm.legacy_va_layout, the executable is not the lowest mapping.
  const auto executable = std::ranges::find_if(mappings, [&](const Mapping& mapping) {
    return !mapping.is_special && !is_loader(mapping.begin);
  });
  const uint64_t executable_shift = kExecutableAddress - executable->begin;
  const uint64_t loader_shift = kLoaderAddress - auxiliary[AT_BASE];
  for (const auto& [begin, end, is_special] : mappings) {
    const uint64_t size = end - begin;
    if (is_special) {
      // This fails for a sealed vDSO, whose address the program does not learn.
      tracee.execute_system_call(registers.rip, SYS_munmap, {begin, size});
      continue;
    }
    const uint64_t shift = is_loader(begin) ? loader_shift : executable_shift;
    call_kernel("move a mapping of the test process", SYS_mremap,
                {begin, size, size, MREMAP_MAYMOVE | MREMAP_FIXED, begin + shift});
    if (registers.rip - begin < size) registers.rip += shift;
  }
  auxiliary[AT_BASE] += loader_shift;
  auxiliary[AT_PHDR] += executable_shift;
  auxiliary[AT_ENTRY] += executable_shift;

  InitialStack stack;
  const prctl_mm_map layout = build_initial_stack(options, auxiliary, stack);
  const uint64_t layout_address = stack.push_bytes(view_bytes(&layout));
  const uint64_t stack_begin = layout_address / kPageBytes * kPageBytes - kFreeStackBytes;
  call_kernel("map the stack of the test process", SYS_mmap,
              {stack_begin, kStackEnd - stack_begin, PROT_READ | PROT_WRITE,
               MAP_PRIVATE | MAP_ANONYMOUS | MAP_GROWSDOWN | MAP_FIXED_NOREPLACE});
  tracee.write_memory(layout_address, stack.get_bytes());
  // brk and debuggers use this record. The call needs no privilege.
  call_kernel("use PR_SET_MM_MAP, which needs a kernel with CONFIG_CHECKPOINT_RESTORE", SYS_prctl,
              {PR_SET_MM, PR_SET_MM_MAP, layout_address, sizeof layout});

  tracee.exchange_word(registers.rip, entry_word);
  registers.rsp = layout.start_stack;
  tracee.set_registers(registers);
}

void place_libraries(const Tracee& tracee) {
  for (uint64_t next_address = kLibraryBaseAddress; tracee.run_to_system_call();) {
    user_regs_struct registers = tracee.get_registers();
    // The runtime maps its regions while the loader is still relocating.
    const bool is_mapping = registers.orig_rax == SYS_mmap || registers.orig_rax == SYS_madvise;
    if (registers.rip - kLoaderAddress >= kMaxLoaderBytes && !is_mapping) break;
    const bool needs_address = registers.orig_rax == SYS_mmap && registers.rdi == 0;
    if (needs_address) {
      registers.rdi = next_address;
      next_address += (registers.rsi + kPageBytes - 1) / kPageBytes * kPageBytes;
      tracee.set_registers(registers);
    }
    if (!tracee.run_to_system_call()) return;
    if (needs_address) {
      registers = tracee.get_registers();
      registers.rdi = 0;  // A system call preserves its argument registers.
      tracee.set_registers(registers);
    }
  }
  tracee.detach();
}

}  // namespace heddle
