#include "runtime/host/machine/native/virtual_cpu.h"

#include <Zydis/Zydis.h>
#include <cpuid.h>
#include <ucontext.h>
#include <unwind.h>

#include <array>
#include <cstring>
#include <map>
#include <set>

#include "runtime/guest/state.h"
#include "runtime/host/machine/native/helpers.h"
#include "runtime/host/machine/native/signals.h"
#include "runtime/host/shadow/marks.h"
#include "runtime/host/support/code_symbols.h"
#include "runtime/host/support/hash.h"
#include "runtime/host/support/program_objects.h"

namespace heddle::runtime {
namespace {

struct ReplacedInstruction {
  ZydisMnemonic mnemonic;
  uint8_t length;
  uint8_t register_number;
  uint8_t register_bits;
};

struct CpuidResult {
  uint32_t eax = 0, ebx = 0, ecx = 0, edx = 0;
};

std::map<uint64_t, ReplacedInstruction>* replaced_instructions = nullptr;

void replace_instruction(const ProgramObject& object, uint64_t address,
                         const ZydisDecodedInstruction& instruction) {
  const ZydisMnemonic mnemonic = instruction.mnemonic;
  const bool is_cpuid = mnemonic == ZYDIS_MNEMONIC_CPUID;
  if (!is_cpuid && mnemonic != ZYDIS_MNEMONIC_RDRAND && mnemonic != ZYDIS_MNEMONIC_RDSEED &&
      mnemonic != ZYDIS_MNEMONIC_RDPID) {
    return;
  }
  const uint8_t opcode = is_cpuid ? 0x0b : 0xb9;  // ud2, or ud1, which has a ModRM byte too.
  object.patch_memory(address + instruction.length - (is_cpuid ? 1 : 2), &opcode, sizeof opcode);
  (*replaced_instructions)[address] = {
      mnemonic, instruction.length,
      static_cast<uint8_t>(instruction.raw.rex.B << 3 | instruction.raw.modrm.rm),
      instruction.operand_width};
}

// Returns 0 if `address` has no unwind information.
uint64_t find_unwindable_function(uint64_t address) {
  return to_address(_Unwind_FindEnclosingFunction(to_pointer(address + 1)));
}

// Returns false unless `code` has a valid instruction at `address`.
bool decode_program_instruction(AddressRange code, uint64_t address,
                                ZydisDecodedInstruction& instruction) {
  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  return code.contains(address) &&
         ZYAN_SUCCESS(ZydisDecoderDecodeInstruction(&decoder, nullptr, to_pointer(address),
                                                    code.end - address, &instruction));
}

// Calls visit(address) for each occurrence of `opcode` in `code`.
void for_each_opcode(AddressRange code, std::string_view opcode, auto visit) {
  for (size_t offset = 0; (offset = to_text(code).find(opcode, offset)) != std::string_view::npos;
       ++offset) {
    visit(code.begin + offset);
  }
}

// Decodes each function with unwind information that contains `opcode`, from its start. Returns
// false if `opcode` also occurs outside those.
bool replace_instructions(const ProgramObject& object, AddressRange code, std::string_view opcode) {
  bool is_complete = true;
  uint64_t address = 0;
  for_each_opcode(code, opcode, [&](uint64_t candidate) {
    const uint64_t function = find_unwindable_function(candidate);
    is_complete &= function != 0;
    if (function == 0) return;
    ZydisDecodedInstruction instruction;
    for (address = std::max(address, function);
         address <= candidate && decode_program_instruction(code, address, instruction);
         address += instruction.length) {
      replace_instruction(object, address, instruction);
    }
  });
  return is_complete;
}

// A label without a type counts as a function if a direct call leads to it.
std::vector<uint64_t> list_function_entries(const ProgramObject& object, AddressRange code) {
  constexpr uint64_t kCallLength = 5;
  std::vector<uint64_t> entries;
  std::set<uint64_t> labels;
  for_each_code_symbol(object, code, [&](const CodeSymbol& symbol) {
    if (symbol.is_function) {
      entries.push_back(symbol.address);
    } else {
      labels.insert(symbol.address);
    }
  });
  for_each_opcode(code, "\xe8", [&](uint64_t call) {
    if (call + kCallLength > code.end) return;
    const uint64_t target = call + kCallLength + *to_pointer<int32_t>(call + 1);
    if (labels.erase(target) != 0) entries.push_back(target);
  });
  return entries;
}

// Assembly code may have data between its instructions, so this follows the direct branches.
void replace_assembly_instructions(const ProgramObject& object, AddressRange code) {
  std::set<uint64_t> visited;
  for (std::vector<uint64_t> pending = list_function_entries(object, code); !pending.empty();) {
    const uint64_t address = pending.back();
    pending.pop_back();
    ZydisDecodedInstruction instruction;
    if (find_unwindable_function(address) != 0 || !visited.insert(address).second ||
        !decode_program_instruction(code, address, instruction)) {
      continue;
    }
    replace_instruction(object, address, instruction);
    const uint64_t next = address + instruction.length;
    const auto& immediate = instruction.raw.imm[0];
    if (immediate.is_relative != 0) pending.push_back(next + immediate.value.s);
    if (instruction.meta.category != ZYDIS_CATEGORY_RET &&
        instruction.meta.category != ZYDIS_CATEGORY_UNCOND_BR &&
        instruction.mnemonic != ZYDIS_MNEMONIC_UD2 && instruction.mnemonic != ZYDIS_MNEMONIC_HLT) {
      pending.push_back(next);
    }
  }
}

// Describes an x86-64-v3 CPU, which every worker has. All such CPUs have AES and PCLMULQDQ too.
CpuidResult query_virtual_cpu(uint32_t leaf, uint32_t subleaf, uint32_t cpu_number) {
  constexpr uint32_t kHaswellSignature = 0x306c3;
  constexpr uint32_t kLegacyFeatures =
      0x1788'a111;  // FPU, TSC, CX8, CMOV, CLFLUSH, MMX to SSE2, HTT.
  constexpr uint32_t kRdtscpFlag = 1U << 27;
  constexpr uint32_t kInvariantTscFlag = 1U << 8;
  constexpr uint32_t kExtendedLeaf = 0x8000'0000;
  switch (leaf) {
    case 0:
      return {0xd, signature_INTEL_ebx, signature_INTEL_ecx, signature_INTEL_edx};
    case 1:
      return {kHaswellSignature,
              cpu_number << 24 | get_cpu_count() << 16 | uint32_t{kLineSize} / 8 << 8,
              bit_SSE3 | bit_PCLMUL | bit_SSSE3 | bit_FMA | bit_CMPXCHG16B | bit_SSE4_1 |
                  bit_SSE4_2 | bit_MOVBE | bit_POPCNT | bit_AES | bit_XSAVE | bit_OSXSAVE |
                  bit_AVX | bit_F16C | bit_RDRND,
              kLegacyFeatures};
    case 7:
      return subleaf == 0 ? CpuidResult{.ebx = bit_BMI | bit_AVX2 | bit_BMI2 | bit_RDSEED}
                          : CpuidResult{};
    case 0xb:  // The topology: one thread per core, and one package.
      if (subleaf >= 2) return {0, 0, subleaf, cpu_number};
      return {subleaf * static_cast<uint32_t>(std::bit_width(get_cpu_count() - 1)),
              subleaf == 0 ? 1U : get_cpu_count(), (subleaf + 1) << 8 | subleaf, cpu_number};
    case 0xd: {  // The layout of xsave must be the real one.
      CpuidResult result;
      __cpuid_count(leaf, subleaf, result.eax, result.ebx, result.ecx, result.edx);
      return result;
    }
    case kExtendedLeaf:
      return {kExtendedLeaf + 8};
    case kExtendedLeaf + 1:
      return {.ecx = bit_LAHF_LM | bit_ABM, .edx = bit_LM | kRdtscpFlag};
    case kExtendedLeaf + 7:
      return {.edx = kInvariantTscFlag};
    case kExtendedLeaf + 8:
      return {48 << 8 | 46};  // The widths of virtual and physical addresses.
    default:
      return {};
  }
}

uint64_t draw_random_word(ThreadId thread) {
  GuestThread& state = get_guest_thread(thread);
  // A loop that draws numbers is not a spin.
  mark_guest_range(to_address(&state.hidden_state), 1, kCheckedWrite);
  if (monitor_marking != MonitorMarking::kExclusive) {
    mark_guest_range(to_address(&state.random_counter), sizeof state.random_counter,
                     kTouched | kInput | kWritten);
  }
  return hash_bytes(&++state.random_counter, sizeof state.random_counter, thread);
}

}  // namespace

void replace_machine_dependent_instructions() {
  replaced_instructions = new std::map<uint64_t, ReplacedInstruction>;
  for (const ProgramObject& object : list_program_objects()) {
    for (const AddressRange& code : object.list_segments(PF_X)) {
      bool is_complete = true;
      for (const char* opcode : {"\x0f\xa2", "\x0f\xc7"})
        is_complete &= replace_instructions(object, code, opcode);
      if (!is_complete) replace_assembly_instructions(object, code);
    }
  }
}

void record_instruction_copy(uint64_t address, uint64_t copy_address) {
  if (replaced_instructions == nullptr) return;
  const auto entry = replaced_instructions->find(address);
  if (entry != replaced_instructions->end()) (*replaced_instructions)[copy_address] = entry->second;
}

bool emulate_replaced_instruction(uint64_t* registers) {
  if (replaced_instructions == nullptr) return false;
  const auto entry = replaced_instructions->find(registers[REG_RIP]);
  if (entry == replaced_instructions->end()) return false;
  const ReplacedInstruction& instruction = entry->second;
  const ThreadId thread = get_attached_scheduler().get_progress().previous_thread;
  const uint32_t cpu_number = thread % get_cpu_count();
  uint64_t& destination = registers[kSignalRegisterIndexes[instruction.register_number]];
  if (instruction.mnemonic == ZYDIS_MNEMONIC_CPUID) {
    const CpuidResult result =
        query_virtual_cpu(registers[REG_RAX], registers[REG_RCX], cpu_number);
    registers[REG_RAX] = result.eax;
    registers[REG_RBX] = result.ebx;
    registers[REG_RCX] = result.ecx;
    registers[REG_RDX] = result.edx;
  } else if (instruction.mnemonic == ZYDIS_MNEMONIC_RDPID) {
    destination = cpu_number;
  } else {
    constexpr uint64_t kStatusFlags = 0x8d5;
    constexpr uint64_t kCarryFlag = 1;
    destination = (instruction.register_bits == 16 ? destination >> 16 << 16 : 0) |
                  draw_random_word(thread) >> (64 - instruction.register_bits);
    registers[REG_EFL] = (registers[REG_EFL] & ~kStatusFlags) | kCarryFlag;
  }
  registers[REG_RIP] += instruction.length;
  return true;
}

}  // namespace heddle::runtime
