#include "runtime/host/machine/native/real_mappings.h"
#include <sys/mman.h>
#include <sys/syscall.h>
#include "runtime/guest/process_variables.h"
#include "runtime/host/support/modules.h"
#include "runtime/host/support/system.h"

namespace heddle::runtime {
extern "C" void* __libc_stack_end;

namespace {

// execution/sandbox/address_layout.h starts the program break and ends the initial stack at a
// multiple of this size, and leaves more than kUsedInitialStackBytes of that stack unused.
constexpr uint64_t kLayoutAlignment = 4 * kGibibyte;
constexpr uint64_t kUsedInitialStackBytes = 64 << 10;
// A larger gap between two objects is no memory of the loader.
constexpr uint64_t kMaxLoaderGapBytes = 64 * kMebibyte;

const std::vector<dl_phdr_info>* loaded_objects = nullptr;

bool is_page_mapped(uint64_t address) {
  uint8_t residency = 0;
  return call_kernel(SYS_mincore, address, kPageSize, &residency) == 0;
}

// The loader allocates its list of objects and main's TLS before, between and after the libraries.
void add_loader_memory(RangeSpan objects, RangeList& ranges) {
  for (size_t index = 0; index < objects.size(); ++index) {
    if (index == 0 || objects[index].begin - objects[index - 1].end >= kMaxLoaderGapBytes) {
      uint64_t address = objects[index].begin;
      while (is_page_mapped(address - kPageSize)) address -= kPageSize;
      if (address != objects[index].begin) ranges.push_back({address, objects[index].begin});
    }
    const uint64_t begin = objects[index].end;
    const bool has_successor =
        index + 1 < objects.size() && objects[index + 1].begin - begin < kMaxLoaderGapBytes;
    for (uint64_t address = begin; !has_successor || address < objects[index + 1].begin;
         address += kPageSize) {
      if (is_page_mapped(address)) {
        ranges.push_back({address, address + kPageSize});
      } else if (!has_successor) {
        break;
      }
    }
  }
}

}  // namespace

RangeList RealMappings::list_variable_ranges() {
  RangeList ranges = list_process_variables();
  RangeList constants;
  RangeList objects;
  for (const dl_phdr_info& object : *loaded_objects) {
    AddressRange extent{UINT64_MAX, 0};
    RangeList variables;
    for (const Elf64_Phdr& header : std::span(object.dlpi_phdr, object.dlpi_phnum)) {
      const uint64_t begin = object.dlpi_addr + header.p_vaddr;
      const uint64_t end = begin + header.p_memsz;
      if (header.p_type == PT_GNU_RELRO)
        constants.push_back({begin & -kPageSize, end & -kPageSize});
      if (header.p_type != PT_LOAD) continue;
      const AddressRange pages{begin & -kPageSize, align_up(end, kPageSize)};
      extent = {std::min(extent.begin, pages.begin), std::max(extent.end, pages.end)};
      if ((header.p_flags & PF_W) != 0) variables.push_back(pages);
    }
    objects.push_back(extent);
    // The runtime's other variables are the host's or the kernel model's.
    if (!extent.contains(runtime::to_address(&loaded_objects)))
      std::ranges::copy(variables, std::back_inserter(ranges));
  }
  add_loader_memory(merge_ranges(std::move(objects)), ranges);
  ranges = subtract_ranges(merge_ranges(std::move(ranges)), merge_ranges(std::move(constants)));
  std::ranges::copy(list_variable_pages(), std::back_inserter(ranges));
  return merge_ranges(std::move(ranges));
}

// The private memory that a process has before its first system call, without the thread regions.
RangeList RealMappings::list_initial_ranges() {
  RangeList ranges = list_variable_ranges();
  const uint64_t stack_pointer = to_address(__libc_stack_end);
  ranges.push_back({(stack_pointer & -kPageSize) - kUsedInitialStackBytes,
                    align_up(stack_pointer, kLayoutAlignment)});
  return merge_ranges(std::move(ranges));
}

void RealMappings::find_loaded_objects() {
  loaded_objects = new std::vector(list_loaded_objects());
}

void RealMappings::record_system_call(const SystemCall& call, uint64_t result) {
  constexpr std::array<uint64_t, 5> kNumbers{SYS_mmap, SYS_munmap, SYS_mremap, SYS_mprotect,
                                             SYS_brk};
  if (std::ranges::count(kNumbers, call.number) != 0) logged_calls_.emplace_back(call, result);
}

void RealMappings::apply_system_call(const SystemCall& call, uint64_t result) {
  using Kind = Mapping::Kind;
  constexpr Mapping kPlainMemory{Kind::kPrivate, PROT_READ | PROT_WRITE};
  const auto& [address, size, third, flags, descriptor, offset] = call.arguments;
  const auto set_mapping = [&](uint64_t begin, uint64_t length, Mapping mapping) {
    if (length != 0) mappings_.set_value({begin, begin + align_up(length, kPageSize)}, mapping);
  };
  const Mapping previous = mappings_.get_value(address);
  switch (call.number) {
    case SYS_mmap:
      return set_mapping(
          result, size,
          {(flags & MAP_SHARED) != 0 ? Kind::kShared : Kind::kPrivate, static_cast<int>(third)});
    case SYS_munmap:
      return set_mapping(address, size, {Kind::kUnmapped});
    case SYS_mremap:
      if ((flags & MREMAP_DONTUNMAP) == 0) set_mapping(address, size, {Kind::kUnmapped});
      return set_mapping(result, third,
                         previous.kind == Kind::kUnchanged ? kPlainMemory : previous);
    case SYS_mprotect:
      return set_mapping(address, size,
                         {previous.kind == Kind::kShared ? Kind::kShared : Kind::kPrivate,
                          static_cast<int>(third)});
    default:
      set_mapping(result & -kLayoutAlignment, kLayoutAlignment, {Kind::kUnmapped});
      return set_mapping(result & -kLayoutAlignment, result % kLayoutAlignment, kPlainMemory);
  }
}

RealRanges RealMappings::list_ranges(const PageProtections& protections) {
  static const auto* const kInitialRanges = new RangeList(list_initial_ranges());
  for (const auto& [call, result] : std::exchange(logged_calls_, {}))
    apply_system_call(call, result);
  RealRanges ranges{*kInitialRanges};
  for (const auto& [range, mapping] : mappings_.get_entries()) {
    (mapping.kind == Mapping::Kind::kPrivate  ? ranges.private_ranges
     : mapping.kind == Mapping::Kind::kShared ? ranges.shared_ranges
                                              : ranges.unusable_ranges)
        .push_back(range);
  }
  for (const auto& [pages, protection] : protections.get_entries()) {
    ranges.unusable_ranges.push_back({pages.begin * kPageSize, pages.end * kPageSize});
  }
  return ranges;
}

void RealMappings::for_each_part(AddressRange addresses,
                                 const std::function<void(AddressRange, int)>& visit) const {
  for (const auto& [range, mapping] : mappings_.find_entries(addresses)) {
    if (addresses.begin < range.begin)
      visit({addresses.begin, range.begin}, PROT_READ | PROT_WRITE);
    const AddressRange part{std::max(addresses.begin, range.begin),
                            std::min(addresses.end, range.end)};
    visit(part, mapping.protection_flags);
    addresses.begin = part.end;
  }
  if (addresses.size() != 0) visit(addresses, PROT_READ | PROT_WRITE);
}

}  // namespace heddle::runtime
