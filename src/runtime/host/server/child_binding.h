// Prepares the exec of the executables of runtime_api/child_executables.h.
#pragma once

#include <vector>

#include "runtime/guest/kernel/processes/start_image.h"
#include "runtime/host/support/program_objects.h"

namespace heddle::runtime {

struct ChildBinding {
  // They bind the symbols as if the child were the main executable, and make the loader take its
  // constructors and destructors for that one's.
  std::vector<WordPatch> patches;
  std::vector<uint64_t> copied_streams;  // The child's std::cout and the like.
  ThreadLocalImage thread_local_image{};
  const char* refusal = nullptr;
};

bool is_child_executable(const ProgramObject& object);

// Applies the copy relocations of `child`, and makes the pages of the patches variable.
ChildBinding bind_child_executable(const ProgramObject& child);

// Keeps the constructors and destructors of the libraries that only children need from running in
// the main executable. Call it after all children are bound.
void disable_child_libraries();

}  // namespace heddle::runtime
