#include "runtime/guest/kernel/faults/crash_image.h"
#include "runtime/guest/host_calls.h"

#include <climits>

#include "runtime/abi/transitions.h"
#include "runtime/guest/kernel/files/initial_files.h"
#include "runtime/guest/kernel/files/stored_file.h"

namespace heddle::runtime {
namespace {

constexpr uint64_t kMaxImageBytes = 128 * kMebibyte;
// Small files get equal parts of the memory, so that the size of one does not move the others, and
// the segments that read those stay valid.
constexpr uint64_t kRestoredFileAlignment = 256 * 1024;

struct alignas(kPageSize) RestoredState {
  AddressRange free_memory;
  uint32_t crash_count;
  uint32_t start_day;
};

constinit RestoredState restored_state{};

enum class NodeType : uint8_t {
  kRemoved,
  kInitial,   // Its address, its mode, and the entries of a directory.
  kNew,       // Its mode and time, and the entries, the content or the target of a link.
  kRepeated,  // The Inode::image_number of an earlier kNew.
};

class ImageWriter {
 public:
  explicit ImageWriter(const LostChanges* lost) : lost_(lost) {
    write_number(restored_state.crash_count + 1);
    write_number(restored_state.start_day + call_service(Service::kCountElapsedDays) + 1);
  }

  std::string_view get_bytes() const { return {begin_, size_}; }

  void write_content(const SurvivingContent& content) {
    write_number(content.size);
    for (uint64_t offset = 0; offset < content.size; offset += kPageSize) {
      const uint64_t data_offset = content.content->find_next_offset(offset, false);
      offset =
          offset <= content.lost_offset ? std::min(data_offset, content.lost_offset) : data_offset;
      const uint8_t* bytes = content.read_page(offset);
      if (bytes == nullptr || is_zero_page(bytes)) continue;
      uint64_t size = std::min(kPageSize, content.size - offset);
      while (bytes[size - 1] == 0) --size;
      write_number(size);
      write_number(offset);
      write_bytes(bytes, size);
    }
    write_text({});
  }

  void write_entries(const Inode& directory) {
    if (lost_ == nullptr || directory.storage != Storage::kMemory) {
      // The names that a new directory once had would only tell equal states apart.
      const bool is_initial = to_address(&directory) < file_system.initial_inodes_end;
      directory.visit_entries([&](const DirectoryEntry& entry) {
        if (entry.inode != nullptr ? !entry.inode->is_changed : !is_initial) return;
        write_text(entry.name);
        write_node(entry.inode);
      });
    }
    write_text({});
  }

 private:
  char* append_space(uint64_t size) {
    if (size_ + size > kMaxImageBytes) {
      refuse_feature("a crash or a power loss after changes to more than 128 MiB of files");
    }
    return begin_ + std::exchange(size_, size_ + size);
  }
  void write_bytes(const void* bytes, uint64_t size) {
    if (size != 0) copy_bytes(append_space(size), bytes, size);
  }
  // Translated code takes far longer for a call of copy_bytes than for a store.
  void write_number(uint64_t number) {
    __builtin_memcpy(append_space(sizeof number), &number, sizeof number);
  }
  void write_type(NodeType type) { write_number(static_cast<uint64_t>(type)); }
  void write_text(std::string_view text) {
    write_number(text.size());
    write_bytes(text.data(), text.size());
  }

  void write_node(Inode* inode) {
    if (inode == nullptr) return write_type(NodeType::kRemoved);
    if (inode->image_number != 0) {
      write_type(NodeType::kRepeated);
      return write_number(inode->image_number);
    }
    const bool is_initial =
        to_address(inode) < file_system.initial_inodes_end && inode->changed_file == nullptr;
    write_type(is_initial ? NodeType::kInitial : NodeType::kNew);
    if (is_initial) write_number(to_address(inode));
    write_number(inode->mode);
    if (!is_initial) {
      inode->image_number = ++new_inode_count_;
      // Finer times would differ between most schedules, which then shared no recovery run.
      write_number(inode->modification_time.tv_sec);
    }
    if (inode->is_directory()) return write_entries(*inode);
    if (is_initial) return;
    if (inode->is_link()) return write_text(inode->text);
    write_content(get_surviving_content(*inode, lost_ != nullptr ? *lost_ : LostChanges()));
  }

