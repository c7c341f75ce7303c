#include "runtime/guest/kernel/files/process_directory.h"

#include <charconv>

#include "runtime/guest/kernel/core/kernel_process.h"

namespace heddle::runtime {
namespace {

std::string_view duplicate_message(const Message& message) {
  return duplicate_text({message.characters.data(), message.size});
}

// `parent` gets no entry for the result.
Inode* create_unlisted_inode(Inode& parent, uint32_t mode, std::string_view text) {
  Inode* inode = create_inode(mode);
  inode->parent = &parent;
  inode->text = text;
  inode->link_count = 1;
  inode->storage = Storage::kSystem;
  inode->is_system_directory = inode->is_directory();
  return inode;
}

Inode* create_status_file(Inode& directory) {
  Inode* file = create_unlisted_inode(directory, S_IFREG | 0444, "status");
  const std::string_view text =
      duplicate_message(begin_message("Name:\theddle\nPid:\t")
                            .append_number(to_kernel_id(get_current_process()))
                            .append_text("\nTracerPid:\t0\n"));
  file->content.set_input({to_pointer(to_address(text.data())), text.size()}, false);
  return file;
}

// It has only the entries that equal those of the current process: the directories of the binaries
// and the inputs, to which realpath has led, and the executable of process 0.
Inode* create_foreign_directory(Inode& parent, std::string_view name, ProcessId process) {
  Inode* directory = create_unlisted_inode(parent, S_IFDIR | 0555, duplicate_text(name));
  Inode* descriptors = create_unlisted_inode(*directory, S_IFDIR | 0500, "fd");
  directory->is_of_other_process = descriptors->is_of_other_process = true;
  directory->get_entry("fd").inode = descriptors;
  process_files.descriptor_directory->visit_entries(
      [&](const DirectoryEntry& entry) { descriptors->get_entry(entry.name).inode = entry.inode; });
  if (process == 0 && !get_kernel_process(0).has_executed) {
    directory->get_entry("exe").inode =
        create_unlisted_inode(*directory, S_IFLNK | 0777, file_system.executable_link->text);
  }
  return directory;
}

std::optional<Inode*> find_process_directory(Inode& own_directory, std::string_view name) {
  uint32_t id = 0;
  if (name.starts_with('0') || std::from_chars(name.begin(), name.end(), id).ptr != name.end())
    return std::nullopt;
  const uint32_t process = id - kVirtualProcessId;
  if (process == get_current_process()) return &own_directory;
  if (process >= count_threads() || get_kernel_thread(process).process != process)
    return std::nullopt;
  const KernelProcess& state = get_kernel_process(process);
  if (state.state != KernelProcess::State::kReaped)
    return create_foreign_directory(*own_directory.parent, name, process);
  state.exit_clock.acquire();
  return nullptr;
}

}  // namespace

std::optional<Inode*> find_process_entry(Inode& directory, std::string_view name,
                                         bool follows_link) {
  if (name == "." || name == "..") return std::nullopt;
  if (directory.is_of_other_process && directory.find_entry(name) == nullptr) {
    refuse_feature(
        begin_message("an entry under /proc/PID of another process: ").append_text(name));
  }
  Inode& own_directory = *process_files.descriptor_directory->parent;
  if (&directory == &own_directory && name == "status" && get_current_process() != 0 &&
      directory.find_child(name)->storage == Storage::kSystem) {  // Not if it is an input file.
    return create_status_file(directory);
  }
  if (&directory != own_directory.parent) return std::nullopt;
  if (directory.find_entry(name) == nullptr) return find_process_directory(own_directory, name);
  // A command has no ID in the model.
  if (name != "self" || follows_link || get_kernel_thread().command_files != nullptr)
    return std::nullopt;
  const Message& target = begin_message("").append_number(to_kernel_id(get_current_process()));
  return create_unlisted_inode(directory, S_IFLNK | 0777, duplicate_message(target));
}

}  // namespace heddle::runtime
