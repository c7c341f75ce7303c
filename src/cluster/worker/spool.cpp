#include "cluster/worker/spool.h"

#include <fmt/core.h>

#include "base/log.h"

namespace heddle {
namespace {

constexpr int64_t kSpoolWriteDelayMs = 200;
constexpr int64_t kUploadRetryDelayMs = 500;
constexpr int64_t kUploadStallTimeoutMs = 10'000;
constexpr uint64_t kMaxSpoolMemoryBytes = uint64_t{64} << 20;  // Reached if the disk fails too.

}  // namespace

Spool::Spool(LedgerClient& ledger, std::shared_ptr<WorkerEnvironment> environment,
             const WorkerOptions& options, RemovalHandler on_removal, RefusalHandler on_refusal)
    : ledger_(ledger),
      environment_(std::move(environment)),
      options_(options),
      on_removal_(std::move(on_removal)),
      on_refusal_(std::move(on_refusal)),
      scope_(ledger.get_loop()) {
  using FileSizes = std::map<std::string, uint64_t>;
  scope_.run_blocking_task<FileSizes>(
      [environment = environment_] { return environment->get_spool_store().list_file_sizes(); },
      [this](Result<FileSizes> sizes) {
        if (!sizes.is_ok()) {
          return log_warning("cannot read the spool", {{"cause", sizes.get_error().what()}});
        }
        for (const auto& [name, size] : sizes.get_value()) {
          enqueue_entry(std::make_shared<Entry>(Entry{name, size}));
        }
      });
}

bool Spool::is_full() const {
  return size_bytes_ >= options_.max_spool_bytes || memory_bytes_ >= kMaxSpoolMemoryBytes;
}

// Overloaded storage would refuse another worker's chunks too, and still takes those of other runs.
bool Spool::is_stalled() const {
  int64_t contact_time_ms = last_progress_time_ms_;
  if (const std::optional<int64_t> time_ms = ledger_.get_overload_time_ms();
      time_ms && !is_full()) {
    contact_time_ms = std::max(contact_time_ms, *time_ms);
  }
  return !uploads_by_run_.empty() && scope_.get_time_ms() - contact_time_ms > kUploadStallTimeoutMs;
}

void Spool::add_chunk(uint64_t lease_id, std::string bytes) {
  EventLoop& loop = scope_.get_loop();
  const auto entry = std::make_shared<Entry>(
      Entry{fmt::format("{}-{:016x}.chunk", loop.get_unix_time_ms(), loop.generate_random_number()),
            bytes.size(), lease_id});
  entry->run_id = read_chunk_header(bytes).scope.run_id;
  entry->bytes = std::make_shared<const std::string>(std::move(bytes));
  memory_bytes_ += entry->size_bytes;
  scope_.post_task(kSpoolWriteDelayMs, [this, entry] { write_entry(entry); });
  enqueue_entry(entry);
}

void Spool::enqueue_entry(const EntryPointer& entry) {
  if (uploads_by_run_.empty()) last_progress_time_ms_ = scope_.get_time_ms();
  size_bytes_ += entry->size_bytes;
  size_gauge_.set_value(static_cast<double>(size_bytes_));
  uploads_by_run_[entry->run_id].waiting_entries.push_back(entry);
  start_uploads(entry->run_id);
}

void Spool::write_entry(const EntryPointer& entry) {
  if (entry->is_removed) return;
  scope_.run_blocking_task(
      [environment = environment_, name = entry->file_name, bytes = entry->bytes] {
        environment->get_spool_store().write_file(name, *bytes);
      },
      [this, entry](const Result<>& written) {
        if (!written.is_ok()) {
          return log_warning("cannot spool a chunk", {{"cause", written.get_error().what()}});
        }
        if (entry->is_removed) return remove_file(entry->file_name);
        entry->bytes.reset();
        memory_bytes_ -= entry->size_bytes;
      });
}

// Each run has its own limit, so a run whose chunks storage refuses does not delay the others.
void Spool::start_uploads(const std::string& run_id) {
  RunUploads& uploads = uploads_by_run_.at(run_id);
  while (!uploads.waiting_entries.empty() && uploads.active_count < options_.slot_count + 3) {
    const EntryPointer entry = uploads.waiting_entries.front();
    uploads.waiting_entries.pop_front();
    ++uploads.active_count;
    if (entry->bytes) {
      upload_entry(entry, entry->bytes);
      continue;
    }
    scope_.run_blocking_task<std::string>(
        [environment = environment_, name = entry->file_name] {
          return environment->get_spool_store().read_file(name);
        },
        [this, entry](Result<std::string> bytes) {
          if (!bytes.is_ok()) return remove_entry(entry, bytes.get_error());
          upload_entry(entry, std::make_shared<const std::string>(std::move(bytes.get_value())));
        });
  }
  if (uploads.active_count == 0) uploads_by_run_.erase(run_id);
}

void Spool::upload_entry(const EntryPointer& entry,
                         const std::shared_ptr<const std::string>& bytes) {
  ledger_.put_chunk(*bytes, [this, entry, bytes](const Result<>& stored) {
    if (stored.is_ok()) return remove_entry(entry, read_chunk_header(*bytes).scope.run_id);
    const ErrorCode code = stored.get_error().get_code();
    if (code == ErrorCode::kInvalidInput) {
      auto header = capture_result<ChunkHeader>([&] { return read_chunk_header(*bytes); });
      if (header.is_ok()) on_refusal_(entry->lease_id, header.get_value(), stored.get_error());
    }
    // A node with another protocol version denies permission until the upgrade is finished.
    if (code != ErrorCode::kUnavailable && code != ErrorCode::kPermissionDenied) {
      return remove_entry(entry, stored.get_error());
    }
    scope_.post_jittered_task(kUploadRetryDelayMs,
                              [this, entry, bytes] { upload_entry(entry, bytes); });
  });
}

void Spool::remove_entry(const EntryPointer& entry, Result<std::string> run_id) {
  entry->is_removed = true;
  if (entry->bytes) {
    memory_bytes_ -= entry->size_bytes;
    entry->bytes.reset();
  } else {
    remove_file(entry->file_name);
  }
  size_bytes_ -= entry->size_bytes;
  size_gauge_.set_value(static_cast<double>(size_bytes_));
  last_progress_time_ms_ = scope_.get_time_ms();
  --uploads_by_run_.at(entry->run_id).active_count;
  start_uploads(entry->run_id);
  on_removal_(entry->lease_id, std::move(run_id));
}

// A file that remains is uploaded again after a restart, which is harmless.
void Spool::remove_file(const std::string& file_name) {
  scope_.run_blocking_task([environment = environment_,
                            file_name] { environment->get_spool_store().remove_file(file_name); },
                           [](const Result<>&) {});
}

}  // namespace heddle
