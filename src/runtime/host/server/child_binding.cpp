#include "runtime/host/server/child_binding.h"

#include <dlfcn.h>

#include <algorithm>
#include <set>

#include "runtime/guest/state.h"
#include "runtime/host/support/modules.h"
#include "runtime_api/child_executables.h"

namespace heddle::runtime {
namespace {

using runtime_api::hide_dynamic_tag;

bool has_relocation_at(const std::vector<SymbolRelocation>& relocations, uint32_t type,
                       uint64_t address) {
  return std::ranges::any_of(relocations, [&](const SymbolRelocation& relocation) {
    return relocation.type == type && relocation.address == address;
  });
}

// Returns the load biases of the program's libraries that `executable` needs, also indirectly.
std::set<uint64_t> list_needed_libraries(const ProgramObject& executable) {
  const std::vector<ProgramObject> objects = list_program_objects();
  std::set<uint64_t> biases;
  for (std::vector<std::string_view> names = executable.list_needed_names(); !names.empty();) {
    const std::string suffix = "/" + std::string(names.back());
    names.pop_back();
    for (const ProgramObject& object : objects) {
      if (std::string_view(object.path).ends_with(suffix) &&
          biases.insert(object.load_bias).second) {
        std::ranges::copy(object.list_needed_names(), std::back_inserter(names));
      }
    }
  }
  return biases;
}

// Calls visit(library, the size of an array of its constructors or destructors).
void for_each_library_array(auto visit) {
  for (const ProgramObject& object : list_program_objects()) {
    if (*object.path == 0 || is_child_executable(object)) continue;
    for (const auto& [address_tag, size_tag] : runtime_api::kFunctionArrayTags) {
      if (const Elf64_Dyn* size = object.find_dynamic_entry(size_tag))
        visit(object, size->d_un.d_val);
    }
  }
}

class ChildBinder {
 public:
  explicit ChildBinder(const ProgramObject& child) : child_(child) {}

  ChildBinding bind_child() {
    if (child_.find_dynamic_entry(DT_GNU_HASH) == nullptr ||
        main_.find_dynamic_entry(DT_GNU_HASH) == nullptr) {
      binding_.refusal = "exec between executables that were linked with --hash-style=sysv";
      return std::move(binding_);
    }
    copy_variables();
    for (const ProgramObject& object : objects_) {
      if (&object == &main_ || (is_child_executable(object) && !is_child(object))) continue;
      for (const SymbolRelocation& relocation : object.list_symbol_relocations()) {
        rebind_relocation(object, relocation);
      }
    }
    replace_function_arrays();
    select_libraries();
    locate_thread_local_image();
    return std::move(binding_);
  }

 private:
  bool is_child(const ProgramObject& object) const { return object.load_bias == child_.load_bias; }

  void add_patch(const ProgramObject& object, uint64_t address, uint64_t value) {
    if (object.is_constant(address)) make_page_variable(address);
    binding_.patches.push_back({address, value});
  }

  // No constructor has run, so each variable has its initial value.
  void copy_variables() {
    for (const auto& [type, address, name, symbol] : child_relocations_) {
      if (type != R_X86_64_NONE) continue;
      const void* source = dlsym(RTLD_DEFAULT, name.data());
      if (source == nullptr) continue;
      child_.patch_memory(address, source, symbol->st_size);
      if (std::ranges::count(guest_configuration.standard_streams, to_address(source)) != 0) {
        binding_.copied_streams.push_back(address);
      }
    }
  }

  // Returns the address of the definition that follows the main executable's, or 0.
  uint64_t find_library_definition(std::string_view name) const {
    for (const ProgramObject& object : std::span(objects_).subspan(1)) {
      const Elf64_Sym* symbol = is_child_executable(object) ? nullptr : object.find_symbol(name);
      if (symbol == nullptr) continue;
      // dlsym selects the default version, and calls a resolver.
      return object.is_runtime() ? object.load_bias + symbol->st_value
                                 : to_address(dlsym(RTLD_NEXT, name.data()));
    }
    return 0;
  }

  // Returns 0 if the current definition of `name` serves the child too.
  uint64_t find_new_definition(std::string_view name) {
    if (const Elf64_Sym* symbol = child_.find_symbol(name)) {
      if (ELF64_ST_TYPE(symbol->st_info) == STT_TLS) {
        binding_.refusal = "exec of an executable that shares a thread_local with a library";
        return 0;
      }
      const uint64_t address = child_.load_bias + symbol->st_value;
      const bool is_constant_copy = child_.is_constant(address) &&
                                    has_relocation_at(child_relocations_, R_X86_64_NONE, address);
      return is_constant_copy ? 0 : address;
    }
    const Elf64_Sym* symbol = main_.find_symbol(name);
    if (symbol == nullptr || ELF64_ST_TYPE(symbol->st_info) == STT_TLS) {
      if (symbol != nullptr)
        binding_.refusal = "exec from an executable that shares a thread_local with a library";
      return 0;
    }
    const bool is_copy =
        has_relocation_at(main_relocations_, R_X86_64_COPY, main_.load_bias + symbol->st_value);
    return is_copy ? 0 : find_library_definition(name);
  }

