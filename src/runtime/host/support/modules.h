// The ELF objects that are loaded into the process.
#pragma once

#include <link.h>

#include <string_view>
#include <vector>

#include "runtime/abi/address_space.h"
#include "runtime_api/messages.h"

namespace heddle::runtime {

// These two omit the vDSO.
std::vector<dl_phdr_info> list_loaded_objects();
std::vector<runtime_api::Module> list_modules();
// Returns the file name, which is empty for the executable.
std::string_view get_module_name(const runtime_api::Module& module);

// Returns whether the file name of a module starts with `stem`.
bool is_library_loaded(const char* stem);

// The C and C++ runtime libraries. Their internal synchronization is not part of a schedule.
std::vector<AddressRange> list_system_library_ranges();

// Makes a page of relocated constants writable, and a variable of each process.
void make_page_variable(uint64_t address);
// Those pages, merged.
const std::vector<AddressRange>& list_variable_pages();

// Code and data that cannot change. The vDSO is left out, since it reads the real time.
std::vector<AddressRange> list_constant_ranges();
// The executable part of those.
std::vector<AddressRange> list_code_ranges();

}  // namespace heddle::runtime
