#include "cluster/worker/spool.h"

#include <fmt/core.h>

#include "base/log.h"

namespace heddle {
namespace {

constexpr int64_t kSpoolWriteDelayMs = 200;
// A batch has hundreds of chunks, each of which would need a file, and is soon repeated if lost.
constexpr int64_t kBatchSpoolWriteDelayMs = 5'000;
constexpr uint64_t kMaxGroupBytes = uint64_t{1} << 20;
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
          start_uploads("");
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
  const EntryPointer entry = make_entry(lease_id, std::move(bytes), kSpoolWriteDelayMs);
  enqueue_entry(entry);
  start_uploads(entry->run_id);
}

void Spool::add_batch_chunks(uint64_t batch_id, std::vector<std::string> chunks) {
  EntryPointer entry;
  for (std::string& bytes : chunks) {
    entry = make_entry(batch_id, std::move(bytes), kBatchSpoolWriteDelayMs);
    entry->is_grouped = true;
    enqueue_entry(entry);
  }
  if (entry) start_uploads(entry->run_id);
}

Spool::EntryPointer Spool::make_entry(uint64_t lease_id, std::string bytes,
                                      int64_t write_delay_ms) {
  EventLoop& loop = scope_.get_loop();
  auto entry = std::make_shared<Entry>(
      Entry{fmt::format("{}-{:016x}.chunk", loop.get_unix_time_ms(), loop.generate_random_number()),
            bytes.size(), lease_id});
  entry->run_id = read_chunk_header(bytes).scope.run_id;
  entry->bytes = std::make_shared<const std::string>(std::move(bytes));
  memory_bytes_ += entry->size_bytes;
  scope_.post_task(write_delay_ms, [this, entry] { write_entry(entry); });
  return entry;
}

void Spool::enqueue_entry(const EntryPointer& entry) {
  if (uploads_by_run_.empty()) last_progress_time_ms_ = scope_.get_time_ms();
  size_bytes_ += entry->size_bytes;
  size_gauge_.set_value(static_cast<double>(size_bytes_));
  uploads_by_run_[entry->run_id].waiting_entries.push_back(entry);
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
    if (entry->is_grouped && entry->bytes) {
      std::vector<EntryPointer> group{entry};
      for (uint64_t byte_count = entry->size_bytes; !uploads.waiting_entries.empty();
           uploads.waiting_entries.pop_front()) {
        const EntryPointer& next = uploads.waiting_entries.front();
        byte_count += next->size_bytes;
        if (next->lease_id != entry->lease_id || !next->bytes || byte_count > kMaxGroupBytes) break;
        group.push_back(next);
      }
      upload_group(group);
      continue;
    }
    if (entry->bytes) {
      upload_entry(entry, entry->bytes);
      continue;
    }
    scope_.run_blocking_task<std::string>(
        [environment = environment_, name = entry->file_name] {
          return environment->get_spool_store().read_file(name);
        },
        [this, entry](Result<std::string> bytes) {
          if (!bytes.is_ok()) return remove_entries({entry}, bytes.get_error());
          upload_entry(entry, std::make_shared<const std::string>(std::move(bytes.get_value())));
        });
  }
  if (uploads.active_count == 0) uploads_by_run_.erase(run_id);
}

// After an error, each chunk is uploaded by itself, which finds an invalid one and retries the
// rest.
void Spool::upload_group(const std::vector<EntryPointer>& entries) {
  std::vector<std::string> chunks;
  chunks.reserve(entries.size());
  for (const EntryPointer& entry : entries) chunks.push_back(*entry->bytes);
  ledger_.put_chunks(std::move(chunks), [this, entries](const Result<>& stored) {
    const std::string& run_id = entries.front()->run_id;
    if (stored.is_ok()) return remove_entries(entries, run_id);
    RunUploads& uploads = uploads_by_run_.at(run_id);
    for (const EntryPointer& entry : entries) entry->is_grouped = false;
    uploads.waiting_entries.insert(uploads.waiting_entries.begin(), entries.begin(), entries.end());
    --uploads.active_count;
    start_uploads(run_id);
  });
}

void Spool::upload_entry(const EntryPointer& entry,
                         const std::shared_ptr<const std::string>& bytes) {
  ledger_.put_chunk(*bytes, [this, entry, bytes](const Result<>& stored) {
    if (stored.is_ok()) return remove_entries({entry}, read_chunk_header(*bytes).scope.run_id);
    const ErrorCode code = stored.get_error().get_code();
    if (code == ErrorCode::kInvalidInput) {
      auto header = capture_result<ChunkHeader>([&] { return read_chunk_header(*bytes); });
      if (header.is_ok()) on_refusal_(entry->lease_id, header.get_value(), stored.get_error());
    }
    // A node with another protocol version denies permission until the upgrade is finished.
    if (code != ErrorCode::kUnavailable && code != ErrorCode::kPermissionDenied) {
      return remove_entries({entry}, stored.get_error());
    }
    scope_.post_jittered_task(kUploadRetryDelayMs,
                              [this, entry, bytes] { upload_entry(entry, bytes); });
  });
}

void Spool::remove_entries(const std::vector<EntryPointer>& entries, Result<std::string> run_id) {
  for (const EntryPointer& entry : entries) {
    entry->is_removed = true;
    if (entry->bytes) {
      memory_bytes_ -= entry->size_bytes;
      entry->bytes.reset();
    } else {
      remove_file(entry->file_name);
    }
    size_bytes_ -= entry->size_bytes;
  }
  size_gauge_.set_value(static_cast<double>(size_bytes_));
  last_progress_time_ms_ = scope_.get_time_ms();
  const Entry& first = *entries.front();
  --uploads_by_run_.at(first.run_id).active_count;
  start_uploads(first.run_id);
  on_removal_(first.lease_id, entries.size(), std::move(run_id));
}

// A file that remains is uploaded again after a restart, which is harmless.
void Spool::remove_file(const std::string& file_name) {
  scope_.run_blocking_task([environment = environment_,
                            file_name] { environment->get_spool_store().remove_file(file_name); },
                           [](const Result<>&) {});
}

}  // namespace heddle
