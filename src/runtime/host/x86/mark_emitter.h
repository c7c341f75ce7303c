// Emits the code that sets the marks of shadow/marks.h.
#pragma once

#include "runtime/host/x86/code_cache.h"
#include "runtime/host/x86/fragment.h"

namespace heddle::runtime {

// The code changes no guest state other than `free_state`.
void emit_mark_groups(CodeCache& cache, CodeArea& area, std::span<const MarkGroup> groups,
                      StateSet free_state);

// Sets the zero flag if `address` is in a thread area.
void emit_thread_area_test(Assembler& assembler, Register temporary, const Memory& address);

// Calls `emit`, whose code may change the flags even if `free_state` lacks them.
void emit_preserving_flags(Assembler& assembler, StateSet free_state, auto emit) {
  if ((free_state & kAllFlags) == kAllFlags) return emit();
  const Memory saved_flags = to_memory(get_translator_data().saved_flags);
  assembler.emit_store(get_save_slot(kRax), kRax);
  assembler.emit_bytes({0x9f, 0x0f, 0x90, 0xc0});  // lahf; seto al
  assembler.emit_store(saved_flags, kRax);
  assembler.emit_load(kRax, get_save_slot(kRax));
  emit();
  assembler.emit_store(get_save_slot(kRax), kRax);
  assembler.emit_load(kRax, saved_flags);
  assembler.emit_bytes({0x04, 0x7f, 0x9e});  // add al, 0x7f; sahf
  assembler.emit_load(kRax, get_save_slot(kRax));
}

}  // namespace heddle::runtime
