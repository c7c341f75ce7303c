// The x87 and MMX registers. A Context has only their control word, and each segment starts with
// the rest in its initial state.
#pragma once

#include <array>
#include <cstdint>

namespace heddle::runtime {

// The operand of fnstenv and fldenv.
struct X87Environment {
  static constexpr uint32_t kEmptyTags = 0xffff;
  static constexpr uint32_t kStackTopMask = 0x3800;

  static X87Environment store_registers() {
    X87Environment environment;
    // fnstenv masks all exceptions.
    asm volatile("fnstenv %0; fldcw %0" : "=m"(environment));
    return environment;
  }
  void load_registers() const { asm volatile("fldenv %0" : : "m"(*this)); }

  // The upper halves of these three are reserved.
  uint32_t control = 0x37f;
  uint32_t status = 0;
  uint32_t tags = kEmptyTags;
  // Of the last instruction and its operand. They differ between native and translated code.
  std::array<uint32_t, 4> pointers{};
};

// For guest code that makes requests where the ABI does not empty the x87 stack: in the middle of
// inline assembly. The saved state is on the thread's stack, so it is an input of the next segment.
void call_preserving_x87_state(auto function) {
  X87Environment environment;
  // A separate statement could leave a copy of the pointers on the stack.
  asm volatile("fnstenv (%1); movq $0, 12(%1); movq $0, 20(%1)"
               : "=m"(environment)
               : "r"(&environment));
  const bool has_values = static_cast<uint16_t>(environment.tags) != X87Environment::kEmptyTags;
  std::array<std::array<uint8_t, 10>, 8> values{};
  if (has_values) {
    for (auto& value : values) asm volatile("fstpt %0" : "=m"(value));
    asm volatile("fninit");
  }
  asm volatile("fldcw %0" : : "m"(environment.control), "m"(values));
  function();
  if (has_values) {
    X87Environment{.status = environment.status & X87Environment::kStackTopMask}.load_registers();
    for (size_t index = values.size(); index-- > 0;) asm volatile("fldt %0" : : "m"(values[index]));
  }
  environment.load_registers();
}

}  // namespace heddle::runtime
