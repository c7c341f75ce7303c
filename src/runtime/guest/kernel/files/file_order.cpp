#include "runtime/guest/kernel/files/file_order.h"

#include "runtime/guest/host_calls.h"
#include "runtime/guest/kernel/faults/durability.h"
#include "runtime/guest/kernel/faults/fault_policy.h"
#include "runtime/guest/kernel/files/file_mappings.h"
#include "runtime/guest/state.h"

namespace heddle::runtime {
namespace {

Word send_file_command(KernelCommand command, const Inode& inode, FileAccess access) {
  access.command = command;
  const auto [value, operand] = std::bit_cast<std::array<Word, 2>>(access);
  return send_kernel_request(&inode, value, operand);
}

timespec publish_change(Inode& inode, const FileAccess& change) {
  inode.changing_threads.add_current_thread();
  return inode.change_time =
             to_real_time(send_file_command(KernelCommand::kChangeFile, inode, change));
}

}  // namespace

FileAccess prepare_write(Inode& inode, AddressRange offsets) {
  FileAccess write{
      .can_tear = !is_only_thread(), .old_size = inode.content.get_size(), .offsets = offsets};
  const AddressRange saved_offsets = write.get_saved_offsets();
  if (!write.can_tear || saved_offsets.size() == 0) return write;
  uint64_t& saved_offset = get_kernel_thread().saved_offset;
  write.saved_address = kSavedFileBytes.get_slot(current_thread_id).begin + saved_offset;
  saved_offset = (saved_offset + saved_offsets.size()) % kMaxSavedSize;
  copy_from_mappings(inode, saved_offsets);
  inode.content.copy_to_memory(saved_offsets, to_pointer(write.saved_address), false);
  return write;
}

void publish_content_change(Inode& inode, FileAccess change) {
  if (change.old_size != inode.content.get_size()) change.properties |= kSizeProperty;
  inode.modification_time = publish_change(inode, change);
}

void publish_attribute_change(Inode& inode) {
  if (has_crash_faults()) mark_changed_inode(inode);
  publish_change(inode, {.properties = kAttributeProperty});
}

void observe_file(const Inode& inode, uint8_t properties, AddressRange offsets) {
  if (!inode.changing_threads.has_other_thread()) return;
  send_file_command(KernelCommand::kObserveFile, inode,
                    {.properties = properties, .offsets = offsets});
}

std::optional<UnwrittenPart> observe_read(const Inode& inode, uint8_t properties,
                                          AddressRange offsets) {
  if (!inode.changing_threads.has_other_thread()) return std::nullopt;
  FileAccess read{.properties = properties, .can_tear = true, .offsets = offsets};
  const auto boundary_count = static_cast<uint32_t>(std::min<Word>(
      send_file_command(KernelCommand::kObserveFile, inode, read), Choice::kIndexLimit - 1));
  if (boundary_count == 0) return std::nullopt;
  const std::optional<uint32_t> index = offer_deviation(ChoiceKind::kShortTransfer, boundary_count);
  if (!index) return std::nullopt;
  read.old_size = *index;
  return std::bit_cast<UnwrittenPart>(send_file_command(KernelCommand::kTearRead, inode, read));
}

}  // namespace heddle::runtime
