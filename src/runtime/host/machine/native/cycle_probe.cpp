#include "runtime/host/machine/native/cycle_probe.h"

#include <Zydis/Zydis.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <span>

#include "runtime/host/machine/native/segment_parts.h"
#include "runtime/host/machine/native/signals.h"
#include "runtime/host/support/hash.h"
#include "runtime/host/support/system.h"

namespace heddle::runtime {
namespace {

constexpr greg_t kTrapFlag = 0x100;
constexpr size_t kMaxSavedLineCount = 64;

using LineBytes = std::array<uint8_t, kLineSize>;

struct SavedLine {
  uint64_t address;
  LineBytes bytes;
};

// A signal handler uses this, so it has no allocated parts.
struct CycleProbe {
  uint64_t remaining_instruction_count;
  greg_t first_instruction;
  uint64_t register_hash;
  int64_t access_budget;
  size_t saved_line_count;
  std::array<SavedLine, kMaxSavedLineCount> saved_lines;

  std::span<const SavedLine> get_saved_lines() const {
    return {saved_lines.data(), saved_line_count};
  }
};

CycleProbe cycle_probe;

uint64_t hash_registers(const mcontext_t& registers) {
  // The kernel stores the size of the XSAVE area at the end of its legacy part.
  const auto* layout = reinterpret_cast<const _fpx_sw_bytes*>(registers.fpregs + 1) - 1;
  const uint64_t hash = hash_bytes(registers.gregs, (REG_EFL + 1) * sizeof(greg_t));
  return hash_bytes(registers.fpregs, layout->xstate_size, hash);
}

uint64_t read_address_register(const mcontext_t& registers, ZydisRegister name) {
  if (name == ZYDIS_REGISTER_NONE) return 0;
  return registers
      .gregs[name == ZYDIS_REGISTER_RIP ? REG_RIP
                                        : kSignalRegisterIndexes[name - ZYDIS_REGISTER_RAX]];
}

// The marks, the helper stack and the detectors' state do not influence the guest.
bool is_guest_state(uint64_t address) {
  return kGuestMemory.contains(address) || kTranslatorData.contains(address);
}

bool save_original_line(uint64_t address) {
  address -= address % kLineSize;
  if (std::ranges::count(cycle_probe.get_saved_lines(), address, &SavedLine::address) != 0)
    return true;
  if (cycle_probe.saved_line_count == kMaxSavedLineCount) return false;
  SavedLine& line = cycle_probe.saved_lines[cycle_probe.saved_line_count++];
  line.address = address;
  return heddle_copy_or_fail(line.bytes.data(), to_pointer(address), kLineSize);
}

// Whether the instruction has an input other than registers and memory. The virtual CPU emulates
// rdrand and its like through ud1 and ud2.
bool has_hidden_input(const ZydisDecodedInstruction& instruction) {
  constexpr std::array kMnemonics{
      ZYDIS_MNEMONIC_SYSCALL, ZYDIS_MNEMONIC_RDTSC,  ZYDIS_MNEMONIC_RDTSCP, ZYDIS_MNEMONIC_RDRAND,
      ZYDIS_MNEMONIC_RDSEED,  ZYDIS_MNEMONIC_RDPID,  ZYDIS_MNEMONIC_RDPMC,  ZYDIS_MNEMONIC_CPUID,
      ZYDIS_MNEMONIC_LSL,     ZYDIS_MNEMONIC_XBEGIN, ZYDIS_MNEMONIC_TPAUSE, ZYDIS_MNEMONIC_UMWAIT,
      ZYDIS_MNEMONIC_UD1,     ZYDIS_MNEMONIC_UD2};
  return std::ranges::count(kMnemonics, instruction.mnemonic) != 0;
}

// Whether base, index and displacement give the address that `operand` writes.
bool has_plain_address(const ZydisDecodedInstruction& instruction,
                       const ZydisDecodedOperand& operand) {
  return operand.mem.type == ZYDIS_MEMOP_TYPE_MEM && instruction.address_width == 64 &&
         instruction.meta.category != ZYDIS_CATEGORY_BITBYTE &&
         instruction.mnemonic != ZYDIS_MNEMONIC_ENTER;
}

// Saves the memory that the next instruction writes. Returns false if that is not possible.
bool save_written_lines(const mcontext_t& registers) {
  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  ZydisDecodedInstruction instruction;
  std::array<ZydisDecodedOperand, ZYDIS_MAX_OPERAND_COUNT> operands{};
  std::array<uint8_t, ZYDIS_MAX_INSTRUCTION_LENGTH> code{};
  if (!heddle_copy_or_fail(code.data(), to_pointer(registers.gregs[REG_RIP]), code.size()) ||
      ZYAN_FAILED(ZydisDecoderDecodeFull(&decoder, code.data(), code.size(), &instruction,
                                         operands.data())) ||
      has_hidden_input(instruction)) {
    return false;
  }
  // The guest must not see the trap flag.
  if (instruction.mnemonic == ZYDIS_MNEMONIC_PUSHFQ)
    return kHelperStack.contains(registers.gregs[REG_RSP]);

  for (const ZydisDecodedOperand& operand : std::span(operands).first(instruction.operand_count)) {
    if (operand.type != ZYDIS_OPERAND_TYPE_MEMORY ||
        (operand.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) == 0 ||
        operand.mem.segment == ZYDIS_REGISTER_GS) {
      continue;
    }
    if (!has_plain_address(instruction, operand)) return false;
    const uint64_t size = operand.size / 8;
    uint64_t address = read_address_register(registers, operand.mem.base) +
                       read_address_register(registers, operand.mem.index) * operand.mem.scale +
                       operand.mem.disp.value;
    if (operand.mem.base == ZYDIS_REGISTER_RIP) address += instruction.length;
    if (operand.mem.segment == ZYDIS_REGISTER_FS) address += get_control_block().thread_pointer;
    const bool is_push = operand.mem.base == ZYDIS_REGISTER_RSP &&
                         operand.visibility == ZYDIS_OPERAND_VISIBILITY_HIDDEN;
    if (is_push) address -= size;
    if (is_guest_state(address) && (size > kLineSize || !save_original_line(address) ||
                                    !save_original_line(address + size - 1))) {
      return false;
    }
  }
  return true;
}

bool has_first_state(const mcontext_t& registers) {
  const auto is_unchanged = [](const SavedLine& line) {
    return line.bytes == *to_pointer<LineBytes>(line.address);
  };
  return registers.gregs[REG_RIP] == cycle_probe.first_instruction &&
         hash_registers(registers) == cycle_probe.register_hash &&
         std::ranges::all_of(cycle_probe.get_saved_lines(), is_unchanged);
}

void request_single_step(mcontext_t& registers) {
  if (cycle_probe.remaining_instruction_count != 0 && save_written_lines(registers)) {
    registers.gregs[REG_EFL] |= kTrapFlag;
  } else {
    cycle_probe.remaining_instruction_count = 0;
  }
}

}  // namespace

void start_cycle_probe(ucontext_t& context, uint64_t instruction_limit) {
  mcontext_t& registers = context.uc_mcontext;
  registers.gregs[REG_EFL] &= ~kTrapFlag;
  cycle_probe.remaining_instruction_count = instruction_limit;
  cycle_probe.first_instruction = registers.gregs[REG_RIP];
  cycle_probe.register_hash = hash_registers(registers);
  cycle_probe.access_budget = get_total_access_budget();
  cycle_probe.saved_line_count = 0;
  request_single_step(registers);
}

std::optional<int64_t> advance_cycle_probe(ucontext_t& context) {
  mcontext_t& registers = context.uc_mcontext;
  registers.gregs[REG_EFL] &= ~kTrapFlag;
  // A helper may restore the trap flag after the probe's end, and the segment may end first.
  if (cycle_probe.remaining_instruction_count == 0 ||
      kHostMemory.contains(registers.gregs[REG_RSP])) {
    return std::nullopt;
  }
  if (has_first_state(registers)) return cycle_probe.access_budget - get_total_access_budget();
  --cycle_probe.remaining_instruction_count;
  request_single_step(registers);
  return std::nullopt;
}

bool is_cycle_probe_active(const ucontext_t& context) {
  return (context.uc_mcontext.gregs[REG_EFL] & kTrapFlag) != 0;
}

void enable_single_steps() {
  cycle_probe.remaining_instruction_count = 0;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  __builtin_ia32_writeeflags_u64(__builtin_ia32_readeflags_u64() | kTrapFlag);
}

}  // namespace heddle::runtime
