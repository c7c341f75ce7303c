#include "fuzz/chunk_properties.h"
#include "fuzz/record_input.h"

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  heddle::RecordInput input;
  try {
    heddle::BinaryReader({data, size})(input);
  } catch (const heddle::Error&) {
    return 0;
  }
  input.header.record_count = input.columns.flags.size();
  input.columns.fingerprints.resize(input.columns.flags.size() * sizeof(uint64_t));
  heddle::check_chunk_properties(heddle::pack_chunk(input.header, input.columns));
  return 0;
}