  void rebind_relocation(const ProgramObject& object, const SymbolRelocation& relocation) {
    const auto& [type, address, name, symbol] = relocation;
    if (is_child(object) && symbol->st_shndx != SHN_UNDEF) return;
    // The runtime's variables are common to all processes.
    if (object.is_runtime() && !object.is_constant(address)) return;
    const uint64_t definition = find_new_definition(name);
    if (definition == 0) return;
    if (type == R_X86_64_GLOB_DAT || type == R_X86_64_JUMP_SLOT) {
      add_patch(object, address, definition);
    } else if (type == R_X86_64_64) {
      const uint64_t addend =
          *to_pointer<uint64_t>(address) - to_address(dlsym(RTLD_DEFAULT, name.data()));
      add_patch(object, address, definition + addend);
    }
  }

  // These addresses are relative to the main executable's load bias.
  void replace_function_arrays() {
    for (const auto& [address_tag, size_tag] : runtime_api::kFunctionArrayTags) {
      const Elf64_Dyn* array = child_.find_dynamic_entry(hide_dynamic_tag(address_tag));
      const Elf64_Dyn* size = child_.find_dynamic_entry(hide_dynamic_tag(size_tag));
      const Elf64_Dyn* main_array = main_.find_dynamic_entry(address_tag);
      const Elf64_Dyn* main_size = main_.find_dynamic_entry(size_tag);
      if (main_array == nullptr || main_size == nullptr) {
        if (array != nullptr) binding_.refusal = "exec of an executable with a .preinit_array";
        continue;
      }
      add_patch(main_, to_address(&main_size->d_un), size != nullptr ? size->d_un.d_val : 0);
      if (array == nullptr) continue;
      add_patch(main_, to_address(&main_array->d_un),
                child_.load_bias + array->d_un.d_ptr - main_.load_bias);
    }
  }

  // Only the libraries that an executable needs are initialized for it.
  void select_libraries() {
    const std::set<uint64_t> child_libraries = list_needed_libraries(child_);
    const std::set<uint64_t> main_libraries = list_needed_libraries(main_);
    for_each_library_array([&](const ProgramObject& library, const uint64_t& size) {
      const bool is_needed = child_libraries.contains(library.load_bias);
      if (is_needed == main_libraries.contains(library.load_bias)) return;
      add_patch(library, to_address(&size), is_needed ? size : 0);
    });
  }

  // Only an alignment above that of the thread pointer leaves a gap for a library's variables.
  void locate_thread_local_image() {
    const auto header = std::ranges::find(child_.headers, Elf64_Word{PT_TLS}, &Elf64_Phdr::p_type);
    if (header == child_.headers.end()) return;
    const uint64_t size = header->p_memsz;
    binding_.thread_local_image = {
        {to_pointer<char>(child_.load_bias + header->p_vaddr), header->p_filesz}, size};
    const AddressRange block{guest_configuration.main_thread - size,
                             guest_configuration.main_thread};
    for (const ProgramObject& object : std::span(objects_).subspan(1)) {
      if (!is_child_executable(object) && block.contains(object.thread_local_address)) {
        binding_.refusal = "exec of an executable with this alignment of thread-local variables";
      }
    }
  }

  const ProgramObject& child_;
  const std::vector<ProgramObject> objects_ = list_all_objects();
  const ProgramObject& main_ = objects_.front();
  const std::vector<SymbolRelocation> child_relocations_ = child_.list_symbol_relocations();
  const std::vector<SymbolRelocation> main_relocations_ = main_.list_symbol_relocations();
  ChildBinding binding_;
};

}  // namespace

bool is_child_executable(const ProgramObject& object) {
  return object.find_dynamic_entry(hide_dynamic_tag(DT_DEBUG)) != nullptr;
}

void disable_child_libraries() {
  const std::set<uint64_t> main_libraries = list_needed_libraries(list_program_objects().front());
  for_each_library_array([&](const ProgramObject& library, const uint64_t& size) {
    if (main_libraries.contains(library.load_bias)) return;
    if (library.is_constant(to_address(&size))) make_page_variable(to_address(&size));
    *to_pointer<uint64_t>(to_address(&size)) = 0;
  });
}

ChildBinding bind_child_executable(const ProgramObject& child) {
  return ChildBinder(child).bind_child();
}

}  // namespace heddle::runtime
