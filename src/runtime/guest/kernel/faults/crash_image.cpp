#include "runtime/guest/kernel/faults/crash_image.h"

#include <vector>

#include "runtime/guest/kernel/files/initial_files.h"
#include "runtime/guest/kernel/files/stored_file.h"

namespace heddle::runtime {
namespace {

constexpr uint64_t kMaxImageBytes = 128 * kMebibyte;

enum class NodeType : uint8_t {
  kRemoved,
  kInitial,   // Its address, its mode, and the entries of a directory.
  kNew,       // Its mode, and the entries, the content or the target of a link.
  kRepeated,  // The Inode::image_number of an earlier kNew.
};

class ImageWriter {
 public:
  explicit ImageWriter(const LostChanges* lost) : lost_(lost) {}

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
      write_text({reinterpret_cast<const char*>(bytes), size});
      write_number(offset);
    }
    write_text({});
  }

  void write_entries(const Inode& directory) {
    if (lost_ == nullptr || directory.storage != Storage::kMemory) {
      directory.visit_entries([&](const DirectoryEntry& entry) {
        if (entry.inode != nullptr && !entry.inode->is_changed) return;
        write_text(entry.name);
        write_node(entry.inode);
      });
    }
    write_text({});
  }

 private:
  void write_bytes(const void* bytes, uint64_t size) {
    if (size_ + size > kMaxImageBytes) {
      refuse_feature("a crash or a power loss after changes to more than 128 MiB of files");
    }
    copy_bytes(begin_ + std::exchange(size_, size_ + size), bytes, size);
  }
  void write_number(uint64_t number) { write_bytes(&number, sizeof number); }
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
    if (!is_initial) inode->image_number = ++new_inode_count_;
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
  explicit ImageReader(std::string_view image) : position_(image.data()) {}

  void read_content(FileContent& content) {
    const uint64_t size = read_number();
    if (size != 0) content.set_input({allocate_input_memory(size), size}, false);
    for (std::string_view bytes; !(bytes = read_text()).empty();) {
      copy_bytes(content.find_extent(read_number(), 1).bytes, bytes.data(), bytes.size());
    }
  }

  void read_entries(Inode& directory) {
    directory.is_changed = true;
    for (std::string_view name; !(name = read_text()).empty();) {
      Inode* child = read_node(directory);
      // A later entry may refer to the replaced file.
      if (Inode* replaced = directory.get_entry(name).inode) ++replaced->open_count;
      directory.set_child(name, child);
    }
  }

 private:
  uint64_t read_number() {
    uint64_t number = 0;
    copy_bytes(&number, std::exchange(position_, position_ + sizeof number), sizeof number);
    return number;
  }
  std::string_view read_text() {
    const uint64_t size = read_number();
    return {std::exchange(position_, position_ + size), size};
  }

  Inode* read_node(const Inode& directory) {
    const auto type = static_cast<NodeType>(read_number());
    if (type == NodeType::kRemoved) return nullptr;
    if (type == NodeType::kRepeated) return new_inodes_[read_number() - 1];
    const bool is_new = type == NodeType::kNew;
    Inode* inode =
        is_new ? new_inodes_.emplace_back(create_inode(0)) : to_pointer<Inode>(read_number());
    inode->mode = read_number();
    inode->is_changed = true;
    if (is_new) {
      inode->inherit_storage(directory);
      inode->access_time = inode->modification_time = inode->change_time = {kStartUnixSeconds, 0};
    }
    if (inode->is_directory()) {
      read_entries(*inode);
    } else if (is_new && inode->is_link()) {
      inode->text = duplicate_text(read_text());
    } else if (is_new) {
      read_content(inode->content);
    }
    return inode;
  }

  const char* position_;
  std::vector<Inode*> new_inodes_;
};

}  // namespace

std::string_view write_crash_image(const FileContent& output, const LostChanges* lost) {
  ImageWriter writer(lost);
  writer.write_content({&output, output.get_size()});
  writer.write_entries(*file_system.root);
  return writer.get_bytes();
}

void restore_crash_image(std::string_view image, FileContent& output) {
  ImageReader reader(image);
  Inode* input = create_inode(S_IFREG | 0400);
  input->storage = Storage::kSystem;
  reader.read_content(input->content);
  output = input->content;
  replace_standard_input(*create_stored_file(*input, O_RDONLY));
  reader.read_entries(*file_system.root);
}

}  // namespace heddle::runtime
