#include "runtime/host/support/modules.h"

#include <dlfcn.h>
#include <link.h>
#include <sys/mman.h>

#include <algorithm>
#include <span>
#include <string_view>

#include "runtime/host/support/range_list.h"
#include "runtime/host/support/system.h"

namespace heddle::runtime {

std::vector<dl_phdr_info> list_loaded_objects() {
  std::vector<dl_phdr_info> objects;
  dl_iterate_phdr(
      [](dl_phdr_info* object, size_t /*size*/, void* list) {
        if (!std::string_view(object->dlpi_name).starts_with("linux-vdso")) {
          static_cast<std::vector<dl_phdr_info>*>(list)->push_back(*object);
        }
        return 0;
      },
      &objects);
  return objects;
}

namespace {

AddressRange get_loaded_range(const dl_phdr_info& object, const Elf64_Phdr& header) {
  const uint64_t begin = object.dlpi_addr + header.p_vaddr;
  return {begin, begin + header.p_memsz};
}

RangeList& get_variable_pages() {
  static RangeList* const kPages = new RangeList;
  return *kPages;
}

bool has_name_stem(const runtime_api::Module& module, const char* stem) {
  return get_module_name(module).starts_with(stem);
}

std::vector<dl_find_object> list_unwind_tables() {
  std::vector<dl_find_object> tables;
  for (const dl_phdr_info& object : list_loaded_objects()) {
    dl_find_object& table = tables.emplace_back();
    for (const Elf64_Phdr& header : std::span(object.dlpi_phdr, object.dlpi_phnum)) {
      const AddressRange range = get_loaded_range(object, header);
      if (header.p_type == PT_GNU_EH_FRAME) table.dlfo_eh_frame = to_pointer(range.begin);
      if (header.p_type != PT_LOAD) continue;
      if (table.dlfo_map_start == nullptr) table.dlfo_map_start = to_pointer(range.begin);
      table.dlfo_map_end = to_pointer(range.end);
    }
  }
  return tables;
}

}  // namespace

// Replaces _dl_find_object, which glibc 2.34 lacks, for the host's unwinder.
extern "C" int heddle_find_object(void* address, dl_find_object* result) {
  static const auto* const kTables = new std::vector(list_unwind_tables());
  for (const dl_find_object& table : *kTables) {
    if (address < table.dlfo_map_start || address >= table.dlfo_map_end) continue;
    *result = table;
    return 0;
  }
  return -1;
}

std::vector<runtime_api::Module> list_modules() {
  std::vector<runtime_api::Module> modules;
  for (const dl_phdr_info& object : list_loaded_objects()) {
    runtime_api::Module module{object.dlpi_name, object.dlpi_addr, UINT64_MAX, 0};
    for (const Elf64_Phdr& header : std::span(object.dlpi_phdr, object.dlpi_phnum)) {
      if (header.p_type != PT_LOAD) continue;
      const AddressRange range = get_loaded_range(object, header);
      module.begin_address = std::min(module.begin_address, range.begin);
      module.end_address = std::max(module.end_address, range.end);
    }
    modules.push_back(module);
  }
  return modules;
}

std::string_view get_module_name(const runtime_api::Module& module) {
  return std::string_view(module.path).substr(module.path.rfind('/') + 1);
}

bool is_library_loaded(const char* stem) {
  return std::ranges::any_of(list_modules(),
                             [stem](const auto& module) { return has_name_stem(module, stem); });
}

std::vector<AddressRange> list_system_library_ranges() {
  std::vector<AddressRange> ranges;
  for (const runtime_api::Module& module : list_modules()) {
    for (const char* stem : {"libc.so", "libstdc++.so", "libgcc_s.so", "ld-linux", "libc++.so",
                             "libc++abi.so", "libunwind.so.1"}) {
      if (has_name_stem(module, stem)) ranges.push_back({module.begin_address, module.end_address});
    }
  }
  return ranges;
}

std::vector<AddressRange> list_code_ranges() {
  std::vector<AddressRange> ranges;
  for (const dl_phdr_info& object : list_loaded_objects()) {
    for (const Elf64_Phdr& header : std::span(object.dlpi_phdr, object.dlpi_phnum)) {
      if (header.p_type == PT_LOAD && (header.p_flags & (PF_W | PF_X)) == PF_X)
        ranges.push_back(get_loaded_range(object, header));
    }
  }
  return ranges;
}

void make_page_variable(uint64_t address) {
  RangeList& pages = get_variable_pages();
  if (contains_address(pages, address)) return;
  const uint64_t begin = address / kPageSize * kPageSize;
  if (call_kernel(SYS_mprotect, begin, kPageSize, PROT_READ | PROT_WRITE) < 0) {
    exit_with_error("cannot make the relocations of a library writable");
  }
  pages.push_back({begin, begin + kPageSize});
  pages = merge_ranges(std::move(pages));
}

const std::vector<AddressRange>& list_variable_pages() { return get_variable_pages(); }

std::vector<AddressRange> list_constant_ranges() {
  std::vector<AddressRange> ranges;
  for (const dl_phdr_info& object : list_loaded_objects()) {
    for (const Elf64_Phdr& header : std::span(object.dlpi_phdr, object.dlpi_phnum)) {
      const AddressRange range = get_loaded_range(object, header);
      const uint64_t begin = range.begin / kPageSize * kPageSize;
      if (header.p_type == PT_LOAD && (header.p_flags & PF_W) == 0) {
        ranges.push_back({begin, align_up(range.end, kPageSize)});
      } else if (header.p_type == PT_GNU_RELRO) {
        const AddressRange pages{begin, range.end / kPageSize * kPageSize};
        std::ranges::copy(subtract_ranges({&pages, 1}, list_variable_pages()),
                          std::back_inserter(ranges));
      }
    }
  }
  return ranges;
}

}  // namespace heddle::runtime
