#include "cluster/worker/worker_environment.h"

#include "base/hash.h"

namespace heddle {
namespace {

class BufferingWriter final : public FileWriter {
 public:
  BufferingWriter(FileStore& store, std::string name) : store_(store), name_(std::move(name)) {}

  void append_bytes(std::string_view bytes) override { bytes_ += bytes; }
  void finish_file() override { store_.write_file(name_, bytes_); }

 private:
  FileStore& store_;
  const std::string name_;
  std::string bytes_;
};

}  // namespace

std::string FileStore::compute_hash(const std::string& name) {
  return compute_content_hash(read_file(name));
}

std::unique_ptr<FileWriter> FileStore::create_writer(const std::string& name) {
  return std::make_unique<BufferingWriter>(*this, name);
}

}  // namespace heddle
