// The machine as a worker sees it. All methods are thread-safe, may block, and throw Error.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "execution/program/manifest.h"
#include "search/explorer/executor.h"

namespace heddle {

// A new file, which gets its name only once it is complete.
class FileWriter {
 public:
  // Until then, its name in the store is the final one with this suffix, if it has any.
  static constexpr std::string_view kPartialSuffix = ".partial";

  virtual ~FileWriter() = default;
  virtual void append_bytes(std::string_view bytes) = 0;
  virtual void finish_file() = 0;
};

// Files that survive a restart of the worker. A power loss may truncate or remove any of them.
class FileStore {
 public:
  virtual ~FileStore() = default;

  virtual std::map<std::string, uint64_t> list_file_sizes() = 0;
  virtual std::string read_file(const std::string& name) = 0;
  virtual void write_file(const std::string& name, std::string_view bytes) = 0;
  virtual void remove_file(const std::string& name) = 0;
  // The free space of its file system.
  virtual uint64_t get_available_bytes() = 0;

  // The defaults hold the whole file in memory. create_writer does not block.
  virtual std::string compute_hash(const std::string& name);
  virtual std::unique_ptr<FileWriter> create_writer(const std::string& name);
};

class WorkerEnvironment {
 public:
  virtual ~WorkerEnvironment() = default;

  virtual FileStore& get_spool_store() = 0;
  virtual FileStore& get_artifact_store() = 0;
  // As probe_file_system, for the disk of both stores.
  virtual void probe_disk() {}

  // The files of `manifest` are in the artifact store, named by their hashes.
  virtual std::unique_ptr<Executor> create_executor(const Manifest& manifest,
                                                    bool use_replay_executor) = 0;

  // The CPU time of the calling thread.
  virtual uint64_t get_thread_cpu_time_us() = 0;
  virtual int64_t get_monotonic_time_us() = 0;

  // What can still be allocated before the machine or a control group runs out. It does not block.
  virtual uint64_t get_available_memory_bytes() = 0;
};

}  // namespace heddle
