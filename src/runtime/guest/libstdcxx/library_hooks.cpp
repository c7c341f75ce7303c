#include "runtime/guest/libstdcxx/library_hooks.h"

#include <sys/single_threaded.h>

#include <span>
#include <string_view>
#include <utility>

#include "runtime/guest/kernel/io_ring/io_ring.h"
#include "runtime/guest/libc/libc_wrapper.h"
#include "runtime/host/support/program_objects.h"

namespace heddle::runtime {
namespace {

// Each call changes the resource. Its first member follows the pointer to the virtual table.
void check_memory_resource(void* resource) { check_array_write(static_cast<void**>(resource) + 1); }

// A std::thread, a std::exception_ptr and the file of a std::filebuf start with their handle.
void check_handle_read(void* owner) { check_array_read(static_cast<void**>(owner)); }
void check_handle_write(void* owner) { check_array_write(static_cast<void**>(owner)); }

// Orders all releases of `object` before the last one, which destroys it. Returns `is_last`. The
// libraries never destroy their static objects.
bool order_release(const void* object, bool is_last) {
  if (__libc_single_threaded != 0 || is_in_system_library(to_address(object))) return false;
  call_service(is_last ? Service::kAcquire : Service::kRelease, object);
  return is_last;
}

// The objects to which a std::locale points.
struct LibstdcxxLocale {
  struct Facet {
    bool has_one_owner() const { return reference_count == 1; }

    void* virtual_table;
    int reference_count;
  };

  bool has_one_owner() const { return reference_count == 1; }
  std::span<const Facet*> get_facets() const { return {facets, facet_count}; }

  int reference_count;
  const Facet** facets;
  size_t facet_count;
};

struct LibcxxFacet {
  bool has_one_owner() const { return other_owner_count == 0; }

  void* virtual_table;
  long other_owner_count;
};

struct LibcxxLocale : LibcxxFacet {
  std::span<const LibcxxFacet*> get_facets() const { return {facets_begin, facets_end}; }

