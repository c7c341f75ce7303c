// The open files of a command, which are not in the program's table of descriptors.
#pragma once

#include "runtime/guest/kernel/descriptors/open_file.h"
#include "runtime_api/commands.h"

namespace heddle::runtime {

// While KernelThread::command_files points to it, the thread's handlers find and install their
// files here, get no fault and raise no signal.
class CommandFiles {
 public:
  OpenFile* find_file(int descriptor) const {
    const uint32_t index = static_cast<uint32_t>(descriptor) - runtime_api::kFirstCommandFile;
    return index < files_.size() ? files_[index] : nullptr;
  }

  // Returns the new descriptor.
  int add_file(OpenFile& file) {
    auto* entry = std::ranges::find(files_, nullptr);
    if (entry == files_.end()) refuse_feature("a command with more than 1,024 open files");
    ++file.reference_count;
    *entry = &file;
    return runtime_api::kFirstCommandFile + static_cast<int>(entry - files_.begin());
  }

  void close_file(int descriptor) {
    OpenFile* file = std::exchange(files_[descriptor - runtime_api::kFirstCommandFile], nullptr);
    if (file == nullptr) return;
    if (file->reference_count > 1) file->duplicate_clock.release();
    file->drop_reference();
  }

  void close_all_files() {
    for (uint32_t index = 0; index < files_.size(); ++index) {
      close_file(runtime_api::kFirstCommandFile + static_cast<int>(index));
    }
  }

 private:
  std::array<OpenFile*, runtime_api::kMaxCommandFileCount> files_{};
};

}  // namespace heddle::runtime
