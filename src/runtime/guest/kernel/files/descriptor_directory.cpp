#include "runtime/guest/kernel/files/descriptor_directory.h"

#include <charconv>

#include "runtime/guest/kernel/descriptors/open_file.h"
#include "runtime/guest/kernel/files/path_resolution.h"
#include "runtime/guest/kernel/machine_identity.h"

namespace heddle::runtime {
namespace {

const Message& describe_link_target(const OpenFile& file) {
  const Inode& inode = *file.inode;
  if (file.kind == FileKind::kEventCounter) return begin_message("anon_inode:[eventfd]");
  if (file.kind == FileKind::kTimer) return begin_message("anon_inode:[timerfd]");
  if (file.kind == FileKind::kRing) return begin_message("anon_inode:[io_uring]");
  if (file.kind == FileKind::kEpoll) return begin_message("anon_inode:[eventpoll]");
  if (!file.is_seekable()) {
    return begin_message(file.kind == FileKind::kSocket ? "socket:[" : "pipe:[")
        .append_number(inode.get_number())
        .append_text("]");
  }
  Message& path = inode.parent != nullptr ? begin_message(format_absolute_path(inode))
                                          : begin_message("/#").append_number(inode.get_number());
  return path.append_text(inode.link_count == 0 ? " (deleted)" : "");
}

Inode* create_descriptor_link(const OpenFile& file) {
  Inode* link = create_inode(S_IFLNK | S_IRWXU);
  const Message& target = describe_link_target(file);
  link->text = duplicate_text({target.characters.data(), target.size});
  link->link_count = 1;
  return link;
}

}  // namespace

Inode* find_descriptor_inode(std::string_view name, bool follows_link) {
  int descriptor = -1;
  if (std::from_chars(name.begin(), name.end(), descriptor).ptr != name.end()) return nullptr;
  const OpenFile* file = find_file_or_path(descriptor);
  if (file == nullptr) return nullptr;
  return follows_link ? file->inode : create_descriptor_link(*file);
}

std::optional<DirectoryEntry> find_next_descriptor_entry(uint64_t offset) {
  // The offsets 0 and 1 are those of "." and "..".
  for (uint64_t descriptor = offset - 2; descriptor < kMaxDescriptorCount; ++descriptor) {
    const OpenFile* file = find_file_or_path(descriptor);
    if (file == nullptr) continue;
    const Message& name = begin_message("").append_number(descriptor);
    // A listing shows only the type and the number of the inode.
    return DirectoryEntry{
        descriptor + 2, {name.characters.data(), name.size}, create_inode(S_IFLNK)};
  }
  return std::nullopt;
}

}  // namespace heddle::runtime
