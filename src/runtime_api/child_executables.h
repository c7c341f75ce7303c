// How another executable that the wrappers have built becomes a part of a test process.
//
// The loader preloads a copy of it as a library that has no effect. In that copy, the defined
// symbols are local, each R_X86_64_COPY is R_X86_64_NONE, and the entries that name constructors
// and destructors, and DT_DEBUG, have hidden tags. An exec then binds the other objects to it.
//
// The code of each executable expects its thread-local variables right below the thread pointer.
// Their segments are therefore padded, so that the loader puts no library's variables between them.
#pragma once

#include <elf.h>

#include <array>
#include <cstdint>

namespace heddle::runtime_api {

// The tags of each array's address and size.
inline constexpr std::array<std::array<int64_t, 2>, 3> kFunctionArrayTags{
    {{DT_PREINIT_ARRAY, DT_PREINIT_ARRAYSZ},
     {DT_INIT_ARRAY, DT_INIT_ARRAYSZ},
     {DT_FINI_ARRAY, DT_FINI_ARRAYSZ}}};

// The loader ignores the result.
constexpr int64_t hide_dynamic_tag(int64_t tag) { return DT_LOOS + 0x4800 + tag; }

}  // namespace heddle::runtime_api
