// What exec needs to start the program again: its private memory as the loader has left it, before
// the first constructor. The host saves it if the program imports a function that executes a file.
#pragma once

#include <span>
#include <string_view>

#include "runtime/abi/address_space.h"

namespace heddle::runtime {

struct SavedPage {
  uint64_t address;
  std::array<uint64_t, kPageSize / sizeof(uint64_t)> words;
};

struct LoadedExecutable {
  std::string_view name;  // The file name.
  uint64_t entry_address;
};

// It and all that it refers to are constant.
struct alignas(kPageSize) StartImage {
  std::span<const AddressRange> ranges;
  std::span<const SavedPage> pages;  // Those of `ranges` that are not zero, by address.
  // The loader's code that runs the constructors, and then jumps to the address in rax.
  uint64_t loader_start_address;
  std::span<const LoadedExecutable> executables;  // Empty if nothing was saved.
};

extern StartImage start_image;

}  // namespace heddle::runtime
