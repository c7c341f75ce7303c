#include "runtime/host/machine/native/breakpoint.h"
#include "runtime/abi/transitions.h"

#include <memory>
#include <utility>

#include "runtime/host/support/code_symbols.h"

namespace heddle::runtime {
namespace {

constexpr uint8_t kTrapInstruction = 0xcc;

struct Breakpoint {
  ProgramObject object;
  uint64_t address;
  uint8_t original_byte;
  std::function<void()> handler;
};

Breakpoint* active_breakpoint = nullptr;

}  // namespace

void set_breakpoint(std::string_view symbol_name, std::function<void()> handler) {
  for (const ProgramObject& object : list_program_objects()) {
    for (const AddressRange& code : object.list_segments(PF_X)) {
      uint64_t address = 0;
      for_each_code_symbol(object, code, [&](const CodeSymbol& symbol) {
        if (symbol.name == symbol_name) address = symbol.address;
      });
      if (address == 0) continue;
      active_breakpoint = new Breakpoint{object, address, *to_pointer(address), std::move(handler)};
      return object.patch_memory(address, &kTrapInstruction, 1);
    }
  }
}

bool handle_breakpoint(uint64_t& instruction) {
  if (active_breakpoint == nullptr || instruction != active_breakpoint->address + 1) return false;
  const std::unique_ptr<Breakpoint> breakpoint(std::exchange(active_breakpoint, nullptr));
  instruction = breakpoint->address;
  breakpoint->object.patch_memory(instruction, &breakpoint->original_byte, 1);
  const auto was_in_guest = std::exchange(heddle_is_in_guest, 0);  // For its system calls.
  breakpoint->handler();
  heddle_is_in_guest = was_in_guest;
  return true;
}

}  // namespace heddle::runtime