  const LostChanges* lost_;
  // No torn read can follow, so this memory is free.
  char* begin_ = to_pointer<char>(kSavedFileBytes.get_slot(current_thread_id).begin);
  uint64_t size_ = 0;
  uint32_t new_inode_count_ = 0;
};

// The image comes from the same runtime and the same initial files, so it is not validated.
class ImageReader {
 public:
  uint64_t read_number() {
    uint64_t number = 0;
    read_bytes(&number, sizeof number);
    return number;
  }

  void read_content(FileContent& content) {
    const uint64_t size = read_number();
    uint8_t* bytes = allocate_content(size);
    if (size != 0) content.set_input({bytes, size}, false);
    AddressRange gap{};
    while (const uint64_t byte_count = read_number()) {
      gap.end = read_number();
      read_bytes(bytes + gap.end, byte_count);
      mark_large_gap(content, gap);
      gap.begin = gap.end + kPageSize;
    }
    mark_large_gap(content, {gap.begin, content.get_page_aligned_size()});
    content.finish_input();
  }

  void read_entries(Inode& directory) {
    directory.is_changed = true;
    std::array<char, NAME_MAX + 1> buffer;
    while (const uint64_t size = read_number()) {
      read_bytes(buffer.data(), size);
      const std::string_view name(buffer.data(), size);
      Inode* child = read_node(directory);
      // A later entry may refer to the replaced file.
      if (Inode* replaced = directory.get_entry(name).inode) ++replaced->open_count;
      directory.set_child(name, child);
    }
  }

 private:
  // A further crash would otherwise read all zeros of a preallocated file.
  static void mark_large_gap(FileContent& content, AddressRange gap) {
    if (gap.size() >= kMebibyte) content.mark_unwritten_input(gap);
  }

  static uint8_t* allocate_content(uint64_t size) {
    AddressRange& memory = restored_state.free_memory;
    const uint64_t stride = align_up(size + 1, kRestoredFileAlignment);
    if (stride > memory.size()) {
      refuse_feature("a crash or a power loss that leaves changed files of about 1 TiB or more");
    }
    return to_pointer(std::exchange(memory.begin, memory.begin + stride));
  }

  void read_bytes(void* destination, uint64_t size) {
    heddle_read_crash_image(destination, std::exchange(offset_, offset_ + size), size);
  }

  Inode* read_node(const Inode& directory) {
    const auto type = static_cast<NodeType>(read_number());
    if (type == NodeType::kRemoved) return nullptr;
    if (type == NodeType::kRepeated) return new_inodes_[read_number() - 1];
    const bool is_new = type == NodeType::kNew;
    Inode* inode = is_new ? create_inode(0) : to_pointer<Inode>(read_number());
    if (is_new) new_inodes_[new_inode_count_++] = inode;
    inode->mode = read_number();
    inode->is_changed = true;
    if (is_new) {
      inode->inherit_storage(directory);
      inode->access_time = inode->modification_time =
          inode->change_time = {static_cast<time_t>(read_number()), 0};
    }
    if (inode->is_directory()) {
      read_entries(*inode);
    } else if (is_new && inode->is_link()) {
      const uint64_t size = read_number();
      auto* target = static_cast<char*>(allocate_memory(size + 1));
      read_bytes(target, size);
      inode->text = {target, size};
    } else if (is_new) {
      read_content(inode->content);
    }
    return inode;
  }

  uint64_t offset_ = 0;
  // An inode takes more bytes of the image than its pointer does.
  Inode** new_inodes_ = reinterpret_cast<Inode**>(allocate_content(kMaxImageBytes));
  uint64_t new_inode_count_ = 0;
};

}  // namespace

std::string_view write_crash_image(const FileContent& output, const LostChanges* lost) {
  ImageWriter writer(lost);
  writer.write_content({&output, output.get_size()});
  writer.write_entries(*file_system.root);
  return writer.get_bytes();
}

void prepare_crash_image_memory() {
  restored_state.free_memory = allocate_remaining_input_memory();
}

uint32_t get_crash_count() { return restored_state.crash_count; }

uint32_t get_start_day() { return restored_state.start_day; }

void restore_crash_image(FileContent& output) {
  ImageReader reader;
  restored_state.crash_count = reader.read_number();
  restored_state.start_day = reader.read_number();
  Inode* input = create_inode(S_IFREG | 0400);
  input->storage = Storage::kSystem;
  reader.read_content(input->content);
  output = input->content;
  replace_standard_input(*create_stored_file(*input, O_RDONLY));
  reader.read_entries(*file_system.root);
}

}  // namespace heddle::runtime
