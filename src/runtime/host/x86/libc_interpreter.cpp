// Executes a function of libc that has no wrapper, and checks its accesses to the program's memory
// as if it were instrumented. This is a helper: it marks every operand as translated code would, so
// it works alike in native and in memoized segments.
//
// The unit of work is a group: an instruction, those after it that access no memory, and a final
// conditional branch. The interpreter marks the operands and runs a copy of the group. It executes
// other jumps itself, and returns to the guest for a system call or for code outside libc.

#include <tsl/robin_map.h>

#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "runtime/abi/libc_calls.h"
#include "runtime/host/machine/native/helpers.h"
#include "runtime/host/shadow/marks.h"
#include "runtime/host/shadow/monitored_code.h"
#include "runtime/host/x86/decoder.h"
#include "runtime/host/x86/libc_imports.h"

namespace heddle::runtime {
namespace {

constexpr uint64_t kMaxGroupBytes = 256;

// In the runtime's own memory, from which a 32-bit displacement reaches libc.
alignas(kPageSize) uint8_t group_buffer[4 * kMebibyte];

struct InstructionGroup {
  Instruction first;
  uint64_t code = 0;  // Of the copy; 0 if `first` is a jump, a call, a return or a system call.
  uint64_t next = 0;
  uint64_t branch_target = 0;
};

class GroupCache {
 public:
  GroupCache() {
    call_kernel(SYS_mprotect, +group_buffer, sizeof group_buffer,
                PROT_READ | PROT_WRITE | PROT_EXEC);
  }

  // The result is valid until the next call.
  const InstructionGroup& get_group(uint64_t address) {
    auto entry = groups_.find(address);
    if (entry == groups_.end()) entry = groups_.emplace(address, copy_group(address)).first;
    return entry->second;
  }

 private:
  InstructionGroup copy_group(uint64_t address) {
    if (assembler_.get_free_bytes() < 2 * kMaxGroupBytes) *this = {};
    InstructionGroup group{decode_instruction(address), assembler_.get_address(), address};
    Instruction instruction = group.first;
    const auto is_next_member = [&] {
      if (group.next == address) {
        return instruction.flow == Flow::kNext || instruction.flow == Flow::kRepeatedString;
      }
      return instruction.flow == Flow::kNext && instruction.operands[0].size == 0 &&
             instruction.operands[1].size == 0 && group.next - address < kMaxGroupBytes;
    };
    for (; is_next_member(); instruction = decode_instruction(group.next)) {
      copy_instruction(instruction);
      group.next = instruction.next;
    }
    if (instruction.flow == Flow::kBranch) {
      assembler_.emit_branch(instruction.condition, to_address(heddle_end_taken_branch));
      group.next = instruction.next;
      group.branch_target = instruction.target;
    }
    if (group.next == address) return {group.first};
    assembler_.emit_jump(to_address(heddle_end_instructions));
    return group;
  }

  void copy_instruction(const Instruction& instruction) {
    const uint64_t copy = assembler_.get_address();
    assembler_.emit_copy(instruction.address, instruction.next - instruction.address);
    if (instruction.relative_address == 0) return;
    const auto distance =
        static_cast<int64_t>(instruction.relative_address - assembler_.get_address());
    if (distance != static_cast<int32_t>(distance)) {
      abandon_segment(Service::kRefuse, "shared libraries of more than 2 GiB");
    }
    std::memcpy(to_pointer(copy + instruction.modrm_offset + 1), &distance, sizeof(int32_t));
  }

  Assembler assembler_{{to_address(group_buffer), to_address(std::end(group_buffer))}};
  tsl::robin_map<uint64_t, InstructionGroup, AddressHash> groups_;
};

GroupCache* group_cache = nullptr;

class LibcInterpreter {
 public:
  // Runs until the guest must continue, at the rip of the registers.
  void run_code() {
    while (is_interpreted_code(registers_.rip) && !is_abandoned_) {
      const InstructionGroup& group = group_cache->get_group(registers_.rip);
      count_accesses(0);
      mark_operands(group.first);
      if (group.code != 0) {
        heddle_instruction_distance = registers_.rip - group.code;
        registers_.rip = heddle_run_instructions(group.code) ? group.branch_target : group.next;
        heddle_instruction_distance = 0;
      } else {
        transfer_control(group.first);
      }
    }
  }

 private:
  // A wider read is one of a vectorized search, which reads past the end of its operand.
  static constexpr uint64_t kDefaultMaxReadSize = 16;

  uint64_t get_address(const MemoryOperand& operand) const {
    if (operand.absolute_address != 0) return operand.absolute_address;
    const Memory& memory = operand.memory;
    const auto read_register = [&](Register name) {
      return name == kNoRegister ? 0 : registers_.general[name];
    };
    return (operand.is_thread_local ? get_control_block().thread_pointer : 0) +
           read_register(memory.base) + read_register(memory.index) * memory.scale +
           memory.displacement;
  }

