#include "compiler/vector_intrinsics.h"

#include <algorithm>
#include <bit>

#include "runtime_api/lane_layout.h"

namespace heddle::compiler {
namespace {

// The first match applies.
constexpr IntrinsicSignature kSignatures[] = {
    // LLVM's generic intrinsics. The pointer of gather and scatter is a vector of pointers.
    {.name_part = "masked.load", .mask = 2},
    {.name_part = "masked.gather", .mask = 2},
    {.name_part = "masked.expandload", .mask = 1},
    {.name_part = "masked.store", .is_write = true, .pointer = 1, .data = 0, .mask = 3},
    {.name_part = "masked.scatter", .is_write = true, .pointer = 1, .data = 0, .mask = 3},
    {.name_part = "masked.compressstore", .is_write = true, .pointer = 1, .data = 0, .mask = 2},
    // Both compilers.
    {.name_part = "maskload", .mask = 1},
    {.name_part = "maskstore", .is_write = true, .data = 2, .mask = 1},
    {.name_part = "maskmov", .is_write = true, .pointer = 2, .data = 0, .mask = 1},
    {.name_part = "gather", .pointer = 1, .mask = 3, .indexes = 2, .scale = 4},
    {.name_part = "scatter", .is_write = true, .data = 3, .mask = 1, .indexes = 2, .scale = 4},
    {.name_part = "directstore", .is_write = true, .data = 1},
    // LLVM's x86 intrinsics.
    {.name_part = ".mem.", .is_write = true, .data = 1, .mask = 2},
    {.name_part = "ldu.dq"},
    {.name_part = "movnt.dq", .is_write = true, .data = 1},
    // GCC.
    {.name_part = "mem_mask", .is_write = true, .data = 1, .mask = 2},
    {.name_part = "lddqu"},
    {.name_part = "movntdqa"}};

// GCC's AVX-512 functions, such as __builtin_ia32_loaddqusi512_mask.
constexpr IntrinsicSignature kAvx512Signatures[] = {
    {.name_part = "load", .mask = 2},
    {.name_part = "store", .is_write = true, .data = 1, .mask = 2}};

// The extent of an XSAVE area depends on a mask and on the CPU, but each access includes its
// header.
constexpr FixedAccess kFixedAccesses[] = {
    {.name_prefix = "fxsave", .is_write = true, .size = 416},
    {.name_prefix = "fxrstor", .size = 416},
    {.name_prefix = "xsave", .is_write = true, .offset = 512, .size = 8},
    {.name_prefix = "xrstor", .offset = 512, .size = 24},
    {.name_prefix = "movdir64b", .pointer = 1, .size = 64},
    {.name_prefix = "movdir64b", .is_write = true, .size = 64},
    {.name_prefix = "ldtilecfg", .size = 64},
    {.name_prefix = "sttilecfg", .is_write = true, .size = 64},
    // LLVM's forms of these return the handle by value.
    {.name_prefix = "encodekey128_u32", .is_write = true, .pointer = 2, .size = 48},
    {.name_prefix = "encodekey256_u32", .is_write = true, .pointer = 3, .size = 64}};

bool has_name_part(std::string_view name, std::string_view part) {
  return name.find(part) != std::string_view::npos;
}

// The name of a truncating store, such as pmovqb512mem or pmov.qb.mem, has the letter of the size.
unsigned get_truncated_lane_size(std::string_view name) {
  const char letter = name[name.find_last_not_of("0123456789.", name.find("mem") - 1)];
  return 1U << std::string_view("bwd").find(letter);
}

bool accesses_first_lane_only(std::string_view name) {
  return name.ends_with("ss_mask") || name.ends_with("sd_mask") || name.ends_with("sh_mask");
}

// `name` is such as aesenc128kl or aesdecwide256kl. GCC's functions end with _u8, and their wide
// forms take the eight blocks by address.
std::vector<FixedAccess> list_key_locker_accesses(std::string_view name) {
  const unsigned handle_size = has_name_part(name, "256") ? 64 : 48;
  const bool is_wide = has_name_part(name, "wide");
  if (!name.ends_with("_u8")) return {{.pointer = is_wide ? 0U : 1U, .size = handle_size}};
  const FixedAccess handle{.pointer = 2, .size = handle_size};
  if (!is_wide) return {handle};
  return {handle, {.pointer = 1, .size = 128}, {.is_write = true, .size = 128}};
}

}  // namespace

const IntrinsicSignature* find_intrinsic_signature(std::string_view name) {
  for (const IntrinsicSignature& signature : kSignatures) {
    if (has_name_part(name, signature.name_part)) return &signature;
  }
  for (const IntrinsicSignature& signature : kAvx512Signatures) {
    if (has_name_part(name, signature.name_part) && has_name_part(name, "_mask")) return &signature;
  }
  return nullptr;
}

std::vector<FixedAccess> list_fixed_accesses(std::string_view name) {
  for (const std::string_view prefix : {"llvm.x86.", "__builtin_ia32_"}) {
    if (name.starts_with(prefix)) name.remove_prefix(prefix.size());
  }
  if (name.starts_with("aes") && has_name_part(name, "kl")) return list_key_locker_accesses(name);
  std::vector<FixedAccess> accesses;
  for (const FixedAccess& access : kFixedAccesses) {
    if (name.starts_with(access.name_prefix)) accesses.push_back(access);
  }
  return accesses;
}

uint64_t encode_lane_layout(const MaskedAccess& access) {
  instrumentation::LaneLayout layout;
  layout.lane_count = accesses_first_lane_only(access.name) ? 1 : access.data.lane_count;
  if (access.indexes.lane_count != 0) {
    layout.lane_count = std::min(access.data.lane_count, access.indexes.lane_count);
  }
  layout.lane_size = has_name_part(access.name, "pmov") ? get_truncated_lane_size(access.name)
                                                        : access.data.lane_size;
  layout.mask_lane_size = access.mask.lane_size;
  layout.index_size = access.indexes.lane_size;
  layout.index_scale = access.scale;
  layout.is_packed = has_name_part(access.name, "expand") || has_name_part(access.name, "compress");
  layout.is_write = access.is_write;
  return std::bit_cast<uint64_t>(layout);
}

}  // namespace heddle::compiler
