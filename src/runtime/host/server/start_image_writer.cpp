#include "runtime/host/server/start_image_writer.h"

#include <sys/auxv.h>

#include <algorithm>
#include <cstring>

#include "runtime/guest/kernel/files/file_content.h"
#include "runtime/guest/kernel/files/initial_files.h"
#include "runtime/guest/kernel/processes/start_image.h"
#include "runtime/guest/process_variables.h"
#include "runtime/host/machine/native/real_mappings.h"
#include "runtime/host/server/child_binding.h"
#include "runtime/host/support/modules.h"
#include "runtime/host/support/program_objects.h"
#include "runtime/host/support/system.h"

namespace heddle::runtime {
namespace {

bool imports_exec_function(const ProgramObject& object) {
  return std::ranges::any_of(object.list_symbol_relocations(), [](const SymbolRelocation& entry) {
    return entry.symbol->st_shndx == SHN_UNDEF &&
           (entry.name.starts_with("execl") || entry.name.starts_with("execv") ||
            entry.name.starts_with("posix_spawn"));
  });
}

// The loader's entry point is `mov %rsp, %rdi; call _dl_start`, and _dl_start_user follows. Returns
// 0 for any other code.
uint64_t find_loader_start() {
  constexpr std::string_view kBranchTarget = "\xf3\x0f\x1e\xfa";
  constexpr std::string_view kMoveAndCall = "\x48\x89\xe7\xe8";
  uint64_t address = getauxval(AT_BASE) + to_pointer<Elf64_Ehdr>(getauxval(AT_BASE))->e_entry;
  const auto skip_code = [&](std::string_view code) {
    const bool is_present = std::string_view(to_pointer<char>(address), code.size()) == code;
    if (is_present) address += code.size();
    return is_present;
  };
  skip_code(kBranchTarget);
  return skip_code(kMoveAndCall) ? address + sizeof(int32_t) : 0;
}

// Returns a copy in guest memory.
template <typename Element>
std::span<const Element> store_constants(const std::vector<Element>& elements) {
  if (elements.empty()) return {};
  auto* copy = reinterpret_cast<Element*>(allocate_input_memory(std::span(elements).size_bytes()));
  std::ranges::copy(elements, copy);
  return {copy, elements.size()};
}

// Reading all of a large .bss would be slow. The loader has touched only its resident pages, and
// each page of a file is read here, so that it is resident.
std::vector<SavedPage> save_pages(RangeSpan ranges) {
  for (const dl_phdr_info& object : list_loaded_objects()) {
    for (const Elf64_Phdr& header : std::span(object.dlpi_phdr, object.dlpi_phnum)) {
      if (header.p_type != PT_LOAD || (header.p_flags & PF_W) == 0) continue;
      const uint64_t begin = object.dlpi_addr + header.p_vaddr;
      for (uint64_t page = begin & -kPageSize; page < begin + header.p_filesz; page += kPageSize) {
        static_cast<void>(*to_pointer<volatile uint8_t>(page));
      }
    }
  }
  constexpr uint64_t kMaxScannedBytes = 256 << 10;
  std::vector<SavedPage> pages;
  for (const AddressRange& range : ranges) {
    std::vector<uint8_t> residency(range.size() / kPageSize, 1);
    if (range.size() > kMaxScannedBytes) {
      call_kernel(SYS_mincore, range.begin, range.size(), residency.data());
    }
    for (size_t index = 0; index < residency.size(); ++index) {
      const uint8_t* bytes = to_pointer(range.begin + index * kPageSize);
      if ((residency[index] & 1) == 0 || is_zero_page(bytes)) continue;
      std::memcpy(pages.emplace_back().words.data(), bytes, kPageSize);
      pages.back().address = to_address(bytes);
    }
  }
  return pages;
}

std::vector<LoadedExecutable> list_executables() {
  std::vector<LoadedExecutable> executables{
      {duplicate_text(to_pointer<char>(getauxval(AT_EXECFN))), getauxval(AT_ENTRY)}};
  for (const ProgramObject& object : list_program_objects()) {
    if (!is_child_executable(object)) continue;
    const ChildBinding binding = bind_child_executable(object);
    executables.push_back({duplicate_text(object.path),
                           object.load_bias + to_pointer<Elf64_Ehdr>(object.load_bias)->e_entry,
                           store_constants(binding.patches),
                           store_constants(binding.copied_streams), binding.thread_local_image,
                           binding.refusal});
  }
  if (executables.size() > 1) disable_child_libraries();
  return executables;
}

}  // namespace

void save_start_image() {
  const std::vector<ProgramObject> objects = list_program_objects();
  if (std::ranges::none_of(objects, is_child_executable) &&
      std::ranges::none_of(objects, imports_exec_function))
    return;
  start_image.loader_start_address = find_loader_start();
  start_image.executables = store_constants(list_executables());
  const RangeList ranges = subtract_ranges(RealMappings::list_variable_ranges(),
                                           merge_ranges(list_process_variables(true)));
  start_image.ranges = store_constants(ranges);
  start_image.pages = store_constants(save_pages(ranges));
}

}  // namespace heddle::runtime
