// The calls that the compiler plugins add around the scope of a variable whose address escapes.

#include "runtime/abi/scope_table.h"
#include "runtime/guest/state.h"

namespace heddle::runtime {

HEDDLE_EXPORT void __heddle_begin_scope(uint64_t frame_address, uint32_t variable_number) {
  if (!kThreadAreas.get_range().contains(frame_address)) return;
  get_scope_entry(frame_address, variable_number).frame_address = 0;
}

HEDDLE_EXPORT void __heddle_end_scope(uint64_t frame_address, uint32_t variable_number,
                                      uint32_t variable_count, uint64_t variable_address,
                                      uint32_t size) {
  if (!kThreadAreas.get_range().contains(frame_address)) return;
  ScopeEntry& header = get_scope_entry(frame_address, 0);
  header.frame_address = frame_address;
  header.size = variable_count;
  ScopeEntry& entry = get_scope_entry(frame_address, variable_number);
  entry.frame_address = frame_address;
  entry.code_address = to_address(__builtin_return_address(0));
  entry.variable_address = variable_address;
  entry.size = size;
}

}  // namespace heddle::runtime
