#include "runtime/host/x86/scope_emitter.h"

#include "runtime/host/shadow/byte_marks.h"
#include "runtime/host/x86/mark_emitter.h"

namespace heddle::runtime {

extern "C" uint64_t heddle_on_mark_ended_scope(uint64_t address, uint64_t size);
extern "C" uint64_t heddle_on_unmark_frame_bytes(uint64_t address, uint64_t size);

namespace {

// Jumps to `fallback` unless the variable at rdi, with the size in rsi, is within one word of a
// stack whose line has marks only in its shadow.
void emit_variable_tests(Assembler& main, uint64_t fallback) {
  main.emit_operation(kCompare, kRsi, sizeof(uint64_t) + 1);
  main.emit_branch(kNotBelow, fallback);
  emit_thread_area_test(main, kRcx, {kRdi});
  main.emit_branch(kNotZero, fallback);
  main.emit_load_address(kRcx, {kRdi});
  main.emit_operation(kAnd, kRcx, kLineSize - 1);
  main.emit_operation(kCompare, kRcx, kLineSize - sizeof(uint64_t) + 1);
  main.emit_branch(kNotBelow, fallback);
  main.emit_load_address(kRcx, {kRdi});
  main.emit_shift_right(kRcx, 6);
  main.emit_operation(kCompare, Memory{kRcx}, kHasShadowMarks, 1);
  main.emit_branch(kNotZero, fallback);
}

// Returns the word that has `marks` in its first rsi bytes.
Memory get_sized_marks(CodeCache& cache, uint8_t marks) {
  std::array<uint64_t, sizeof(uint64_t) + 1> words{};
  for (size_t size = 1; size < words.size(); ++size) words[size] = words[size - 1] << 8 | marks;
  return {kNoRegister, cache.add_constants(words).displacement, kRsi, sizeof(uint64_t)};
}

// As heddle_run_helper does after a helper that returns 0.
void emit_register_clearing(Assembler& main, StateSet dead_state, bool has_clear_vectors) {
  for (const Register reg : {kRax, kRcx, kRdx, kRsi, kRdi, kR8, kR9, kR10, kR11}) {
    if ((dead_state & to_state(reg)) == 0) main.emit_clear(reg);
  }
  if (!has_clear_vectors) main.emit_vector_clearing();
}

}  // namespace

bool keeps_vectors_clear(const Instruction& instruction, bool were_clear) {
  return instruction.flow == Flow::kHelper ||
         (were_clear && (instruction.flow != Flow::kNext || instruction.has_only_integer_state));
}

std::vector<bool> find_clear_vectors(const Fragment& fragment) {
  std::vector<bool> are_clear(fragment.blocks.size(), true);
  are_clear[0] = false;
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (BlockIndex index = 0; index < are_clear.size(); ++index) {
      bool is_clear = are_clear[index];
      for (const GuestOperation& operation : fragment.blocks[index].operations) {
        is_clear = keeps_vectors_clear(operation.instruction, is_clear);
      }
      if (is_clear) continue;
      for (const BlockIndex successor : fragment.blocks[index].successors) {
        has_changed |= successor <= index && are_clear[successor];
        are_clear[successor] = false;
      }
    }
  }
  return are_clear;
}

bool emit_scope_helper(CodeCache& cache, uint64_t helper, StateSet dead_state,
                       bool has_clear_vectors) {
  const bool ends_scope = helper == to_address(heddle_on_mark_ended_scope);
  if (!ends_scope && helper != to_address(heddle_on_unmark_frame_bytes)) return false;
  Assembler& main = cache.optimized.main;
  const uint64_t fallback = cache.optimized.side.get_address();
  emit_variable_tests(main, fallback);

  const Memory shadow{.base = kRdi, .is_shadow = true};
  main.emit_load(kRcx, get_sized_marks(cache, kCheckedAccess));
  if (!ends_scope) {
    // A checked access to the ended scope makes the page suspect.
    main.emit_and(kRcx, shadow, sizeof(uint64_t));
    main.emit_branch(kNotZero, fallback);
    main.emit_load(kRcx, get_sized_marks(cache, kFreed));
  }
  main.emit_and_not(kRcx, shadow);
  main.emit_or(kRcx, get_sized_marks(cache, ends_scope ? kFreed : kAllocated));
  main.emit_store(shadow, kRcx);
  emit_register_clearing(main, dead_state, has_clear_vectors);

  CodeCache::emit_helper_call(cache.optimized.side,
                              cache.add_constant(to_address(heddle_run_helper)));
  cache.optimized.side.emit_jump(main.get_address());
  return true;
}

}  // namespace heddle::runtime
