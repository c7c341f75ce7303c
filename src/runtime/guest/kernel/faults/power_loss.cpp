#include "runtime/guest/kernel/faults/power_loss.h"

#include <algorithm>

#include "runtime/guest/kernel/faults/fault_policy.h"
#include "runtime/host/support/hash.h"

namespace heddle::runtime {
namespace {

constexpr uint32_t kMaxDescribedChangeCount = 12;

struct PowerLossState {
  uint64_t hash;
  LostChanges lost;
};

struct alignas(kPageSize) PowerLossStates {
  PowerLossState* elements;
  // A hash table of 2 * `capacity` slots with linear probing. A slot has 1 + an index, or 0.
  uint32_t* slots;
  uint32_t size;
  uint32_t capacity;  // A power of two.
};

constinit PowerLossStates power_loss_states{};

// Returns the slot of the state with `hash`, or the empty one for it.
uint32_t& find_slot(uint64_t hash) {
  const auto& [elements, slots, size, capacity] = power_loss_states;
  for (uint64_t index = hash >> 32;; ++index) {
    uint32_t& slot = slots[index & (2 * capacity - 1)];
    if (slot == 0 || elements[slot - 1].hash == hash) return slot;
  }
}

void clear_states() {
  auto& [elements, slots, size, capacity] = power_loss_states;
  for (; size != 0; --size) find_slot(elements[size - 1].hash) = 0;
}

void add_state(uint64_t hash, const LostChanges& lost) {
  auto& [elements, slots, size, capacity] = power_loss_states;
  if (size == capacity) {
    capacity = std::max(16U, 2 * capacity);
    void* memory = allocate_memory(capacity * sizeof *elements);
    copy_bytes(memory, elements, size * sizeof *elements);
    elements = static_cast<PowerLossState*>(memory);
    slots = static_cast<uint32_t*>(allocate_memory(capacity * sizeof *slots * 2));
    clear_bytes(slots, capacity * sizeof *slots * 2);
    for (uint32_t index = 0; index < size; ++index) find_slot(elements[index].hash) = index + 1;
  }
  uint32_t& slot = find_slot(hash);
  if (slot != 0) return;
  elements[size++] = {hash, lost};
  slot = size;
}

bool is_ordered_file_system() {
  return guest_configuration.settings.file_system == FileSystemModel::kOrdered;
}

uint64_t hash_file(uint64_t size, uint64_t page_hash_sum) {
  return combine_hashes(size, page_hash_sum);
}

uint64_t sum_current_hashes(const ChangedFile& file) {
  uint64_t sum = file.base_hash;
  for (const PendingPage* page = file.pages; page != nullptr; page = page->next) {
    sum += page->hash - page->base_hash;
  }
  return sum;
}

uint64_t hash_leaf(const Inode& inode, bool has_lost_data) {
  if (const ChangedFile* file = inode.changed_file) {
    return has_lost_data ? hash_file(file->durable_content.get_size(), file->durable_hash)
                         : hash_file(inode.content.get_size(), sum_current_hashes(*file));
  }
  if (inode.is_link()) return hash_name(inode.text);
  return inode.is_regular() && inode.content.get_size() == 0
             ? hash_file(0, 0)
             : combine_hashes(to_address(&inode), 1);
}

bool is_hashed(const Inode* inode) {
  return inode != nullptr && inode->is_changed && inode->storage != Storage::kMemory;
}

uint64_t hash_path(uint64_t directory_hash, const DirectoryEntry& entry) {
  return combine_hashes(directory_hash, entry.hash) | 1;
}

// Also adds the factor of each path to the weight of its file.
uint64_t hash_directory(const Inode& directory, uint64_t path_hash, bool has_lost_data) {
  uint64_t sum = 0;
  directory.visit_entries([&](const DirectoryEntry& entry) {
    const Inode* inode = entry.inode;
    if (!is_hashed(inode)) return;
    const uint64_t factor = hash_path(path_hash, entry);
    if (inode->changed_file != nullptr) inode->changed_file->weight += factor;
    sum += inode->is_directory() ? factor + hash_directory(*inode, factor, has_lost_data)
                                 : factor * hash_leaf(*inode, has_lost_data);
  });
  return sum;
}

// Returns the `path_hash` that hash_directory gets for `directory`, unless that has no name.
std::optional<uint64_t> find_path_hash(const Inode& directory) {
  if (&directory == file_system.root) return 0;
  const DirectoryEntry* entry = directory.parent->find_entry(directory.text);
  if (entry == nullptr || entry->inode != &directory || !is_hashed(&directory)) return std::nullopt;
  const std::optional<uint64_t> parent_hash = find_path_hash(*directory.parent);
  return parent_hash ? std::optional(hash_path(*parent_hash, *entry)) : std::nullopt;
}

// Returns what undoing `change` adds to the hash of a tree whose directories have their current
// paths. Returns nothing if it adds, moves or removes a directory.
std::optional<uint64_t> compute_undo_difference(const DirectoryChange& change) {
  const auto hash_file_or_null = [](const Inode* inode) {
    return is_hashed(inode) ? hash_leaf(*inode, false) : 0;
  };
  uint64_t difference = 0;
  for (const auto& [directory, entry, old_inode, new_inode] : change.get_parts()) {
    for (const Inode* inode : {old_inode, new_inode}) {
      if (inode != nullptr && inode->is_directory()) return std::nullopt;
    }
    if (const std::optional<uint64_t> path_hash = find_path_hash(*directory)) {
      difference += hash_path(*path_hash, *entry) *
                    (hash_file_or_null(old_inode) - hash_file_or_null(new_inode));
    }
  }
  return difference;
}

// Lists the changes of directories that `lost` includes, through
// DirectoryChange::previous_selected. Returns the last one, or null.
DirectoryChange* list_lost_changes(const LostChanges& lost) {
  DirectoryChange* last = nullptr;
  for (DirectoryChange* change = lost.has_all_directories ? pending_changes.first_directory_change
                                                          : lost.directory_change;
       change != nullptr; change = change->next) {
    bool is_lost = last == nullptr || lost.has_all_directories || is_ordered_file_system();
    for (const DirectoryChange* earlier = last; !is_lost && earlier != nullptr;
         earlier = earlier->previous_selected) {
      is_lost = change->depends_on(*earlier);
    }
    if (is_lost) change->previous_selected = std::exchange(last, change);
  }
  return last;
}

// Selects the changes of directories that `lost` includes, and restores the entries.
void undo_directory_changes(const LostChanges& lost) {
  for (DirectoryChange* change = list_lost_changes(lost); change != nullptr;
       change = change->previous_selected) {
    change->is_selected = true;
    for (const EntryChange& part : change->get_parts()) part.entry->inode = part.old_inode;
  }
}

void redo_directory_changes() {
  for (DirectoryChange* change = pending_changes.first_directory_change; change != nullptr;
       change = change->next) {
    if (!std::exchange(change->is_selected, false)) continue;
    for (const EntryChange& part : change->get_parts()) part.entry->inode = part.new_inode;
  }
}

// Afterwards, the weight of a file is 0 if it has no name in the state.
uint64_t hash_tree(bool has_lost_data) {
  for (ChangedFile* file = pending_changes.files; file != nullptr; file = file->next) {
    file->weight = 0;
  }
  return hash_directory(*file_system.root, 0, has_lost_data);
}

uint64_t add_directory_state(const LostChanges& lost) {
  undo_directory_changes(lost);
  const uint64_t hash = hash_tree(lost.has_all_data);
  redo_directory_changes();
  add_state(hash, lost);
  return hash;
}

// `tree_hash` is that of the state that keeps everything. Only a state that lacks a change of a
// subdirectory needs a new hash of the whole tree.
void add_states_without_directory_changes(uint64_t tree_hash) {
  std::optional<uint64_t> hash = tree_hash;
  const auto undo_change = [&](const DirectoryChange& change) {
    const std::optional<uint64_t> difference = compute_undo_difference(change);
    hash = hash && difference ? std::optional(*hash + *difference) : std::nullopt;
  };
  for (DirectoryChange* change = pending_changes.last_directory_change; change != nullptr;
       change = change->previous) {
    const LostChanges lost{.directory_change = change};
    if (is_ordered_file_system()) {
      undo_change(*change);  // The previous state lacks all later changes.
    } else {
      hash = tree_hash;
      for (const DirectoryChange* part = list_lost_changes(lost); part != nullptr;
           part = part->previous_selected)
        undo_change(*part);
    }
    if (hash) {
      add_state(*hash, lost);
    } else {
      add_directory_state(lost);
    }
  }
}

uint64_t get_size_without_page(const ChangedFile& file, const PendingPage& page) {
  const bool ends_file = is_ordered_file_system() && page.offset + kPageSize > file.base_size;
  return ends_file ? std::max(file.base_size, page.offset) : file.inode->content.get_size();
}

// `tree_hash` and the weights are those of the state that keeps everything.
void add_page_states(const ChangedFile& file, uint64_t tree_hash) {
  const uint64_t size = file.inode->content.get_size();
  const uint64_t sum = sum_current_hashes(file);
  uint64_t earlier_pages_sum = file.base_hash;
  for (const PendingPage* page = file.pages; page != nullptr; page = page->next) {
    const uint64_t new_size = get_size_without_page(file, *page);
    const uint64_t new_sum =
        new_size < size ? earlier_pages_sum : sum - page->hash + page->base_hash;
    add_state(tree_hash + file.weight * (hash_file(new_size, new_sum) - hash_file(size, sum)),
              {.file = &file, .page = page});
    earlier_pages_sum += page->hash - page->base_hash;
  }
}

// Describes the first kMaxDescribedChangeCount changes, and counts the others.
class LossDescription {
 public:
  void add_directory_change(const DirectoryChange& change) {
    const EntryChange& target = change.parts[0];
    Message& text = begin_message("the ");
    if (change.part_count == 2) {
      append_subject(text.append_text("rename of "),
                     {change.parts[1].directory, change.parts[1].entry->name})
          .append_text(" to ");
    } else {
      text.append_text(target.new_inode != nullptr ? "creation of " : "removal of ");
    }
    add_change(append_subject(text, {target.directory, target.entry->name}), change.change_id);
  }

