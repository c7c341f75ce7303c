#include "compiler/assembly_rewriter.h"

#include <algorithm>
#include <charconv>
#include <cstdlib>

#include "runtime_api/markers.h"

namespace heddle::compiler {
namespace {

using namespace instrumentation;

// Ordered by how much of the access the hook must check.
enum class OperandLocation { kRegister, kRegisterOrMemory, kMemory };

struct MemoryLine {
  const AssemblyLine* line;
  OperandLocation location;
};

bool contains_any(std::string_view text, std::initializer_list<std::string_view> parts) {
  return std::ranges::any_of(
      parts, [&](std::string_view part) { return text.find(part) != std::string_view::npos; });
}

bool starts_with_any(std::string_view text, std::initializer_list<std::string_view> prefixes) {
  return std::ranges::any_of(prefixes, [&](auto prefix) { return text.starts_with(prefix); });
}

OperandLocation get_operand_location(const AssemblyStatement& statement, size_t index) {
  if (index >= statement.constraints.size()) return OperandLocation::kRegister;
  const std::string_view constraint = statement.constraints[index];
  size_t matched_index = index;
  std::from_chars(constraint.begin(), constraint.end(), matched_index);
  if (matched_index < index) return get_operand_location(statement, matched_index);
  // LLVM puts the name of a register in braces, and "@cc" starts a condition code.
  if (contains_any(constraint, {"mm0}", "@cc"}) ||
      constraint.find_first_of("moVgX") == std::string_view::npos) {
    return OperandLocation::kRegister;
  }
  return constraint.find_first_not_of("moV<>=+&%*,|") == std::string_view::npos
             ? OperandLocation::kMemory
             : OperandLocation::kRegisterOrMemory;
}

bool has_stack_address(const AssemblyLine& line) {
  return contains_any(line.operands, {"rsp)", "[rsp"});
}

bool names_thread_local(const AssemblyLine& line) {
  // A variable's offset is negative, and the thread descriptor is at the other offsets.
  return (contains_any(line.operands, {"fs:"}) && contains_any(line.operands, {"@"})) ||
         (contains_any(line.operands, {"fs:-"}) && !contains_any(line.operands, {"(", "["}));
}

// A locked instruction on a stack slot is the usual substitute for mfence.
bool is_fence(const AssemblyLine& line) {
  return starts_with_any(line.mnemonic, {"mfence", "lfence", "sfence"}) ||
         (line.has_lock_prefix && has_stack_address(line));
}

OperandLocation get_access_location(const AssemblyStatement& statement, const AssemblyLine& line) {
  if (starts_with_any(line.mnemonic, {".", "lea", "nop", "prefetch", "j", "call"})) {
    return OperandLocation::kRegister;
  }
  const bool is_string_instruction = line.operands.find_first_not_of(' ') == std::string::npos &&
                                     starts_with_any(line.mnemonic, {"movs", "stos", "lods"});
  const bool has_address = line.has_address_modifier || names_thread_local(line) ||
                           (contains_any(line.operands, {"(", "["}) && !has_stack_address(line) &&
                            !contains_any(line.operands, {"%st("}));
  if (is_string_instruction || has_address || is_fence(line)) return OperandLocation::kMemory;
  OperandLocation location = OperandLocation::kRegister;
  for (const size_t index : line.operand_indexes) {
    location = std::max(location, get_operand_location(statement, index));
  }
  return location;
}

// Whether `line` is a data directive whose last byte may be a prefix of the next instruction.
bool may_end_with_prefix(const AssemblyLine& line) {
  if (line.mnemonic != ".byte")
    return starts_with_any(line.mnemonic, {".word", ".short", ".value"});
  constexpr std::string_view kLegacyPrefixes = "\x26\x2e\x36\x3e\x64\x65\x66\x67\xf0\xf2\xf3";
  constexpr unsigned kRexHighNibble = 4;
  char* suffix = nullptr;
  const uint8_t byte = std::strtoul(&line.operands[line.operands.rfind(',') + 1], &suffix, 0);
  const bool is_expression = std::string_view(suffix).find_first_not_of(' ') != std::string::npos;
  return is_expression || byte >> 4 == kRexHighNibble ||
         kLegacyPrefixes.find(static_cast<char>(byte)) != std::string_view::npos;
}

// Returns the instructions that may access memory and before which code can be inserted.
std::vector<MemoryLine> list_memory_lines(const AssemblyStatement& statement,
                                          const std::vector<AssemblyLine>& lines) {
  std::vector<MemoryLine> memory_lines;
  bool is_in_code_section = true;
  bool may_follow_prefix = false;
  for (const AssemblyLine& line : lines) {
    if (starts_with_any(line.mnemonic, {".section", ".pushsection", ".data"})) {
      is_in_code_section = contains_any(line.operands, {".text"});
    } else if (starts_with_any(line.mnemonic, {".previous", ".popsection", ".text"})) {
      is_in_code_section = true;
    }
    const OperandLocation location = get_access_location(statement, line);
    if (location != OperandLocation::kRegister && is_in_code_section && !may_follow_prefix &&
        !line.has_label_after_prefix) {
      memory_lines.push_back({&line, location});
    }
    may_follow_prefix = may_end_with_prefix(line);
  }
  return memory_lines;
}

// Whether inserted code could change the target of `line`, or put it out of range.
bool depends_on_code_size(const AssemblyLine& line) {
  return starts_with_any(line.mnemonic, {"loop", "jrcxz", "jecxz"}) ||
         (line.mnemonic.starts_with('j') && contains_any(line.operands, {".+", ".-", ". "}));
}

// Whether the loads and stores of a volatile statement are meant as atomic operations. Several
// accesses without a lock or fence are a computation, such as a copy; as steps they would only
// multiply the schedules. If threads do communicate through them, that is reported as a data race.
bool is_synchronization(const std::vector<AssemblyLine>& lines,
                        const std::vector<MemoryLine>& memory_lines) {
  const auto is_ordering = [](const AssemblyLine& line) {
    return line.has_lock_prefix || is_fence(line) || line.mnemonic == "pause";
  };
  const auto is_exchange = [](const MemoryLine& memory_line) {
    return memory_line.line->mnemonic.starts_with("xchg");
  };
  const auto is_shared_access = [](const MemoryLine& memory_line) {
    return memory_line.location == OperandLocation::kMemory &&
           !names_thread_local(*memory_line.line);
  };
  return std::ranges::count_if(memory_lines, is_shared_access) == 1 ||
         std::ranges::any_of(lines, is_ordering) || std::ranges::any_of(memory_lines, is_exchange);
}

// Bytes are valid in every assembler dialect and template syntax.
std::string format_bytes(std::string_view bytes) {
  std::string directive = ".byte ";
  for (const unsigned char byte : bytes) directive += std::to_string(byte) + ',';
  directive.back() = '\n';
  return directive;
}

// The call uses the GOT, since lazy binding through the PLT would change registers.
std::string format_hook(int kind) {
  return format_bytes(kHookPrologue) + format_bytes("\xff\x15") +
         ".long __heddle_hook_instruction@GOTPCREL-4\n" + format_bytes(kHookEpilogue) +
         format_marker(kind);
}

}  // namespace

std::string format_marker(int kind) { return format_bytes(encode_marker(kind)); }

std::optional<std::string> rewrite_assembly_template(const AssemblyStatement& statement) {
  const std::vector<AssemblyLine> lines = split_assembly_template(statement.text, statement.syntax);
  if (lines.empty()) return std::nullopt;
  std::vector<MemoryLine> memory_lines = list_memory_lines(statement, lines);
  if (std::ranges::any_of(lines, depends_on_code_size)) memory_lines.clear();

  int hook_kind = kHooked;
  if (statement.is_volatile && is_synchronization(lines, memory_lines)) hook_kind |= kSynchronizes;
  if (statement.may_use_avx512 || contains_any(statement.text, {"zmm"})) hook_kind |= kUsesAvx512;

  // GNU as starts the statement's source line at an instruction, not at a .byte directive.
  std::string text = "nop\n" + format_marker(kBegin);
  size_t copied_size = 0;
  for (const auto& [line, location] : memory_lines) {
    text += statement.text.substr(copied_size, line->offset - copied_size);
    text += location == OperandLocation::kMemory
                ? format_hook(hook_kind | (is_fence(*line) ? kFence : 0))
                : format_marker(kChecked);
    copied_size = line->offset;
  }
  return text.append(statement.text.substr(copied_size)) + '\n' + format_marker(kEnd);
}

bool needs_operand_check(const AssemblyStatement& statement, size_t index) {
  const OperandLocation location = get_operand_location(statement, index);
  // An empty statement, such as DoNotOptimize, can leave the object in memory and not access it.
  return location == OperandLocation::kRegister ||
         (location == OperandLocation::kRegisterOrMemory &&
          !split_assembly_template(statement.text, statement.syntax).empty());
}

}  // namespace heddle::compiler
