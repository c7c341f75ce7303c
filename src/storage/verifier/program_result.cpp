#include "storage/verifier/program_result.h"

#include "search/schedule/binary_codec.h"

namespace heddle {
namespace {

constexpr std::string_view kRunResultHeader = "HDLR\x01";

}  // namespace

std::string encode_run_result(const RunResult& result) {
  return std::string(kRunResultHeader) + encode_fields(result);
}

RunResult decode_run_result(std::string_view bytes) {
  require_valid(bytes.starts_with(kRunResultHeader),
                "a run result is not in format version 1; use the Heddle version that wrote it");
  return decode_fields<RunResult>(bytes.substr(kRunResultHeader.size()));
}

}  // namespace heddle