  // Describes the pages from `first` to below the offset `end`, and a change of the size.
  void add_file_changes(const ChangedFile& file, const PendingPage* first, uint64_t end,
                        uint64_t new_size) {
    const uint64_t size = file.inode->content.get_size();
    bool has_described_resize = new_size == size;
    for (const PendingPage* page = first; page != nullptr && page->offset < end;
         page = page->next) {
      const uint64_t begin = page->offset;
      while (page->next != nullptr && page->next->offset < end &&
             page->next->offset == page->offset + kPageSize &&
             page->next->change_id == page->change_id) {
        page = page->next;
      }
      Message& text = begin_message("the data at offsets ").append_number(begin);
      text.append_text(" to ").append_number(std::min(page->offset + kPageSize, size) - 1);
      append_subject(text.append_text(" of "), {file.inode});
      if (!page->is_dirty) text.append_text(", whose sync has failed");
      add_change(text, page->change_id);
      has_described_resize |= page->change_id == file.resize_id;
    }
    if (has_described_resize) return;
    Message& text = begin_message("the size ").append_number(size).append_text(" of ");
    add_change(append_subject(text, {file.inode}), file.resize_id);
  }

  void finish_description() const {
    if (count_ == 0) describe_fault(begin_message("it loses nothing"));
    if (count_ <= kMaxDescribedChangeCount) return;
    describe_fault(begin_message("it loses ")
                       .append_number(count_ - kMaxDescribedChangeCount)
                       .append_text(" further changes"));
  }

