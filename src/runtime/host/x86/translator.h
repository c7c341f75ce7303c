// Translates the guest's machine code, block by block as it is reached, into code that does the
// same and also marks every byte that it reads or writes. That includes libc, other libraries,
// intrinsics and inline assembly, so a segment's inputs and outputs are known exactly.
#pragma once

#include "runtime/host/x86/code_cache.h"
#include "runtime/host/x86/guest_code.h"

namespace heddle::runtime {

// At most one may exist.
class Translator {
 public:
  Translator();

  uint64_t get_translation(uint64_t guest_address);

  // Returns where translated code continues.
  uint64_t handle_exit(uint64_t exit_index, ScratchRegisters& registers);

 private:
  uint64_t add_indirect_entry(uint64_t guest_address);
  uint64_t end_part(const TranslatorExit& exit, ScratchRegisters& registers);
  [[noreturn]] void report_access_limit(const TranslatorExit& exit);

  GuestCode code_;
  CodeCache cache_;
  tsl::robin_map<uint64_t, uint64_t, AddressHash> translations_;
};

}  // namespace heddle::runtime
