// The encoding of a SegmentEntry for another process of the same program: its fields as they are,
// and the hashes of the pages that they point to.

#include "runtime/host/machine/memo/segment_entry.h"
#include "runtime_api/wire.h"

namespace heddle::runtime {

void SegmentEntry::visit_fields(auto& visit) {
  visit(key_, result_, input_lines_, input_pages_, output_lines_, output_pages_, accesses_,
        machine_accesses_, masks_);
}

std::string SegmentEntry::encode_entry(const PageStore& store) const {
  std::vector<ContentHash> hashes;
  for (const PageContent* content : list_contents()) hashes.push_back(store.get_hash(content));
  const uint64_t* masks = masks_.data();
  runtime_api::Encoder encoder;
  const_cast<SegmentEntry*>(this)->visit_fields(encoder);
  encoder(masks, hashes);
  return std::move(encoder.bytes);
}

SegmentEntry SegmentEntry::decode_entry(std::string_view encoding) {
  SegmentEntry entry;
  const uint64_t* masks = nullptr;
  runtime_api::Decoder decoder;
  decoder.bytes = encoding;
  entry.visit_fields(decoder);
  decoder(masks, entry.content_hashes_);

  const auto adopt_all_bytes = [&](auto& elements) {
    for (auto& element : elements) element.bytes = entry.adopt_bytes(element.bytes, masks);
  };
  adopt_all_bytes(entry.input_pages_);
  adopt_all_bytes(entry.output_pages_);
  adopt_all_bytes(entry.accesses_);
  adopt_all_bytes(entry.machine_accesses_);
  entry.result_.accesses = entry.accesses_;
  entry.result_.machine_accesses = entry.machine_accesses_;

  for (PageImage& image : entry.input_pages_) image.content = nullptr;
  return entry;
}

bool SegmentEntry::load_more_inputs(const PageFinder& find_page) {
  size_t index =
      std::ranges::find(input_pages_, nullptr, &PageImage::content) - input_pages_.begin();
  for (const size_t end = std::min(4 * index + 4, input_pages_.size()); index < end; ++index) {
    input_pages_[index].content = find_page(content_hashes_[index]);
    if (input_pages_[index].content == nullptr) return false;
  }
  return true;
}

bool SegmentEntry::load_outputs(const PageFinder& find_page) {
  const std::vector<ContentHash> hashes = std::move(content_hashes_);
  auto hash = hashes.begin() + std::ssize(input_pages_);
  for (PageOutput& output : output_pages_) {
    output.content = find_page(*hash++);
    output.original_content = find_page(*hash++);
    if (output.content == nullptr || output.original_content == nullptr) return false;
  }
  return true;
}

}  // namespace heddle::runtime
