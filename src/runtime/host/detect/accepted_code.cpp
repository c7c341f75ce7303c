#include "runtime/host/detect/accepted_code.h"

#include <Zydis/Zydis.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <optional>
#include <set>

#include "runtime/guest/sanitizer/accepted_accesses.h"
#include "runtime/host/support/program_objects.h"
#include "runtime/host/support/system.h"
#include "runtime/host/support/unwinder.h"

namespace heddle::runtime {
namespace {

using runtime_api::AcceptedCode;

constexpr uint8_t kCallOpcode = 0xe8;
constexpr uint64_t kCallLength = 5;
constexpr std::string_view kIndirectJumpOpcode = "\xff\x25";
constexpr uint64_t kIndirectJumpLength = 6;

// That of all modules, with the addresses of this process. Null if there is none.
AcceptedCode* accepted_code = nullptr;

std::optional<ZydisDecodedInstruction> decode_code(AddressRange code, uint64_t address) {
  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  ZydisDecodedInstruction instruction;
  if (!code.contains(address) ||
      ZYAN_FAILED(ZydisDecoderDecodeInstruction(&decoder, nullptr, to_pointer(address),
                                                code.end - address, &instruction))) {
    return std::nullopt;
  }
  return instruction;
}

// For an instruction that ends at `end` with a 32-bit distance.
uint64_t get_relative_target(uint64_t end) {
  int32_t distance = 0;
  std::memcpy(&distance, to_pointer(end - sizeof distance), sizeof distance);
  return end + distance;
}

// What accepted code covers beside its own accesses.
enum class Coverage : uint8_t {
  kNoCalls,          // A memory function is the top frame of its accesses.
  kMemoryFunctions,  // The compiler also calls them to copy structures.
  kAllCallees,
};

// A call has a 32-bit distance, which cannot reach the runtime. So it goes through the PLT entry of
// __tsan_init, which each instrumented object has and which has no other purpose.
class CallRedirector {
 public:
  CallRedirector(const ProgramObject& object, std::map<uint64_t, RedirectedCall>& calls)
      : object_(object), segments_(object.list_segments(PF_X)), calls_(calls) {
    for (const SymbolRelocation& relocation : object.list_symbol_relocations()) {
      if (relocation.type != R_X86_64_JUMP_SLOT && relocation.type != R_X86_64_GLOB_DAT) continue;
      if (relocation.name == "__tsan_init") add_entry_slot(relocation.address);
      if (relocation.name.starts_with("__tsan_") || relocation.name.starts_with("__heddle_") ||
          relocation.name == "__assert_fail") {
        leaf_slots_.insert(relocation.address);
      }
      // The program may define a memory function itself.
      if (const uint64_t replacement = find_access_replacement(relocation.name);
          replacement != 0 && is_runtime_code(*to_pointer<uint64_t>(relocation.address))) {
        replacements_by_slot_[relocation.address] = replacement;
        if (!relocation.name.starts_with("__tsan_") || relocation.name.starts_with("__tsan_mem")) {
          memory_function_slots_.insert(relocation.address);
        }
      }
    }
  }

  // `boundaries` are addresses in the file.
  void collect_calls(const std::vector<uint64_t>& boundaries, Coverage coverage) {
    for (size_t index = 0; index + 1 < boundaries.size() && entry_stub_ != 0; index += 2) {
      const uint64_t end = object_.load_bias + boundaries[index + 1];
      uint64_t address = object_.load_bias + boundaries[index];
      const AddressRange code = find_segment(address);
      while (address < std::min(end, code.end)) {
        const std::optional<ZydisDecodedInstruction> instruction = decode_code(code, address);
        const uint64_t length = instruction ? instruction->length : 1;
        address += length;
        if (!instruction || instruction->mnemonic != ZYDIS_MNEMONIC_CALL) continue;
        // The linker relaxes a call through the GOT to one with a prefix.
        if (instruction->opcode == kCallOpcode && length <= kCallLength + 1) {
          add_call(address, coverage);
        } else {
          has_covered_callees_ |= coverage == Coverage::kAllCallees;
        }
      }
    }
  }

  void patch_calls() const {
    if (return_addresses_.empty()) return;
    const uint64_t entry = to_address(heddle_accepted_call_entry);
    object_.patch_memory(entry_slot_, &entry, sizeof entry);
    for (const uint64_t end : return_addresses_) {
      const auto distance = static_cast<int32_t>(entry_stub_ - end);
      object_.patch_memory(end - sizeof distance, &distance, sizeof distance);
    }
  }

  // Whether the code of a race: rule may call other code of the program.
  bool has_covered_callees() const { return has_covered_callees_; }

  void replace_imports() const {
    if (!is_instrumented_) return;
    for (const auto& [slot, replacement] : replacements_by_slot_) {
      object_.patch_memory(slot, &replacement, sizeof replacement);
    }
  }

 private:
  AddressRange find_segment(uint64_t address) const {
    const auto segment = std::ranges::find_if(
        segments_, [&](AddressRange range) { return range.contains(address); });
    return segment != segments_.end() ? *segment : AddressRange{};
  }

  void add_entry_slot(uint64_t slot) {
    is_instrumented_ = true;
    for (const AddressRange& segment : segments_) {
      const std::string_view code = to_text(segment);
      for (size_t offset = 0;
           (offset = code.find(kIndirectJumpOpcode, offset)) != std::string_view::npos &&
           offset + kIndirectJumpLength <= code.size();
           ++offset) {
        if (get_relative_target(segment.begin + offset + kIndirectJumpLength) != slot) continue;
        entry_slot_ = slot;
        entry_stub_ = segment.begin + offset;
        return;
      }
    }
  }

