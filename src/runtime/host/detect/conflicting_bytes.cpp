#include "runtime/host/detect/conflicting_bytes.h"

namespace heddle::runtime {

void ConflictingBytes::add_access(const PageAccess& access) {
  static constexpr auto kConflictingKinds = [] {
    std::array<std::array<uint64_t, 4>, 4> kinds{};
    for (size_t own = 0; own < kinds.size(); ++own) {
      for (size_t other = 0; other < kinds.size(); ++other) {
        const bool is_conflict =
            are_conflicting(static_cast<AccessKind>(own), static_cast<AccessKind>(other));
        kinds[own][other] = is_conflict ? kAllBits : 0;
      }
    }
    return kinds;
  }();
  if (!is_read_or_write(access.kind)) return;
  const auto kinds = std::bit_cast<KindWords>(kConflictingKinds[static_cast<size_t>(access.kind)]);
  for (uint64_t page = access.page; page < access.get_pages().end; ++page) {
    add_bytes(page, kinds, access.bytes);
  }
}

inline void ConflictingBytes::add_bytes(uint64_t page, const KindWords& kinds,
                                        const ByteSet& bytes) {
  Region& region = regions_[get_region(page)];
  const uint64_t pages = get_pages(region);
  uint32_t& index = region.indexes[page % kPagesPerRegion];
  if ((pages & get_page_bit(page)) == 0) {
    region.generation = generation_;
    region.pages = pages | get_page_bit(page);
    index = lines_.size();
    lines_.emplace_back();
    if (index == masks_.size()) masks_.emplace_back();
  }
  KindWords& lines = lines_[index].lines;
  // Each access conflicts with a plain write.
  const uint64_t old_lines = lines[static_cast<size_t>(AccessKind::kWrite)];
  lines |= kinds & bytes.lines;
  KindWords* masks = masks_[index].masks;
  bytes.for_each_line([&](uint64_t line, uint64_t mask) {
    masks[line] = (masks[line] & -(old_lines >> line & 1)) | (kinds & mask);
  });
}

inline bool ConflictingBytes::intersects(const Region& region, uint64_t page, AccessKind kind,
                                         const ByteSet& bytes) const {
  const uint32_t index = region.indexes[page % kPagesPerRegion];
  const auto lane = static_cast<size_t>(kind);
  uint64_t common = 0;
  for_each_bit(lines_[index].lines[lane] & bytes.lines, [&](uint64_t line) {
    common |= masks_[index].masks[line][lane] & bytes.get_mask(line);
  });
  return common != 0;
}

bool ConflictingBytes::conflicts_with(const PageAccess& access) const {
  if (!is_read_or_write(access.kind)) return false;
  if (access.page_count == 1) [[likely]] {
    const Region& region = regions_[get_region(access.page)];
    return (get_pages(region) & get_page_bit(access.page)) != 0 &&
           intersects(region, access.page, access.kind, access.bytes);
  }
  bool has_conflict = false;
  for_each_region(access.get_pages(), [&](uint64_t number, uint64_t pages) {
    const Region& region = regions_[number];
    for_each_page(number, pages & get_pages(region), [&](uint64_t page) {
      has_conflict |= intersects(region, page, access.kind, access.bytes);
    });
  });
  return has_conflict;
}

bool ConflictingBytes::conflicts_with(const BulkAccesses& accesses) const {
  bool has_conflict = false;
  for (const auto& other : accesses.regions) {
    const Region& region = regions_[other->get_region()];
    for (AccessKind kind : {AccessKind::kRead, AccessKind::kWrite}) {
      for_each_page(other->get_region(), get_pages(region) & other->get_pages(kind),
                    [&](uint64_t page) {
                      has_conflict |= intersects(region, page, kind, other->get_bytes(kind, page));
                    });
    }
  }
  return has_conflict;
}

}  // namespace heddle::runtime
