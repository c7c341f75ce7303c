// Read-only access to an x86-64 executable or shared library, through libelf.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/file.h"

struct Elf;

namespace heddle {

struct ElfSymbol {
  uint64_t address = 0;
  uint64_t size = 0;
  std::string_view name;  // Mangled.
  bool is_writable = false;
};

struct CodeSection {
  uint64_t address = 0;
  std::string_view bytes;
  std::string_view name;
};

struct DynamicEntry {
  size_t file_offset = 0;
  int64_t tag = 0;
  uint64_t value = 0;
  std::string_view needed_name;  // For DT_NEEDED.
};

// All views stay valid for the lifetime of this object.
class ElfFile {
 public:
  // Throws kInvalidInput unless `path` is an x86-64 executable or shared library.
  explicit ElfFile(const std::filesystem::path& path);

  Elf* get_handle() const { return elf_.get(); }
  std::string_view get_bytes() const;
  bool is_position_independent() const;

  // Returns the dynamic loader's path as a part of get_bytes(), or an empty view.
  std::string_view get_interpreter() const;
  std::vector<DynamicEntry> list_dynamic_entries() const;
  std::vector<CodeSection> list_code_sections() const;
  // Returns the decompressed content of the section `name`, or an empty view.
  std::string_view read_section(std::string_view name) const;

  // Returns the defined functions and variables, by ascending address.
  const std::vector<ElfSymbol>& get_symbols() const { return symbols_; }
  const std::vector<std::string_view>& get_imported_names() const { return imported_names_; }
  // Returns the defined symbols without a type, such as the labels of assembly code.
  const std::vector<ElfSymbol>& get_labels() const { return labels_; }
  // Returns the functions of .eh_frame, without names, by ascending address.
  std::vector<ElfSymbol> list_unwindable_functions() const;
  // Returns the symbol that contains `address`, or null.
  const ElfSymbol* find_symbol(uint64_t address) const;

 private:
  void read_symbols();

  FileDescriptor descriptor_;
  std::unique_ptr<Elf, int (*)(Elf*)> elf_;
  std::vector<ElfSymbol> symbols_;
  std::vector<ElfSymbol> labels_;
  std::vector<std::string_view> imported_names_;
};

// Returns `name` itself unless it is a mangled C++ name.
std::string demangle_name(std::string_view name);

}  // namespace heddle
