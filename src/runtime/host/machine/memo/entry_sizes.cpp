#include "runtime/host/machine/memo/entry_sizes.h"

namespace heddle::runtime {
namespace {

void update_image_sizes(const InternTable<RegionImage>& images, const PageStore& store) {
  std::vector<uint32_t> reference_counts(store.get_index_limit());
  std::vector<const RegionImage*> listed_images;
  images.for_each_object([&](const RegionImage& image) {
    listed_images.push_back(&image);
    for (const PageContent* content : image.get_contents()) {
      ++reference_counts[store.get_index(content)];
    }
  });
  for (const RegionImage* image : listed_images) {
    uint64_t size_bytes = sizeof *image + image->get_words().size_bytes();
    for (const PageContent* content : image->get_contents()) {
      size_bytes += uint32_t{kPageSize} / reference_counts[store.get_index(content)];
    }
    image->set_size_bytes(size_bytes);
  }
}

uint64_t compute_entry_size(const SegmentEntry& entry) {
  uint64_t size_bytes = sizeof entry + std::span(entry.individual_accesses).size_bytes() +
                        std::span(entry.masks).size_bytes();
  // One reference is the InternTable's.
  for (const MemoryImage* image : {&entry.inputs, &entry.outputs}) {
    size_bytes += std::span(image->lines).size_bytes();
    for (const RegionImagePointer& region : image->regions) {
      size_bytes += region->get_size_bytes() / (region.use_count() - 1);
    }
  }
  for (const auto& region : entry.accesses.bulk.regions) {
    size_bytes += (sizeof *region + region->get_words().size_bytes()) / (region.use_count() - 1);
  }
  return size_bytes;
}

}  // namespace

void update_entry_sizes(SegmentCache& cache, const SegmentParts& parts, const PageStore& store) {
  update_image_sizes(parts.images, store);
  cache.for_each_entry(
      [](SegmentEntry& entry) { entry.cost.size_bytes = compute_entry_size(entry); });
}

}  // namespace heddle::runtime
