#include "cluster/worker/system_environment.h"

#include <fcntl.h>
#include <link.h>
#include <malloc.h>
#include <sys/stat.h>
#include <unistd.h>

#include <ctime>

#include "base/clock.h"
#include "base/control_group.h"
#include "base/directory_tree.h"
#include "base/disk_watchdog.h"
#include "base/error.h"
#include "base/file.h"
#include "base/hash.h"
#include "base/log.h"
#include "execution/executor/factory.h"
#include "execution/executor/image_cache.h"
#include "execution/program/shared_libraries.h"
#include "search/explorer/estimator.h"

namespace heddle {
namespace {

// Either directory may have been removed.
void create_store_directory(const std::filesystem::path& directory) {
  mkdir(directory.parent_path().c_str(), S_IRWXU);
  std::filesystem::create_directory(directory);
}

class DirectoryWriter final : public FileWriter {
 public:
  DirectoryWriter(std::filesystem::path path, mode_t file_mode)
      : path_(std::move(path)), file_mode_(file_mode) {}
  ~DirectoryWriter() override {
    if (file_.get() >= 0) unlink(partial_path_.c_str());
  }

  void append_bytes(std::string_view bytes) override {
    if (file_.get() < 0) {
      create_store_directory(path_.parent_path());
      unlink(partial_path_.c_str());
      file_ = open_file(partial_path_, O_WRONLY | O_CREAT | O_EXCL, file_mode_);
    }
    write_descriptor(file_.get(), partial_path_, bytes);
  }

  void finish_file() override {
    std::filesystem::rename(partial_path_, path_);
    file_.reset();
  }

 private:
  const std::filesystem::path path_;
  const std::string partial_path_ = path_.string().append(kPartialSuffix);
  const mode_t file_mode_;
  FileDescriptor file_;
};

class DirectoryStore final : public FileStore {
 public:
  DirectoryStore(std::filesystem::path directory, mode_t file_mode, bool is_durable = false)
      : directory_(std::move(directory)), file_mode_(file_mode), is_durable_(is_durable) {
    std::filesystem::create_directories(directory_);
  }

  const std::filesystem::path& get_directory() const { return directory_; }

  std::map<std::string, uint64_t> list_file_sizes() override {
    std::map<std::string, uint64_t> sizes;
    for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
      std::error_code error;  // Another thread may remove the file meanwhile.
      const uint64_t size = entry.file_size(error);
      if (!error) sizes.emplace(entry.path().filename(), size);
    }
    return sizes;
  }
  std::string read_file(const std::string& name) override {
    return heddle::read_file(directory_ / name);
  }
  void write_file(const std::string& name, std::string_view bytes) override {
    create_store_directory(directory_);
    (is_durable_ ? write_file_durably : write_file_atomically)(directory_ / name, bytes,
                                                               file_mode_);
  }
  void remove_file(const std::string& name) override { std::filesystem::remove(directory_ / name); }
  uint64_t get_available_bytes() override { return std::filesystem::space(directory_).available; }
  std::string compute_hash(const std::string& name) override {
    return compute_file_hash(directory_ / name);
  }
  std::unique_ptr<FileWriter> create_writer(const std::string& name) override {
    return std::make_unique<DirectoryWriter>(directory_ / name, file_mode_);
  }

 private:
  std::filesystem::path directory_;
  mode_t file_mode_;
  bool is_durable_;
};

// By default, malloc returns the buffers of each batch of results to the kernel, and the next batch
// faults their pages in again. That was half the cost of receiving them.
void keep_freed_buffers() {
  constexpr int kMaxReusedBufferBytes = 16 << 20;
  mallopt(M_MMAP_THRESHOLD, kMaxReusedBufferBytes);
  mallopt(M_TRIM_THRESHOLD, 2 * kMaxReusedBufferBytes);
}

class SystemEnvironment final : public WorkerEnvironment {
 public:
  SystemEnvironment(const std::filesystem::path& data_directory,
                    const std::filesystem::path& shared_cache_directory)
      : spool_(data_directory / "spool", 0600, /*is_durable=*/true),
        artifacts_(data_directory / "artifacts", 0500),
        image_cache_(
            std::make_shared<ImageCache>(data_directory / "work", shared_cache_directory)) {
    remove_directory_tree(data_directory / "work");  // Leftovers of a crash only waste space.
    std::filesystem::create_directories(data_directory / "work");
  }

  FileStore& get_spool_store() override { return spool_; }
  FileStore& get_artifact_store() override { return artifacts_; }
  void probe_disk() override { probe_file_system(spool_.get_directory().parent_path()); }

  std::unique_ptr<Executor> create_executor(const Manifest& manifest,
                                            bool use_replay_executor) override {
    std::unique_ptr<Executor> executor = heddle::create_executor(
        locate_program(manifest, artifacts_.get_directory()),
        use_replay_executor ? ExecutorKind::kReplay : ExecutorKind::kAuto, image_cache_);
    executor->verify_files();
    return executor;
  }

  uint64_t get_available_memory_bytes() override { return read_available_memory_bytes(); }
  uint64_t get_thread_cpu_time_us() override { return heddle::get_thread_cpu_time_us(); }
  int64_t get_monotonic_time_us() override { return get_steady_time_us(); }

 private:
  DirectoryStore spool_;
  DirectoryStore artifacts_;
  std::shared_ptr<ImageCache> image_cache_;
};

}  // namespace

std::shared_ptr<WorkerEnvironment> make_system_environment(
    const std::filesystem::path& data_directory,
    const std::filesystem::path& shared_cache_directory) {
  keep_freed_buffers();
  return std::make_shared<SystemEnvironment>(std::filesystem::absolute(data_directory),
                                             shared_cache_directory);
}

void cache_loaded_libraries(FileStore& artifacts) try {
  using Paths = std::vector<std::filesystem::path>;
  Paths paths;
  dl_iterate_phdr(
      [](dl_phdr_info* library, size_t /*size*/, void* output) {
        static_cast<Paths*>(output)->emplace_back(library->dlpi_name);
        return 0;
      },
      &paths);
  paths.push_back(get_executable_path().parent_path().parent_path() / "lib" / kRuntimeLibraryName);
  const std::map<std::string, uint64_t> cached_sizes = artifacts.list_file_sizes();
  for (const std::filesystem::path& path : paths) {
    if (!is_system_library(path.filename().string())) continue;
    const std::string bytes = read_file(path);
    const std::string hash = compute_content_hash(bytes);
    if (!cached_sizes.contains(hash)) artifacts.write_file(hash, bytes);
  }
} catch (const Error& error) {
  log_warning("cannot cache the system libraries", {{"cause", error.what()}});
}

}  // namespace heddle
