#include "search/chunk/chunk_layout.h"

#include <fmt/core.h>
#include <xxhash.h>
#include <zstd.h>

#include <bit>
#include <memory>

#include "search/schedule/binary_codec.h"

namespace heddle {
namespace {

static_assert(std::endian::native == std::endian::little, "stored words are little-endian");

constexpr std::string_view kChunkMagic = "HDLC";
// Version 2 is the subset without timing, and version 1 also lacks deviations and fallback counts.
constexpr char kChunkVersion = 3;
constexpr int kCompressionLevel = 3;

std::string compute_checksum(std::string_view bytes) {
  const uint64_t checksum = XXH3_64bits(bytes.data(), bytes.size());
  return {reinterpret_cast<const char*>(&checksum), sizeof checksum};
}

std::string compress_column(const std::string& column) {
  if (column.empty()) return {};
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  const size_t capacity = ZSTD_compressBound(column.size());
  const auto buffer = std::make_unique_for_overwrite<char[]>(capacity);
  const size_t size = ZSTD_compressCCtx(context.get(), buffer.get(), capacity, column.data(),
                                        column.size(), kCompressionLevel);
  if (ZSTD_isError(size) != 0) {
    throw Error(ErrorCode::kUnavailable,
                fmt::format("cannot compress a chunk: {}", ZSTD_getErrorName(size)));
  }
  return {buffer.get(), size};
}

void decompress_column(std::string_view frame, size_t max_bytes, std::string& column) {
  if (frame.empty()) return;
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  const uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  require_valid(size <= max_bytes, "a chunk's decompressed size is unknown or exceeds the limit");
  column.resize(size);
  require_valid(
      ZSTD_decompressDCtx(context.get(), column.data(), size, frame.data(), frame.size()) == size,
      "a chunk's column cannot be decompressed");
}

// Returns a reader at the first column.
BinaryReader open_chunk(std::string_view chunk_bytes, ChunkHeader& header) {
  require_valid(chunk_bytes.size() <= kMaxChunkBytes, "a chunk exceeds the size limit");
  BinaryReader reader(chunk_bytes);
  require_valid(reader.read_bytes(kChunkMagic.size()) == kChunkMagic, "the input is not a chunk");
  const int version = reader.read_byte();
  if (version < 1 || version > kChunkVersion) {
    throw Error(ErrorCode::kCorruptData,
                fmt::format("a chunk has format version {}, but this build reads versions 1 to {}; "
                            "use the same Heddle version on all nodes",
                            version, int{kChunkVersion}));
  }
  const std::string_view checksum = reader.read_bytes(sizeof(uint64_t));
  require_valid(checksum == compute_checksum(reader.get_remainder()),
                "a chunk's checksum does not match");
  reader(header);
  if (version >= 2) reader(header.statistics.fallback_counts);
  if (version >= 3) reader(header.statistics.timing);
  require_valid(header.scope.kind <= ChunkKind::kSample, "a chunk's kind is unknown");
  require_valid(header.record_count <= kMaxChunkRecordCount, "a chunk has too many records");
  require_valid(header.range.begin <= header.range.end && header.range.end <= get_end_key(),
                "a chunk's range is invalid");
  return reader;
}

}  // namespace

ChunkHeader read_chunk_header(std::string_view chunk_bytes) {
  ChunkHeader header;
  open_chunk(chunk_bytes, header);
  return header;
}

std::string pack_chunk(const ChunkHeader& header, const ChunkColumns& columns) {
  const std::string body = encode_fields(
      header, header.statistics.fallback_counts, header.statistics.timing, columns.fingerprints,
      compress_column(columns.flags), compress_column(columns.prefixes),
      compress_column(columns.spans), compress_column(columns.texts));
  return std::string(kChunkMagic) + kChunkVersion + compute_checksum(body) + body;
}

void unpack_chunk(std::string_view chunk_bytes, ChunkHeader& header, ChunkColumns& columns) {
  BinaryReader reader = open_chunk(chunk_bytes, header);
  columns = {};
  reader(columns.fingerprints);
  for (std::string* column : {&columns.flags, &columns.prefixes, &columns.spans, &columns.texts}) {
    std::string_view frame;
    reader(frame);
    decompress_column(frame, kMaxDecompressedChunkBytes - columns.get_byte_count(), *column);
  }
  require_valid(reader.empty(), "a chunk has trailing bytes");
}

}  // namespace heddle
