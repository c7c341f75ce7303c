#include "runtime/host/machine/memo/shared_store.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cstdio>
#include <cstring>

#include "runtime/host/support/system.h"

namespace heddle::runtime {
namespace {

using runtime_api::kSharedCacheDescriptor;
using runtime_api::kSharedLaneBytes;

// The position counts units of kBlobAlignment.
struct BlobLocation {
  uint64_t position : 34;
  uint64_t size : 21;
  uint64_t lane : 8;
  uint64_t zero : 1;
};

uint64_t map_shared_range(uint64_t offset, uint64_t size) {
  const int64_t address =
      call_kernel(SYS_mmap, reserve_host_memory(size), size, PROT_READ | PROT_WRITE,
                  MAP_SHARED | MAP_FIXED, kSharedCacheDescriptor, offset);
  if (address < 0) exit_with_error("cannot map the shared cache");
  return address;
}

}  // namespace

SharedStore::SharedStore() {
  const int64_t lane_offset = call_kernel(SYS_lseek, kSharedCacheDescriptor, 0, SEEK_CUR);
  if (lane_offset < 0) return;
  lane_ = (lane_offset - runtime_api::kSharedIndexBytes) / kSharedLaneBytes;
  index_ = to_pointer<Index>(map_shared_range(0, runtime_api::kSharedIndexBytes));
  lane_bytes_ = to_pointer(map_shared_range(lane_offset, kSharedLaneBytes));
  ++index_->process_count;
}

uint64_t SharedStore::get_value(Table table, uint64_t key) const {
  for (const Slot& slot : get_bucket(table, key)) {
    if (slot.key == key) return slot.value;
  }
  return 0;
}

// A full bucket loses its oldest blob, and a number only if it has no blob.
void SharedStore::set_value(Table table, uint64_t key, uint64_t value) {
  const auto get_rank = [&](const Slot& slot) {
    if (slot.key == key) return UINT64_MAX;
    const uint64_t stored = slot.value;
    if (stored == 0) return UINT64_MAX - 1;
    return stored >> 63 != 0 ? 0 : get_age_bytes(stored);
  };
  Slot& slot = *std::ranges::max_element(get_bucket(table, key), {}, get_rank);
  slot.value.store(value, std::memory_order_release);
  slot.key.store(key, std::memory_order_release);
}

uint64_t SharedStore::append_blob(std::string_view bytes) {
  if (bytes.size() > kMaxBlobBytes) return 0;
  std::atomic<uint64_t>& lane_position = index_->lane_positions[lane_];
  uint64_t position = lane_position;
  const uint64_t remaining_bytes = kSharedLaneBytes - position % kSharedLaneBytes;
  if (remaining_bytes < bytes.size()) position += remaining_bytes;
  lane_position.store(align_up(position + bytes.size(), kBlobAlignment), std::memory_order_release);
  std::memcpy(lane_bytes_ + position % kSharedLaneBytes, bytes.data(), bytes.size());
  return std::bit_cast<uint64_t>(BlobLocation{position / kBlobAlignment, bytes.size(), lane_, 0});
}

uint64_t SharedStore::get_blob_size(uint64_t location) {
  return std::bit_cast<BlobLocation>(location).size;
}

// Unlike a mapping, a read needs no page fault and does not add other lanes to the resident size.
bool SharedStore::read_blob(uint64_t location, void* destination) const {
  const auto blob = std::bit_cast<BlobLocation>(location);
  const uint64_t offset =
      runtime_api::get_lane_offset(blob.lane) + blob.position * kBlobAlignment % kSharedLaneBytes;
  return get_age_bytes(location) <= kSharedLaneBytes &&
         call_kernel(SYS_pread64, kSharedCacheDescriptor, destination, get_blob_size(location),
                     offset) > 0;
}

bool SharedStore::is_recent(uint64_t location) const {
  return location != 0 && get_age_bytes(location) <= kSharedLaneBytes / 2;
}

uint64_t SharedStore::get_age_bytes(uint64_t location) const {
  const auto blob = std::bit_cast<BlobLocation>(location);
  const BlobLocation age{index_->lane_positions[blob.lane] / kBlobAlignment - blob.position};
  return age.position * kBlobAlignment;
}

}  // namespace heddle::runtime