 private:
  void add_change(const Message& text, uint64_t change_id) {
    if (++count_ <= kMaxDescribedChangeCount) describe_fault(text, change_id);
  }

  uint32_t count_ = 0;
};

}  // namespace

// The first states keep their indexes when a schedule changes, which helps to shrink a sample.
uint32_t enumerate_power_loss_states() {
  clear_states();
  add_directory_state({.has_all_directories = true, .has_all_data = true});
  add_directory_state({.has_all_data = true});
  const uint64_t tree_hash = add_directory_state({});
  for (const ChangedFile* file = pending_changes.files; file != nullptr; file = file->next) {
    if (file->weight != 0) add_page_states(*file, tree_hash);
  }
  add_states_without_directory_changes(tree_hash);
  return power_loss_states.size;
}

uint32_t get_power_loss_state_count() { return power_loss_states.size; }

const LostChanges& get_power_loss_state(uint32_t index) {
  return power_loss_states.elements[index].lost;
}

void apply_power_loss(const LostChanges& lost) {
  undo_directory_changes(lost);
  hash_tree(lost.has_all_data);
  LossDescription description;
  for (const DirectoryChange* change = pending_changes.first_directory_change; change != nullptr;
       change = change->next) {
    if (change->is_selected) description.add_directory_change(*change);
  }
  for (const ChangedFile* file = pending_changes.files; file != nullptr; file = file->next) {
    if (file->weight == 0) continue;
    const uint64_t new_size = get_surviving_content(*file->inode, lost).size;
    if (lost.has_all_data) {
      description.add_file_changes(*file, file->pages, UINT64_MAX, new_size);
    } else if (file == lost.file) {
      const bool ends_file = new_size < file->inode->content.get_size();
      description.add_file_changes(*file, lost.page, ends_file ? UINT64_MAX : lost.page->offset + 1,
                                   new_size);
    }
  }
  description.finish_description();
}

const uint8_t* SurvivingContent::read_page(uint64_t offset) const {
  return offset == lost_offset ? runtime::read_page(file->durable_content, offset, file->base_size)
                               : runtime::read_page(*content, offset, size);
}

SurvivingContent get_surviving_content(const Inode& inode, const LostChanges& lost) {
  const ChangedFile* file = inode.changed_file;
  if (file != nullptr && lost.has_all_data) {
    return {&file->durable_content, file->durable_content.get_size()};
  }
  if (file == nullptr || file != lost.file) return {&inode.content, inode.content.get_size()};
  return {&inode.content, get_size_without_page(*file, *lost.page), file, lost.page->offset};
}

}  // namespace heddle::runtime
