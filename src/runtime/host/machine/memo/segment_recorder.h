// Turns the marks of a segment that has just run into a SegmentEntry.
#pragma once

#include "runtime/host/machine/memo/segment_entry.h"
#include "runtime/host/shadow/collector.h"

namespace heddle::runtime {

class SegmentRecorder {
 public:
  SegmentRecorder(VersionedMemory& memory, SegmentParts& parts) : memory_(memory), parts_(parts) {}

  // Also commits the segment's writes to memory. If the result is Service::kNeedsReplay, they are
  // reverted instead.
  std::unique_ptr<SegmentEntry> record_segment(const SegmentKey& key, const SegmentResult& result,
                                               std::span<const PageEffect> effects);

 private:
  using ByteSetMember = ByteSet PageEffect::*;

  // In these two, `effects` are those of one region, and commits_ has one element for each.
  void record_region(std::span<const PageEffect> effects, uint64_t max_line_count,
                     SegmentEntry& entry);
  // Returns null and appends to `lines` instead if there are at most `max_line_count`.
  RegionImagePointer record_bytes(std::span<const PageEffect> effects, ByteSetMember member,
                                  uint64_t max_line_count, std::vector<LineImage>& lines);
  void record_accesses(std::span<const PageAccess> accesses, SegmentEntry& entry);

  VersionedMemory& memory_;
  SegmentParts& parts_;
  // Buffers that are kept between segments.
  RegionImageBuilder builder_;
  std::array<VersionedMemory::Commit, kPagesPerRegion> commits_;
  std::vector<LineImage> input_lines_;
  std::vector<LineImage> output_lines_;
  std::vector<PageAccess> individual_accesses_;
  std::array<std::vector<PageAccess>, RegionAccesses::kKinds.size()> bulk_accesses_;
  std::vector<PageAccess> region_accesses_;
  std::vector<uint64_t> words_;
};

}  // namespace heddle::runtime
