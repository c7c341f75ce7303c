// The helper that decodes the instructions of inline assembly for guest/sync/inline_assembly.cpp.
// Outside an AtomicBatch, its result depends only on constant code, so a memoized segment needs no
// input for it.

#include <array>
#include <cstring>
#include <type_traits>

#include "runtime/host/machine/native/helpers.h"
#include "runtime/host/shadow/marks.h"
#include "runtime_api/instruction_access.h"

namespace heddle::runtime {
namespace {

struct CachedInstruction {
  const char* code;
  std::array<char, sizeof(instrumentation::InstructionAccess)> access;
};

std::array<CachedInstruction, 251> instruction_cache;

// Padding would copy undefined bytes to the guest's stack.
static_assert(std::has_unique_object_representations_v<instrumentation::InstructionAccess>);

}  // namespace

extern "C" uint64_t heddle_on_describe_instruction(const char* code, void* access) {
  using instrumentation::kMaxInstructionLength;
  CachedInstruction& entry = instruction_cache[to_address(code) % instruction_cache.size()];
  if (entry.code != code) {
    entry = {code, std::bit_cast<decltype(entry.access)>(
                       instrumentation::describe_instruction({code, kMaxInstructionLength}))};
  }
  mark_guest_range(to_address(access), entry.access.size(), kTouched | kWritten);
  std::memcpy(access, entry.access.data(), entry.access.size());
  return get_control_block().atomic_batch.has_capacity(2) ? 1 : 0;
}

}  // namespace heddle::runtime
