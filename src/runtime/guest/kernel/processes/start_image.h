// What exec needs to start the program again: its private memory as the loader has left it, before
// the first constructor. The host saves it if the program imports a function that executes a file.
#pragma once

#include <span>
#include <string_view>

#include "runtime/guest/state.h"

namespace heddle::runtime {

struct SavedPage {
  uint64_t address;
  std::array<uint64_t, kPageSize / sizeof(uint64_t)> words;
};

struct WordPatch {
  uint64_t address;
  uint64_t value;
};

struct ThreadLocalImage {
  std::string_view bytes;  // Zeros follow them.
  uint64_t size;           // The block ends at the thread pointer.
};

// Only a child executable has the last four; see host/server/child_binding.h.
struct LoadedExecutable {
  std::string_view get_name() const { return path.substr(path.rfind('/') + 1); }

  std::string_view path;
  uint64_t entry_address;
  std::span<const WordPatch> patches{};
  std::span<const uint64_t> copied_streams{};
  ThreadLocalImage thread_local_image{};
  const char* refusal = nullptr;
};

// It and all that it refers to are constant.
struct alignas(kPageSize) StartImage {
  std::span<const AddressRange> ranges;
  std::span<const SavedPage> pages;  // Those of `ranges` that are not zero, by address.
  // The loader's code that runs the constructors, and then jumps to the address in rax. 0 if
  // it is unknown.
  uint64_t loader_start_address;
  std::span<const LoadedExecutable>
      executables;  // The main one is first. Empty if nothing was saved.
};

extern StartImage start_image;

// Returns null unless the current process runs a child executable.
inline const LoadedExecutable* find_child_executable() {
  if (start_image.executables.size() <= 1 || guest_process.executable_index == 0) return nullptr;
  return &start_image.executables[guest_process.executable_index];
}

}  // namespace heddle::runtime
