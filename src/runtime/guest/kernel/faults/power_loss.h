// The states that a power loss can leave; docs/users/faults.md lists them. Equal states are one
// choice, so each has a hash. It is a sum over the paths, and a file's is a sum over its pages, so
// the state that lacks one page costs a few additions.
#pragma once

#include "runtime/guest/kernel/faults/durability.h"

namespace heddle::runtime {

// Which of the pending changes are undone. The default value keeps all.
struct LostChanges {
  bool has_all_directories = false;
  bool has_all_data = false;
  DirectoryChange* directory_change = nullptr;  // With the changes that cannot stay without it.
  const ChangedFile* file = nullptr;
  const PendingPage* page = nullptr;  // Of `file`.
};

// Finds the distinct states, and returns their number.
uint32_t enumerate_power_loss_states();
// The last result of that function.
uint32_t get_power_loss_state_count();
// `index` is below the last result of enumerate_power_loss_states.
const LostChanges& get_power_loss_state(uint32_t index);

// Describes `lost` to the host, and undoes its changes of directories. The process must then end.
void apply_power_loss(const LostChanges& lost);

// What remains of a regular file.
struct SurvivingContent {
  // As the function read_page.
  const uint8_t* read_page(uint64_t offset) const;

  const FileContent* content;
  uint64_t size;
  const ChangedFile* file = nullptr;  // Its page at `lost_offset` has the durable bytes.
  uint64_t lost_offset = UINT64_MAX;
};

SurvivingContent get_surviving_content(const Inode& inode, const LostChanges& lost);

}  // namespace heddle::runtime
