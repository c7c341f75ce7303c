#include "storage/verifier/chunk_set.h"

#include "base/hash.h"
#include "search/schedule/binary_codec.h"

namespace heddle {
namespace {

constexpr std::string_view kFinishedSetHeader = "HDLS\x01";
constexpr std::string_view kChunkSetHeader = "HDLS\x02";

}  // namespace

ChunkSet::ChunkSet() : bytes_(kChunkSetHeader) {}

ChunkSet::ChunkSet(std::string bytes) : bytes_(std::move(bytes)) {
  require_valid(
      bytes_.starts_with(kChunkSetHeader) || is_finished(),
      "a chunk set is not in format version 1 or 2; use the Heddle version that wrote it");
}

void ChunkSet::mark_finished() { bytes_.replace(0, kChunkSetHeader.size(), kFinishedSetHeader); }

bool ChunkSet::is_finished() const { return bytes_.starts_with(kFinishedSetHeader); }

bool ChunkSet::empty() const { return bytes_.size() == kChunkSetHeader.size(); }

std::string ChunkSet::copy_bytes(Version version) const {
  const auto [size, was_finished] = version;
  return bytes_.substr(0, size).replace(0, kChunkSetHeader.size(),
                                        was_finished ? kFinishedSetHeader : kChunkSetHeader);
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

void fetch_chunk_set(LedgerClient& ledger, const std::string& chunk_set_id,
                     const Callback<std::string>& on_bytes) {
  if (!is_content_hash(chunk_set_id)) return on_bytes(chunk_set_id);
  ledger.get_artifact(chunk_set_id, on_bytes);
}

}  // namespace heddle
