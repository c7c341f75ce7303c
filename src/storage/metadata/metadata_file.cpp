// The file is a version line, a line with the hash of the rest, and a serialized RangeResponse.
#include "storage/metadata/metadata_file.h"

#include "base/file.h"
#include "base/hash.h"
#include "proto/etcd.pb.h"

namespace heddle {
namespace {

std::string make_file_header(std::string_view body) {
  return "heddle metadata 1\n" + compute_content_hash(body) + "\n";
}

}  // namespace

MetadataEntries read_metadata_file(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) return {};
  const std::string bytes = read_file(path);
  const std::string body = bytes.substr(std::min(bytes.size(), make_file_header("").size()));
  etcd::RangeResponse message;
  if (!bytes.starts_with(make_file_header(body)) || !message.ParseFromString(body)) {
    throw Error(ErrorCode::kCorruptData,
                path.string() +
                    " is damaged or from another version of Heddle; restore it or use another "
                    "--data-dir");
  }
  MetadataEntries entries;
  for (const etcd::KeyValue& stored : message.kvs()) entries[stored.key()] = {stored.value()};
  return entries;
}

}  // namespace heddle
