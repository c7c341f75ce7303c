#include "runtime/host/machine/tape/tape_writer.h"

namespace heddle::runtime {
namespace {

// Calls visit(event) for each mutation, while the writes of the next segments are being fetched.
void for_each_mutation(TapeSpan events, auto visit) {
  constexpr int kPrefetchDistance = 3;
  prefetch_output_headers(events);
  auto ahead = events.begin();
  const auto prefetch_next_segment = [&] {
    while (ahead != events.end() && ahead->get_kind() != TapeEvent::kSegment) ++ahead;
    if (ahead != events.end()) (ahead++)->get_entry()->outputs.prefetch_lists();
  };
  for (int count = 0; count < kPrefetchDistance; ++count) prefetch_next_segment();
  for (const TapeEvent& event : events) {
    if (event.get_kind() == TapeEvent::kSegment) prefetch_next_segment();
    if (event.get_kind() < TapeEvent::kEnd) visit(event);
  }
}

}  // namespace

uint64_t TapeWriter::apply_mutations(TapeSpan events) {
  uint64_t segment_count = 0;
  for (uint32_t index = 0; index < events.size(); ++index) {
    const TapeEvent& event = events[index];
    if (event.get_kind() >= TapeEvent::kEnd) continue;
    const bool is_segment = event.get_kind() == TapeEvent::kSegment;
    segment_count += is_segment ? 1 : 0;
    runs_.add_operation(index, event.get_hash(), is_segment);
  }
  const auto get_events = [&](uint32_t begin, uint32_t end) {
    return events.subspan(begin, end - begin);
  };
  runs_.apply_sequence(
      [&](uint32_t begin, uint32_t end) { apply_each_mutation(get_events(begin, end)); },
      [&](uint32_t begin, uint32_t end) { return compose_mutations(get_events(begin, end)); },
      [&](const Composite& images) {
        for (const RegionImagePointer& image : images) prefetch_bytes(image.get(), 2 * kLineSize);
        for (const RegionImagePointer& image : images) memory_.write_image(*image);
      });
  return segment_count;
}

void TapeWriter::apply_each_mutation(TapeSpan events) {
  for_each_mutation(events, [&](const TapeEvent& event) {
    if (event.get_kind() == TapeEvent::kSegment) {
      event.get_entry()->outputs.write_to_memory(memory_);
    } else {
      apply_write(event.get_word_part(), event.get_value());
    }
  });
}

TapeWriter::Composite TapeWriter::compose_mutations(TapeSpan events) {
  Composite images;
  merged_bytes_.clear();
  for_each_mutation(events, [&](const TapeEvent& event) {
    if (event.get_kind() == TapeEvent::kWrite) {
      const WordPart part = event.get_word_part();
      return merge_line(part.get_line_address(), Line::repeat_word(event.get_value(), part.address),
                        part.get_byte_mask());
    }
    const MemoryImage& outputs = event.get_entry()->outputs;
    for (const LineImage& line : outputs.lines) {
      merge_line(line.address, Line::load(line.bytes), line.mask);
    }
    // The merged lines follow all images, so they must lose what a later image writes.
    for (const RegionImagePointer& image : outputs.regions) {
      for_each_page(image->get_region(),
                    image->get_pages() & merged_bytes_.get_pages(image->get_region()),
                    [&](uint64_t page) { merged_bytes_.erase(page, image->get_bytes(page)); });
      images.push_back(image);
    }
  });
  merged_bytes_.for_each_region([&](uint64_t region, uint64_t pages) {
    builder_.start_image(region, pages);
    for_each_page(region, pages, [&](uint64_t page) {
      SparseByteSet::MaskBuffer masks;
      builder_.add_lines(merged_bytes_.get_bytes(page, masks),
                         merged_pages_[merged_bytes_.get_page_index(page)].data());
    });
    images.push_back(builder_.finish_image(images_));
  });
  return images;
}

void TapeWriter::merge_line(uint64_t address, const Line& bytes, uint64_t mask) {
  if (mask == 0) return;
  merged_bytes_.insert(address, mask);
  const uint64_t index = merged_bytes_.get_page_index(address / kPageSize);
  if (index == merged_pages_.size()) merged_pages_.emplace_back();
  uint8_t* line = &merged_pages_[index][address % kPageSize];
  Line::load(line).blend(bytes, mask).store(line);
}

}  // namespace heddle::runtime
