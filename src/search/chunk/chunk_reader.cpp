#include "search/chunk/chunk_reader.h"

#include <cstring>

namespace heddle {

ChunkReader::ChunkReader(std::string_view chunk_bytes) {
  unpack_chunk(chunk_bytes, header_, columns_);
  require_valid(columns_.flags.size() == header_.record_count &&
                    columns_.fingerprints.size() == header_.record_count * sizeof(uint64_t),
                "a chunk's columns do not match its record count");
  record_.header = &header_;
  prefixes_ = BinaryReader(columns_.prefixes);
  spans_ = BinaryReader(columns_.spans);
  texts_ = BinaryReader(columns_.texts);
}

void ChunkReader::read_prefix() {
  Prefix& prefix = record_.prefix;
  size_t shared_length = 0;
  size_t suffix_length = 0;
  prefixes_(record_.preemption_count, shared_length, suffix_length);
  require_valid(shared_length <= prefix.size(), "a prefix shares more than the previous one has");
  if (suffix_length > 0 && shared_length < prefix.size()) {
    PrefixEntry difference;
    prefixes_(difference);
    PrefixEntry& forced = prefix[shared_length++];
    forced.step -= difference.step;
    forced.choice = Choice::from_code(difference.choice.get_code() +
                                      (difference.step == 0 ? forced.choice.get_code() : 0));
    --suffix_length;
  }
  prefix.resize(shared_length);
  for (; suffix_length > 0; --suffix_length) prefixes_(prefix.emplace_back());
}

bool ChunkReader::read_record() {
  if (record_index_ == header_.record_count) {
    require_valid(prefixes_.empty() && spans_.empty() && texts_.empty(),
                  "a chunk's column has trailing bytes");
    return false;
  }
  read_prefix();
  record_.flags = columns_.flags[record_index_];
  std::memcpy(&record_.fingerprint, &columns_.fingerprints[record_index_ * sizeof(uint64_t)],
              sizeof(uint64_t));
  record_.spans = spans_.read_bytes(spans_.get_remainder().find('\0'));
  spans_.read_byte();
  record_.details = record_.output = {};
  if (record_.has_flag(kDetailsFlag)) texts_(record_.details);
  if (record_.has_flag(kOutputFlag)) texts_(record_.output);
  ++record_index_;
  return true;
}

}  // namespace heddle