  const LibcxxFacet** facets_begin;
  const LibcxxFacet** facets_end;
};

// The reference counts are changed by atomics that are not instrumented.
template <typename Locale>
void release_locale(void* locale) {
  const Locale& shared = **static_cast<const Locale**>(locale);
  if (!order_release(&shared, shared.has_one_owner())) return;
  for (const auto* facet : shared.get_facets()) {
    if (facet != nullptr) order_release(facet, facet->has_one_owner());
  }
}

void ignore_object(void* /*object*/) {}

struct Hook {
  std::string_view symbol;
  void (*prepare_call)(void* object);
  size_t virtual_table_index = 0;  // Unless it is 0, the symbol is that of a virtual table.
  void (*finish_call)(void* object) = ignore_object;
  void (*check_operand)(void* first_argument) = ignore_object;
};

// For a function that extracts a Value from a stream.
template <typename Value>
constexpr Hook make_extraction_hook(std::string_view symbol) {
  return {symbol, ignore_object, 0, ignore_object,
          [](void* value) { check_array_write(static_cast<Value*>(value)); }};
}

using StringHeader = std::array<uint64_t, 2>;  // The pointer and the length of a std::string.

// The parameters are mangled types. `result` is a second mention of `istream`.
// clang-format off
#define HEDDLE_NUMBER_HOOKS(istream, result) \
    make_extraction_hook<int16_t>("_ZN" istream "rsERs"), \
    make_extraction_hook<int32_t>("_ZN" istream "rsERi"), \
    make_extraction_hook<bool>("_ZN" istream "10_M_extractIbEER" result "RT_"), \
    make_extraction_hook<uint16_t>("_ZN" istream "10_M_extractItEER" result "RT_"), \
    make_extraction_hook<uint32_t>("_ZN" istream "10_M_extractIjEER" result "RT_"), \
    make_extraction_hook<int64_t>("_ZN" istream "10_M_extractIlEER" result "RT_"), \
    make_extraction_hook<uint64_t>("_ZN" istream "10_M_extractImEER" result "RT_"), \
    make_extraction_hook<int64_t>("_ZN" istream "10_M_extractIxEER" result "RT_"), \
    make_extraction_hook<uint64_t>("_ZN" istream "10_M_extractIyEER" result "RT_"), \
    make_extraction_hook<float>("_ZN" istream "10_M_extractIfEER" result "RT_"), \
    make_extraction_hook<double>("_ZN" istream "10_M_extractIdEER" result "RT_"), \
    make_extraction_hook<long double>("_ZN" istream "10_M_extractIeEER" result "RT_")
#define HEDDLE_STRING_HOOKS(character) \
    make_extraction_hook<StringHeader>( \
        "_ZSt7getlineI" character "St11char_traitsI" character "ESaI" character "EERSt13basic_istream" \
        "IT_T0_ES7_RNSt7__cxx1112basic_stringIS4_S5_T1_EES4_"), \
    make_extraction_hook<StringHeader>( \
        "_ZStrsI" character "St11char_traitsI" character "ESaI" character "EERSt13basic_istream" \
        "IT_T0_ES7_RNSt7__cxx1112basic_stringIS4_S5_T1_EE")
// clang-format on

constexpr auto kHooks = std::to_array<Hook>({
    {"_ZTVNSt3pmr25monotonic_buffer_resourceE", check_memory_resource, 4},  // do_allocate
    {"_ZNSt3pmr28unsynchronized_pool_resource11do_allocateEmm", check_memory_resource},
    {"_ZNSt3pmr28unsynchronized_pool_resource13do_deallocateEPvmm", check_memory_resource},
    {"_ZNSt3pmr28unsynchronized_pool_resource7releaseEv", check_memory_resource},
    {"_ZNSt3__13pmr25monotonic_buffer_resource11do_allocateEmm", check_memory_resource},
    {"_ZNSt3__13pmr28unsynchronized_pool_resource11do_allocateEmm", check_memory_resource},
    {"_ZNSt3__13pmr28unsynchronized_pool_resource13do_deallocateEPvmm", check_memory_resource},
    {"_ZNSt3__13pmr28unsynchronized_pool_resource7releaseEv", check_memory_resource},
    {"_ZNSt6thread4joinEv", check_handle_read, 0, check_handle_write},
    {"_ZNSt6thread6detachEv", check_handle_read, 0, check_handle_write},
    {"_ZNSt3__16thread4joinEv", check_handle_read, 0, check_handle_write},
    {"_ZNSt3__16thread6detachEv", check_handle_read, 0, check_handle_write},
    {"_ZNSt6localeD1Ev", release_locale<LibstdcxxLocale>},
    {"_ZNSt6localeaSERKS_", release_locale<LibstdcxxLocale>},
    {"_ZNSt3__16localeD1Ev", release_locale<LibcxxLocale>},
    {"_ZNSt3__16localeaSERKS0_", release_locale<LibcxxLocale>},
    {"_ZNSt13exception_ptraSERKS_", check_handle_write, 0, ignore_object, check_handle_read},
    {"_ZNSt13exception_ptrC1ERKS_", check_handle_write, 0, ignore_object, check_handle_read},
    {"_ZNSt12__basic_fileIcE4openEPKcSt13_Ios_Openmodei", check_handle_write},
    {"_ZNSt12__basic_fileIcE5closeEv", check_handle_write},
    {"_ZNKSt12__basic_fileIcE7is_openEv", check_handle_read},
    {"__io_uring_get_cqe", observe_ring_completions},
    {"io_uring_peek_batch_cqe", observe_ring_completions},
    {"io_uring_wait_cqes", observe_ring_completions},
    {"io_uring_wait_cqe_timeout", observe_ring_completions},
    {"io_uring_submit_and_wait_timeout", observe_ring_completions},
    HEDDLE_NUMBER_HOOKS("Si", "Si"),
    HEDDLE_NUMBER_HOOKS("St13basic_istreamIwSt11char_traitsIwEE", "S2_"),
    HEDDLE_STRING_HOOKS("c"),
    HEDDLE_STRING_HOOKS("w"),
});

// Each of the functions has at most these parameters, and returns at most one word.
using MemberFunction = void* (*)(void* object, uint64_t, uint64_t, uint64_t, uint64_t);

constinit LibcVariable<std::array<MemberFunction, kHooks.size()>> hooked_functions{};

template <size_t kIndex>
void* call_hooked_function(void* object, uint64_t first, uint64_t second, uint64_t third,
                           uint64_t fourth) {
  kHooks[kIndex].prepare_call(object);
  kHooks[kIndex].check_operand(to_pointer(first));
  void* result = hooked_functions.value[kIndex](object, first, second, third, fourth);
  kHooks[kIndex].finish_call(object);
  return result;
}

template <size_t... kIndexes>
constexpr auto list_wrappers(std::index_sequence<kIndexes...> /*indexes*/) {
  return std::array<MemberFunction, kHooks.size()>{call_hooked_function<kIndexes>...};
}

// `address` holds the address of the symbol of kHooks[index].
void install_hook(size_t index, uint64_t address, std::span<const ProgramObject> objects) {
  static constexpr auto kWrappers = list_wrappers(std::make_index_sequence<kHooks.size()>());
  if (const size_t table_index = kHooks[index].virtual_table_index) {
    address = *to_pointer<uint64_t>(address) + table_index * sizeof(MemberFunction);
  }
  const MemberFunction function = *to_pointer<MemberFunction>(address);
  if (function == kWrappers[index]) return;
  hooked_functions.value[index] = function;
  for (const ProgramObject& object : objects) {
    for (const AddressRange& segment : object.list_segments(PF_W)) {
      if (segment.contains(address))
        object.patch_memory(address, &kWrappers[index], sizeof function);
    }
  }
}

}  // namespace

void install_library_hooks() {
  std::vector<ProgramObject> objects = list_program_objects();
  std::ranges::copy(list_standard_library_objects(), std::back_inserter(objects));
  for (const ProgramObject& object : objects) {
    for (const SymbolRelocation& relocation : object.list_symbol_relocations()) {
      const auto* hook = std::ranges::find(kHooks, relocation.name, &Hook::symbol);
      if (hook == kHooks.end()) continue;
      // Other relocations for a virtual table copy it, or point behind its header.
      if (hook->virtual_table_index == 0 || relocation.type == R_X86_64_GLOB_DAT) {
        install_hook(hook - kHooks.begin(), relocation.address, objects);
      }
    }
  }
}

}  // namespace heddle::runtime
