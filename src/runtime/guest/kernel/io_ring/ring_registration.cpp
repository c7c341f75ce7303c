// io_uring_register.

#include "runtime/guest/kernel/io_ring/ring_state.h"
#include "runtime/guest/kernel/machine_identity.h"

namespace heddle::runtime {
namespace {

constexpr uint32_t kMaxRegisteredBufferCount = 16'384;
constexpr uint8_t kLastProbedOpcode = 48;

template <typename Type>
std::span<Type> allocate_table(uint32_t count) {
  return {static_cast<Type*>(allocate_memory(count * sizeof(Type))), count};  // NOLINT(*-sizeof-*)
}

void replace_registered_file(OpenFile*& slot, OpenFile* file) {
  if (file != nullptr) ++file->reference_count;
  if (OpenFile* previous = std::exchange(slot, file)) previous->drop_reference();
}

// Returns the number of slots that it has set, or an error if that is 0. The descriptor -1 empties
// a slot.
int load_registered_files(std::span<OpenFile*> slots, const int* descriptors) {
  constexpr int kSkippedDescriptor = -2;  // IORING_REGISTER_FILES_SKIP
  int count = 0;
  for (OpenFile*& slot : slots) {
    int descriptor = 0;
    int error = load_from_user(descriptor, descriptors + count);
    check_descriptor_use(descriptor);
    OpenFile* file = find_file(descriptor);
    if (error == 0 && (file != nullptr ? file->kind == FileKind::kRing
                                       : descriptor != -1 && descriptor != kSkippedDescriptor)) {
      error = -EBADF;
    }
    if (error != 0) return count != 0 ? count : error;
    if (descriptor != kSkippedDescriptor) replace_registered_file(slot, file);
    ++count;
  }
  return count;
}

int unregister_files(IoRing& ring) {
  if (ring.registered_files.empty()) return -ENXIO;
  for (OpenFile*& slot : std::exchange(ring.registered_files, {}))
    replace_registered_file(slot, nullptr);
  return 0;
}

int register_files(IoRing& ring, const int* descriptors, uint32_t count) {
  if (descriptors == nullptr) return -EFAULT;
  if (!ring.registered_files.empty()) return -EBUSY;
  if (count == 0) return -EINVAL;
  if (count > get_descriptor_limit()) return -EMFILE;
  ring.registered_files = allocate_table<OpenFile*>(count);
  const int result = load_registered_files(ring.registered_files, descriptors);
  if (result == static_cast<int>(count)) return 0;
  unregister_files(ring);
  return result < 0 ? result : -EBADF;
}

int update_files(IoRing& ring, const io_uring_files_update* pointer, uint32_t count) {
  io_uring_files_update update{};
  if (const int error = load_from_user(update, pointer)) return error;
  if (count == 0 || update.resv != 0) return -EINVAL;
  if (ring.registered_files.empty()) return -ENXIO;
  if (uint64_t{update.offset} + count > ring.registered_files.size()) return -EINVAL;
  return load_registered_files(ring.registered_files.subspan(update.offset, count),
                               to_pointer<int>(update.fds));
}

int register_buffers(IoRing& ring, const iovec* pointer, uint32_t count) {
  if (pointer == nullptr) return -EFAULT;
  if (!ring.registered_buffers.empty()) return -EBUSY;
  if (count == 0 || count > kMaxRegisteredBufferCount) return -EINVAL;
  const std::span buffers = allocate_table<iovec>(count);
  if (const int error = copy_from_user(buffers.data(), pointer, buffers.size_bytes())) return error;
  for (const iovec& buffer : buffers) {
    if ((buffer.iov_base == nullptr) != (buffer.iov_len == 0) || buffer.iov_len > kGibibyte)
      return -EFAULT;
  }
  ring.registered_buffers = buffers;
  return 0;
}

int register_event_counter(IoRing& ring, const int* pointer, uint32_t count) {
  if (count != 1) return -EINVAL;
  if (ring.event_counter != nullptr) return -EBUSY;
  int descriptor = 0;
  if (const int error = load_from_user(descriptor, pointer)) return error;
  check_descriptor_use(descriptor);
  OpenFile* file = find_file(descriptor);
  if (file == nullptr) return -EBADF;
  if (file->kind != FileKind::kEventCounter) return -EINVAL;
  replace_registered_file(ring.event_counter, file);
  return 0;
}

// Only the modelled operations are supported, so a program that asks falls back for the others.
int probe_operations(io_uring_probe* pointer, uint32_t count) {
  if (pointer == nullptr || count > 256) return -EINVAL;
  io_uring_probe header{};
  header.last_op = kLastProbedOpcode;
  header.ops_len = std::min<uint32_t>(count, kLastProbedOpcode + 1);
  if (const int error = copy_to_user(pointer, &header, sizeof header)) return error;
  for (uint8_t opcode = 0; opcode < header.ops_len; ++opcode) {
    const uint16_t flags = is_modelled_opcode(opcode) ? IO_URING_OP_SUPPORTED : 0;
    store_to_user(&pointer->ops[opcode], {.op = opcode, .flags = flags});
  }
  return 0;
}

}  // namespace

int64_t register_ring_resource(int descriptor, uint32_t opcode, void* argument, uint32_t count) {
  int error = 0;
  IoRing* ring = find_ring(descriptor, error);
  if (ring == nullptr) return error;
  switch (opcode) {
    case IORING_REGISTER_BUFFERS:
      return register_buffers(*ring, static_cast<iovec*>(argument), count);
    case IORING_UNREGISTER_BUFFERS:
      return std::exchange(ring->registered_buffers, {}).empty() ? -ENXIO : 0;
    case IORING_REGISTER_FILES:
      return register_files(*ring, static_cast<int*>(argument), count);
    case IORING_REGISTER_FILES_UPDATE:
      return update_files(*ring, static_cast<io_uring_files_update*>(argument), count);
    case IORING_UNREGISTER_FILES:
      return unregister_files(*ring);
    // With the second, Linux may signal fewer completions, but the program cannot know which.
    case IORING_REGISTER_EVENTFD:
    case IORING_REGISTER_EVENTFD_ASYNC:
      return register_event_counter(*ring, static_cast<int*>(argument), count);
    case IORING_UNREGISTER_EVENTFD:
      if (ring->event_counter == nullptr) return -ENXIO;
      replace_registered_file(ring->event_counter, nullptr);
      return 0;
    case IORING_REGISTER_PROBE:
      return probe_operations(static_cast<io_uring_probe*>(argument), count);
    default:
      refuse_feature(begin_message("io_uring_register with opcode ").append_number(opcode));
  }
}

void release_ring_resources(IoRing& ring) {
  unregister_files(ring);
  replace_registered_file(ring.event_counter, nullptr);
}

}  // namespace heddle::runtime
