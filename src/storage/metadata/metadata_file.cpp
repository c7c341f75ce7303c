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

void write_contents(const std::filesystem::path& path, const MetadataDatabase::Contents& contents) {
  etcd::RangeResponse message;
  message.mutable_header()->set_revision(contents.revision);
  for (const auto& [key, entry] : contents.entries) {
    if (entry.lease_id != 0) continue;
    etcd::KeyValue& stored = *message.add_kvs();
    stored.set_key(key);
    stored.set_value(entry.value);
    stored.set_mod_revision(entry.revision);
  }
  const std::string body = message.SerializeAsString();
  write_file_durably(path, make_file_header(body) + body);
}

MetadataDatabase::Contents read_contents(const std::filesystem::path& path) {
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
  MetadataDatabase::Contents contents{.revision = message.header().revision()};
  for (const etcd::KeyValue& stored : message.kvs()) {
    contents.entries[stored.key()] = {stored.key(), stored.value(), stored.mod_revision()};
  }
  return contents;
}

}  // namespace

MetadataDatabase open_metadata_file(EventLoop& loop, const std::filesystem::path& path) {
  return {loop, read_contents(path), std::bind_front(write_contents, path)};
}

}  // namespace heddle
