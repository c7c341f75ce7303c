// The x86 built-in functions of GCC and the intrinsics of LLVM that access memory through a pointer
// whose type does not tell which bytes. Neither compiler instruments them.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

namespace heddle::compiler {

// The members are argument indexes.
struct IntrinsicSignature {
  static constexpr int kAbsent = -1;

  std::string_view name_part;
  bool is_write = false;
  int pointer = 0;
  int data = kAbsent;  // A read returns its data.
  int mask = kAbsent;  // Without a mask, the access has the size of the data.
  int indexes = kAbsent;
  int scale = kAbsent;
};

// Returns null for an unknown `name`. The caller must check that the argument `pointer` exists and
// is a pointer, since prefetches and register forms have similar names.
const IntrinsicSignature* find_intrinsic_signature(std::string_view name);

// An access of a constant size through the argument `pointer`.
struct FixedAccess {
  std::string_view name_prefix;
  bool is_write = false;
  unsigned pointer = 0;
  unsigned offset = 0;
  unsigned size = 0;
};

// Returns the accesses of an intrinsic that saves, restores or copies a block of bytes.
std::vector<FixedAccess> list_fixed_accesses(std::string_view name);

// Both are 0 for a scalar or an absent argument.
struct VectorShape {
  unsigned lane_count = 0;
  unsigned lane_size = 0;
};

struct MaskedAccess {
  std::string_view name;
  bool is_write = false;
  VectorShape data;
  VectorShape mask;
  VectorShape indexes;
  unsigned scale = 1;
};

// Returns the bits of an instrumentation::LaneLayout.
uint64_t encode_lane_layout(const MaskedAccess& access);

}  // namespace heddle::compiler