  Context get_context() const {
    const auto& general = registers_.general;
    return {general[kRbx], general[kRbp], general[kR12], general[kR13],
            general[kR14], general[kR15], general[kRsp], registers_.rip + 1};
  }

  void mark_operands(const Instruction& instruction) const {
    for (const bool is_write : {false, true}) {
      for (const MemoryOperand& operand : instruction.get_operands()) {
        if (!(is_write ? operand.is_written : operand.is_read)) continue;
        const uint64_t count = instruction.flow == Flow::kRepeatedString
                                   ? std::min(registers_.general[kRcx], kGuestBegin)
                                   : 1;
        const uint64_t address = get_address(operand);
        const bool is_checked = operand.memory.base != kRsp && !operand.is_thread_local &&
                                (is_write || operand.size <= max_read_size_) &&
                                !is_libc_data(address);
        mark_access({address, address + count * operand.size}, is_write, is_checked);
      }
    }
  }

  void mark_access(AddressRange range, bool is_write, bool is_checked) const {
    if (!kGuestMemory.contains(range.begin)) return;  // The instruction faults.
    uint8_t marks = kTouched | (is_write ? kWritten : kInput);
    if (monitor_marking == MonitorMarking::kExclusive) marks = 0;
    if (is_checked) marks |= is_write ? kCheckedWrite : kCheckedRead;
    if (mark_guest_range(range.begin, range.size(), marks) && is_checked) {
      get_attached_scheduler().report_watched_access(
          is_write ? AccessKind::kWrite : AccessKind::kRead, range, get_context());
    }
  }

  uint64_t& access_stack_top(bool is_write) const {
    const uint64_t address = registers_.general[kRsp];
    mark_access({address, address + sizeof(uint64_t)}, is_write, false);
    return *to_pointer<uint64_t>(address);
  }

  uint64_t get_target(const Instruction& instruction) const {
    if (instruction.flow == Flow::kJump || instruction.flow == Flow::kCall)
      return instruction.target;
    return instruction.source != kNoRegister
               ? registers_.general[instruction.source]
               : *to_pointer<uint64_t>(get_address(instruction.operands[0]));
  }

  void transfer_control(const Instruction& instruction) {
    if (instruction.flow == Flow::kUnsupported ||
        (instruction.flow == Flow::kSystemCall &&
         instruction.target != to_address(heddle_system_call_entry))) {
      // libc has these only as traps and rdtsc, so the guest may execute the instruction without
      // the flags.
      is_abandoned_ = true;
    } else if (instruction.flow == Flow::kSystemCall) {
      registers_.general[kR11] = instruction.next;
      registers_.rip = to_address(heddle_libc_system_call);
    } else if (instruction.flow == Flow::kReturn) {
      registers_.rip = access_stack_top(false);
      registers_.general[kRsp] += sizeof(uint64_t);
      max_read_size_ = kDefaultMaxReadSize;
    } else {
      jump_or_call(instruction);
    }
  }

  void jump_or_call(const Instruction& instruction) {
    registers_.rip = get_target(instruction);
    if (instruction.flow == Flow::kCall || instruction.flow == Flow::kIndirectCall) {
      registers_.general[kRsp] -= sizeof(uint64_t);
      access_stack_top(true) = instruction.next;
    }
    if (!is_interpreted_code(registers_.rip)) {
      // A tail call from the outermost function needs no return to the interpreter.
      if (!is_interpreted_code(access_stack_top(false))) return;
      registers_.general[kR11] = std::exchange(registers_.rip, to_address(heddle_libc_callback));
    } else if (instruction.relative_address != 0) {
      // libc reaches its string functions through the GOT. Only memmove reads no extra bytes.
      max_read_size_ = registers_.rip == to_address(heddle_libc_memmove) ? kLineSize : 0;
    }
  }

  InterpreterRegisters& registers_ = heddle_interpreter_registers;
  uint64_t max_read_size_ = kDefaultMaxReadSize;  // Of the reads that are checked.
  bool is_abandoned_ = false;
};

template <size_t kTargetSize, size_t kSourceSize>
void copy_registers(RegisterFile<kTargetSize>& target, const RegisterFile<kSourceSize>& source) {
  target = {source.general, source.rip, 0, {}};
  for (size_t index = 0; index < source.vectors.size(); ++index) {
    std::memcpy(&target.vectors[index], &source.vectors[index], std::min(kTargetSize, kSourceSize));
  }
}

}  // namespace

// The guest has just written all of `registers`, so they need no marks.
extern "C" uint64_t heddle_on_interpret_libc(CallRegisters* registers) {
  if (group_cache == nullptr) group_cache = new GroupCache;
  copy_registers(heddle_interpreter_registers, *registers);
  LibcInterpreter().run_code();
  copy_registers(*registers, heddle_interpreter_registers);
  return 0;
}

}  // namespace heddle::runtime
