#include "storage/verifier/chunk_set.h"

#include "search/schedule/binary_codec.h"

namespace heddle {
namespace {

constexpr std::string_view kChunkSetHeader = "HDLS\x01";

}  // namespace

ChunkSet::ChunkSet() : bytes_(kChunkSetHeader) {}

ChunkSet::ChunkSet(std::string bytes) : bytes_(std::move(bytes)) {
  require_valid(bytes_.starts_with(kChunkSetHeader),
                "a chunk set is not in format version 1; use the Heddle version that wrote it");
}

size_t ChunkSet::add_extent(const ChunkExtent& extent) {
  const size_t offset = bytes_.size();
  BinaryWriter{bytes_}(extent);
  return offset;
}

ChunkExtent ChunkSet::get_extent(size_t offset) const {
  ChunkExtent extent;
  BinaryReader{std::string_view(bytes_).substr(offset)}(extent);
  return extent;
}

std::vector<ChunkExtent> ChunkSet::get_extents() const {
  std::vector<ChunkExtent> extents;
  BinaryReader reader(std::string_view(bytes_).substr(kChunkSetHeader.size()));
  while (!reader.empty()) reader(extents.emplace_back());
  return extents;
}

}  // namespace heddle