  // Returns the GOT slot if `address` is a PLT entry. Before its
  // jump, an entry may have endbr64, and with mold the move of an index.
  uint64_t find_jump_slot(uint64_t address) const {
    for (int index = 0; index < 3; ++index) {
      const auto instruction = decode_code(find_segment(address), address);
      if (!instruction) break;
      address += instruction->length;
      if (instruction->mnemonic == ZYDIS_MNEMONIC_JMP) return get_relative_target(address);
      // A function of the program has its marker or its prologue here.
      if (instruction->mnemonic != ZYDIS_MNEMONIC_ENDBR64 &&
          instruction->mnemonic != ZYDIS_MNEMONIC_MOV)
        break;
    }
    return 0;
  }

  void add_call(uint64_t return_address, Coverage coverage) {
    const bool covers_callees = coverage == Coverage::kAllCallees;
    const uint64_t target = get_relative_target(return_address);
    const uint64_t slot = find_jump_slot(target);
    const uint64_t replacement =
        replacements_by_slot_.contains(slot) ? replacements_by_slot_.at(slot) : 0;
    if (coverage == Coverage::kNoCalls && memory_function_slots_.contains(slot)) return;
    if (replacement == 0 && (!covers_callees || leaf_slots_.contains(slot))) return;
    has_covered_callees_ |= replacement == 0;
    const auto [entry, is_new] = calls_.try_emplace(
        return_address, RedirectedCall{return_address, replacement != 0 ? replacement : target});
    if (is_new) return_addresses_.push_back(return_address);
    if (replacement != 0) entry->second.flags |= kAcceptedAccessFlag;
    // The load of a function pointer usually precedes an indirect call, which cannot be redirected.
    if (covers_callees) entry->second.flags |= kAcceptedCallerFlag;
  }

  const ProgramObject& object_;
  const std::vector<AddressRange> segments_;
  std::map<uint64_t, RedirectedCall>& calls_;
  std::map<uint64_t, uint64_t> replacements_by_slot_;
  std::set<uint64_t> memory_function_slots_;
  std::set<uint64_t> leaf_slots_;  // Of other functions that never call the program.
  bool has_covered_callees_ = false;
  std::vector<uint64_t> return_addresses_;
  bool is_instrumented_ = false;
  uint64_t entry_slot_ = 0;
  uint64_t entry_stub_ = 0;
};

void add_boundaries(const std::vector<uint64_t>& boundaries, uint64_t load_bias,
                    std::vector<uint64_t>& sorted_addresses) {
  for (const uint64_t boundary : boundaries) sorted_addresses.push_back(load_bias + boundary);
  std::ranges::sort(sorted_addresses);
}

void publish_tables(const std::map<uint64_t, RedirectedCall>& calls,
                    const std::vector<uint64_t>& variable_boundaries) {
  const uint64_t size =
      calls.size() * sizeof(RedirectedCall) + std::span(variable_boundaries).size_bytes();
  if (size == 0) return;
  if (call_kernel(SYS_mmap, kAcceptedAccessTables, size, PROT_READ | PROT_WRITE,
                  MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0) < 0) {
    exit_with_error("cannot map the tables of accepted accesses");
  }
  auto* call = to_pointer<RedirectedCall>(kAcceptedAccessTables);
  accepted_access_tables.calls = call;
  accepted_access_tables.call_count = calls.size();
  for (const auto& entry : calls) *call++ = entry.second;
  if (variable_boundaries.empty()) return;
  auto* boundaries = to_pointer<uint64_t>(to_address(call));
  std::ranges::copy(variable_boundaries, boundaries);
  accepted_access_tables.variable_boundaries = {boundaries, variable_boundaries.size()};
  accepted_access_tables.variable_extent = {variable_boundaries.front(),
                                            variable_boundaries.back()};
}

}  // namespace

void redirect_accepted_code(std::span<const AcceptedCode> modules, bool covers_other_code) {
  if (modules.empty() && !covers_other_code) return;
  accepted_code = new AcceptedCode;
  std::map<uint64_t, RedirectedCall> calls;
  const std::vector<ProgramObject> objects = list_program_objects();
  std::vector<CallRedirector> redirectors;
  redirectors.reserve(objects.size());
  for (const ProgramObject& object : objects) {
    CallRedirector& redirector = redirectors.emplace_back(object, calls);
    const std::string_view path = object.path;
    const auto code =
        std::ranges::find(modules, path.substr(path.rfind('/') + 1), &AcceptedCode::library_name);
    if (code == modules.end()) continue;
    redirector.collect_calls(code->stack_boundaries, Coverage::kAllCallees);
    redirector.collect_calls(code->top_boundaries, Coverage::kNoCalls);
    redirector.collect_calls(code->unsanitized_boundaries, Coverage::kMemoryFunctions);
    redirector.patch_calls();
    covers_other_code |= redirector.has_covered_callees() || !code->variable_boundaries.empty();
    for (const auto member :
         {&AcceptedCode::stack_boundaries, &AcceptedCode::unsanitized_boundaries,
          &AcceptedCode::variable_boundaries}) {
      add_boundaries((*code).*member, object.load_bias, accepted_code->*member);
    }
  }
  if (covers_other_code) std::ranges::for_each(redirectors, &CallRedirector::replace_imports);
  publish_tables(calls, accepted_code->variable_boundaries);
}

bool has_accepted_frame(const runtime_api::Stack& stack) {
  return std::ranges::any_of(stack, [](uint64_t address) {
    return is_within_boundaries(accepted_code->stack_boundaries, address);
  });
}

bool is_unsanitized_code(uint64_t code_address) {
  return accepted_code != nullptr &&
         is_within_boundaries(accepted_code->unsanitized_boundaries, code_address);
}

}  // namespace heddle::runtime
