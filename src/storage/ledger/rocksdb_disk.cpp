#include <fcntl.h>
#include <fmt/core.h>
#include <rocksdb/convenience.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdio>
#include <filesystem>
#include <functional>
#include <mutex>
#include <shared_mutex>

#include "base/disk_watchdog.h"
#include "base/error.h"
#include "base/log.h"
#include "storage/ledger/chunk_files.h"
#include "storage/ledger/disk.h"
#include "storage/ledger/incremental_compaction.h"
#include "storage/ledger/open_action.h"
#include "storage/ledger/store_keys.h"
#include "storage/ledger/table_salvage.h"
#include "storage/ledger/unverified_store.h"
#include "storage/ledger/write_sequence.h"

namespace heddle {
namespace {

constexpr uint64_t kMaxReserveBytes = uint64_t{256} << 20;
// A compaction rewrites about 11 files before it removes any, and must fit in the reserve.
constexpr uint64_t kFilesPerReserve = 16;
// Every fourth flush rewrites level 1, so tiny flushes are expensive.
constexpr uint64_t kMinFlushedBytes = uint64_t{4} << 20;

// Replaces RocksDB's log file, whose writer aborts the process after an I/O error in Debian's
// build.
class ForwardingLogger final : public rocksdb::Logger {
 public:
  using rocksdb::Logger::Logv;

  void LogHeader(const char* /*format*/, va_list /*arguments*/) override {}
  void Logv(rocksdb::InfoLogLevel level, const char* format, va_list arguments) override {
    if (level < rocksdb::WARN_LEVEL || level == rocksdb::HEADER_LEVEL) return;
    std::array<char, 1024> text{};
    std::vsnprintf(text.data(), text.size(), format, arguments);
    log_warning("RocksDB message", {{"text", text.data()}});
  }
};

rocksdb::Options make_database_options(uint64_t reserve_bytes = kMaxReserveBytes) {
  const uint64_t file_bytes = reserve_bytes / kFilesPerReserve;
  rocksdb::Options options;
  options.create_if_missing = true;
  options.max_background_jobs = 4;
  options.max_bytes_for_level_base = 4 * file_bytes;
  options.target_file_size_base = file_bytes;
  options.max_compaction_bytes = reserve_bytes / 2;
  options.compression = rocksdb::kLZ4Compression;
  options.write_buffer_size = file_bytes;
  options.max_write_buffer_number = 4;
  // Writes must not wait for a compaction of level 0 that lacks space.
  options.level0_slowdown_writes_trigger = options.level0_stop_writes_trigger = 1 << 20;
  // These shorten opening, which `heddle run` waits for.
  options.max_file_opening_threads = 1;
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  options.info_log = std::make_shared<ForwardingLogger>();
  options.allow_fallocate = false;
  options.max_open_files = 256;
  rocksdb::BlockBasedTableOptions table_options;
  table_options.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options));
  return options;
}

// Whether a read failed with EIO. RocksDB keeps the system call and errno only as text.
bool is_read_error(const rocksdb::Status& status) {
  const std::string text = status.ToString();
  const auto contains = [&](std::string_view part) { return text.find(part) != std::string::npos; };
  return contains(std::generic_category().message(EIO)) &&
         (contains("While pread") || contains("While reading"));
}

// The blocks that any user may allocate, those that root may, and the free inodes. An increase of
// any of them can end ENOSPC.
using FreeCounts = std::array<uint64_t, 3>;

FreeCounts read_free_counts(const std::filesystem::path& path) {
  struct statvfs status = {};
  if (statvfs(path.c_str(), &status) != 0) throw_system_error("measure " + path.string());
  return {status.f_bavail, status.f_bfree, status.f_ffree};
}

class RocksDbDisk final : public Disk {
 public:
  explicit RocksDbDisk(std::filesystem::path path, bool is_only_copy = false)
      : path_(std::move(path)), is_only_copy_(is_only_copy), sequence_(path_, is_only_copy) {}

  void open_store() override {
    const std::unique_lock lock(mutex_);
    database_.reset();
    insufficient_counts_.reset();
    is_read_error_damage_ = has_read_error_.exchange(false);
    std::unique_ptr<rocksdb::DB> reader;
    const OpenAction action = has_database_files() ? inspect_store(reader) : OpenAction::kOpen;
    if (action == OpenAction::kSalvage) {
      reader.reset();
      replace_database();
    } else if (action == OpenAction::kOpenReadOnly) {
      database_ = std::move(reader);
    } else {
      open_database(std::move(reader));
    }
  }

  void reset_store() override {
    const std::unique_lock lock(mutex_);
    replace_database();
  }

  // The last salvaged store stays available for inspection.
  void salvage_damaged_stores(const std::function<void(DiskReader&)>& salvage) override {
    for (size_t index = count_damaged_stores(); index-- > 0;) {
      const std::string damaged_path = get_damaged_path(index);
      RocksDbDisk damaged(damaged_path);
      damaged.is_read_error_damage_ = true;
      salvage_tables(
          {damaged_path, path_.string() + ".logs", make_database_options(),
           [&](const rocksdb::Status& status) { damaged.check_status(status, "salvage"); }},
          [&](DiskReader& part) {
            SalvagedChunkReader reader(part, damaged_path);
            salvage(reader);
          });
      std::filesystem::remove_all(get_salvaged_path());
      std::filesystem::rename(damaged_path, get_salvaged_path());
    }
  }

  std::optional<std::string> read_value(const std::string& key) override {
    const auto lock = begin_access();
    std::string value;
    rocksdb::Status status = database_->Get({}, key, &value);
    if (status.ok() && is_chunk_position(key, value))
      status = load_chunk_value(*database_, key, value);
    if (status.IsNotFound()) return std::nullopt;
    check_status(status, "read");
    return value;
  }

  void scan_range(const std::string& begin_key, const std::string& end_key,
                  const ScanVisitor& visit) override {
    const auto lock = begin_access();
    const rocksdb::Slice upper_bound(end_key);
    rocksdb::ReadOptions options;
    options.iterate_upper_bound = &upper_bound;
    options.fill_cache = false;
    // An iterator of RocksDB 7.8 that applies range deletions drops an error in the first block of
    // a file, and omits the rest of that level with an OK status.
    options.ignore_range_deletions = true;
    const std::unique_ptr<rocksdb::Iterator> entry(database_->NewIterator(options));
    std::string chunk_value;
    for (entry->Seek(begin_key); entry->Valid(); entry->Next()) {
      const std::string_view key = entry->key().ToStringView();
      std::string_view value = entry->value().ToStringView();
      if (is_chunk_position(key, value)) {
        const rocksdb::Status status = load_chunk_value(*database_, key, chunk_value.assign(value));
        if (status.IsNotFound()) continue;
        check_status(status, "scan");
        value = chunk_value;
      }
      if (!visit(key, value)) break;
    }
    check_status(entry->status(), "scan");
  }

  void write_batch(const std::vector<DiskMutation>& mutations) override {
    rocksdb::WriteBatch batch;
    const auto lock = begin_access();
    check_status(write_status_, "write");
    check_status(build_write_batch(*database_, mutations, /*uses_files=*/!is_only_copy_, batch),
                 "write");
    check_status(sequence_.write_batch(*database_, batch), "write");
  }

  void sync_writes() override {
    const auto lock = begin_access();
    enable_fitting_compactions();
    if (write_status_.ok()) return check_status(sequence_.sync_writes(*database_), "sync");
    if (syncfs(open_file(path_, O_RDONLY).get()) != 0) throw_system_error("sync " + path_.string());
  }

  void discard_range(const std::string& begin_key, const std::string& end_key) override {
    {
      const auto lock = begin_access();
      const rocksdb::Slice begin(begin_key);
      const rocksdb::Slice end(end_key);
      check_status(write_status_, "compact");
      if (const RunKey key = parse_run_key(begin_key); key.tag != 0)
        remove_chunk_file(path_, key.run_id);
      check_status(rocksdb::DeleteFilesInRange(database_.get(), database_->DefaultColumnFamily(),
                                               &begin, &end, /*include_end=*/false),
                   "compact");
    }
    // A removed file may have held an earlier deletion of this range.
    write_batch({{DiskMutation::Kind::kDeleteRange, begin_key, end_key}});
  }

  void compact_range(const std::string& begin_key, const std::string& end_key) override {
    const auto lock = begin_access();
    const rocksdb::Slice begin(begin_key);
    const rocksdb::Slice end(end_key);
    flush_buffers();
    if (!can_compact_level_0(*database_)) {
      check_status(compact_level_0_incrementally(*database_), "compact");
    }
    enable_fitting_compactions();
    rocksdb::CompactRangeOptions options;
    options.exclusive_manual_compaction = false;
    options.allow_write_stall = true;  // Otherwise it waits for compactions that may never fit.
    options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
    check_status(database_->CompactRange(options, &begin, &end), "compact");
  }

  uint64_t measure_range(const std::string& begin_key, const std::string& end_key) override {
    const auto lock = begin_access();
    const rocksdb::Range range(begin_key, end_key);
    uint64_t size_bytes = 0;
    check_status(database_->GetApproximateSizes(&range, 1, &size_bytes), "measure");
    return size_bytes;
  }

  void flush_large_buffers() override {
    if (get_property(rocksdb::DB::Properties::kCurSizeAllMemTables) <
        std::min(kMinFlushedBytes, get_live_bytes() / kFilesPerReserve)) {
      return;
    }
    const auto lock = begin_access();
    flush_buffers();
  }

  uint64_t get_used_bytes() override {
    return sum_file_sizes([](std::string_view) { return true; });
  }

  uint64_t get_live_bytes() override {
    // In this order, a concurrent flush is not counted twice.
    const uint64_t file_bytes = get_live_file_bytes();
    return file_bytes + get_property(rocksdb::DB::Properties::kCurSizeAllMemTables);
  }

  void flush_excess_buffers(uint64_t max_live_bytes) override {
    if (get_live_bytes() <= max_live_bytes || get_live_file_bytes() > max_live_bytes) {
      return;
    }
    const auto lock = begin_access();
    flush_buffers();
  }

  FreeSpace get_free_space() override {
    const auto subtract_bytes = [](uint64_t total, uint64_t part) {
      return total - std::min(total, part);
    };
    const uint64_t reserve_bytes = get_reserve_bytes();
    const uint64_t file_bytes = reserve_bytes / kFilesPerReserve;
    // Without space for its next flush, the store can neither delete a run nor open for writing.
    const uint64_t flush_bytes =
        std::max(file_bytes, get_property(rocksdb::DB::Properties::kCurSizeAllMemTables));
    const uint64_t free_bytes =
        subtract_bytes(std::filesystem::space(path_).available, flush_bytes);
    const uint64_t available_bytes = subtract_bytes(free_bytes, reserve_bytes - file_bytes);
    return {available_bytes, free_bytes - available_bytes,
            subtract_bytes(free_bytes - available_bytes, (reserve_bytes - file_bytes) / 4 * 3)};
  }

  bool is_exhausted() override {
    const auto lock = begin_access();
    return insufficient_counts_ &&
           std::ranges::equal(read_free_counts(path_), *insufficient_counts_, std::less_equal());
  }

  void probe_disk() override {
    probe_file_system(std::filesystem::exists(path_) ? path_ : path_.parent_path());
  }

 private:
  // This and the next method need begin_access.
  void flush_buffers() {
    rocksdb::FlushOptions options;
    options.allow_write_stall = true;
    check_status(write_status_.ok() ? database_->Flush(options) : write_status_, "flush");
  }

  void enable_fitting_compactions() {
    if (!defers_compactions_ || !can_compact_level_0(*database_)) return;
    defers_compactions_ = !database_->EnableAutoCompaction({database_->DefaultColumnFamily()}).ok();
  }

  uint64_t get_property(const std::string& name) {
    const auto lock = begin_access();
    uint64_t value = 0;
    database_->GetIntProperty(name, &value);
    return value;
  }

  uint64_t sum_file_sizes(bool (*is_selected)(std::string_view file_name)) {
    std::vector<rocksdb::Env::FileAttributes> files;
    check_status(rocksdb::Env::Default()->GetChildrenFileAttributes(path_, &files), "measure");
    uint64_t byte_count = 0;
    for (const auto& file : files) byte_count += is_selected(file.name) ? file.size_bytes : 0;
    return byte_count;
  }

  uint64_t get_live_file_bytes() {
    return get_property(rocksdb::DB::Properties::kLiveSstFilesSize) +
           sum_file_sizes(is_chunk_file_name);
  }

  uint64_t get_reserve_bytes() const {
    return std::min<uint64_t>(kMaxReserveBytes, std::filesystem::space(path_).capacity / 8);
  }

  rocksdb::Options make_store_options() const {
    rocksdb::Options options = make_database_options(get_reserve_bytes());
    if (is_only_copy_) {
      options.wal_recovery_mode = rocksdb::WALRecoveryMode::kTolerateCorruptedTailRecords;
    }
    return options;
  }

  bool has_database_files() const {
    return std::filesystem::exists(path_) &&
           std::ranges::any_of(std::filesystem::directory_iterator(path_), [](const auto& file) {
             return file.path().filename() == "CURRENT" || file.path().extension() == ".sst";
           });
  }

  std::string get_damaged_path(size_t index) const {
    return fmt::format("{}.damaged.{}", path_.string(), index);
  }

  std::string get_salvaged_path() const { return path_.string() + ".salvaged"; }

  size_t count_damaged_stores() const {
    size_t count = 0;
    while (std::filesystem::exists(get_damaged_path(count))) ++count;
    return count;
  }

  rocksdb::Status open_read_only_database(const rocksdb::Options& options,
                                          std::unique_ptr<rocksdb::DB>& reader) const {
    rocksdb::DB* database = nullptr;
    rocksdb::Status status = rocksdb::DB::OpenForReadOnly(options, path_, &database);
    reader.reset(database);
    return status;
  }

  // Opens `reader`, and returns any action but kKeepFiles. Throws if the store is damaged.
  OpenAction inspect_store(std::unique_ptr<rocksdb::DB>& reader) {
    const rocksdb::Status status = open_read_only_database(make_store_options(), reader);
    // The default options tolerate a damaged write-ahead log, and no other damage.
    StoreCondition store{.has_damaged_log =
                             status.IsCorruption() && is_only_copy_ &&
                             open_read_only_database(make_database_options(), reader).ok()};
    if (!store.has_damaged_log) {
      check_status(status, "open");
      check_status(check_chunk_files(*reader), "open");
      store.may_lack_writes = sequence_.may_lack_unnumbered_writes();
    }
    if (!store.may_lack_writes) return choose_open_action(store);
    log_warning("the store may have lost writes", {{"old_files", get_salvaged_path()}});
    store.available_bytes = std::filesystem::space(path_).available;
    store.used_bytes = get_used_bytes();
    store.reserve_bytes = get_reserve_bytes();
    if (const OpenAction action = choose_open_action(store); action != OpenAction::kKeepFiles) {
      return action;
    }
    write_status_ = keep_discardable_files(*reader, get_salvaged_path());
    store.has_kept_files = write_status_.ok();
    store.available_bytes = std::filesystem::space(path_).available;
    if (!write_status_.ok()) store.uncompressed_bytes = measure_uncompressed_bytes(*reader);
    return choose_open_action(store);
  }

  void replace_database() {
    database_.reset();
    insufficient_counts_.reset();
    has_read_error_ = is_read_error_damage_ = false;
    if (std::filesystem::exists(path_)) {
      std::filesystem::rename(path_, get_damaged_path(count_damaged_stores()));
    }
    sequence_.reset_sequence();
    open_database(nullptr);
  }

  // `reader` is the existing database, if any. It serves reads if the disk has no space to open it
  // for writing.
  void open_database(std::unique_ptr<rocksdb::DB> reader) {
    check_status(sequence_.load_sequence(reader.get()), "open");
    std::filesystem::create_directories(path_);
    rocksdb::DB* database = nullptr;
    rocksdb::Options options = make_store_options();
    // A compaction that does not fit fills the disk, and then stops all others.
    options.disable_auto_compactions = reader && !can_compact_level_0(*reader);
    FreeCounts free_counts = read_free_counts(path_);
    write_status_ = rocksdb::DB::Open(options, path_, &database);
    defers_compactions_ = write_status_.ok() && options.disable_auto_compactions;
    if (write_status_.IsNoSpace() && reader) {
      std::ranges::transform(free_counts, read_free_counts(path_), free_counts.begin(),
                             std::ranges::min);
      insufficient_counts_ = free_counts;
      database_ = std::move(reader);
      return;
    }
    check_status(write_status_, "open");
    database_.reset(database);
  }

  std::shared_lock<std::shared_mutex> begin_access() {
    std::shared_lock lock(mutex_);
    if (!database_) {
      throw Error(ErrorCode::kUnavailable, fmt::format("store {} is not open", path_.string()));
    }
    return lock;
  }

  void check_status(const rocksdb::Status& status, const char* action) {
    if (status.ok()) return;
    if (is_read_error(status)) has_read_error_ = true;
    const bool is_damaged = status.IsCorruption() || status.IsPathNotFound() ||
                            (is_read_error_damage_ && is_read_error(status));
    std::string message =
        fmt::format("cannot {} store {}: {}", action, path_.string(), status.ToString());
    if (is_damaged && is_only_copy_) {
      message += fmt::format(
          "; the store is damaged and has no replica: restore it from a backup, rename it to {} to "
          "continue with its intact data, or move it away to "
          "start without the stored runs",
          get_damaged_path(count_damaged_stores()));
    }
    if (status.IsNoSpace()) message += "; the disk is full, so remove other files or add space";
    throw Error(is_damaged ? ErrorCode::kCorruptData : ErrorCode::kUnavailable, message);
  }

  const std::filesystem::path path_;
  const bool is_only_copy_;
  std::shared_mutex mutex_;  // Held exclusively while database_ is replaced.
  std::unique_ptr<rocksdb::DB> database_;
  WriteSequence sequence_;
  rocksdb::Status write_status_;                   // If not OK, why database_ is read-only.
  std::optional<FreeCounts> insufficient_counts_;  // Those with which opening has failed.
  std::atomic<bool> defers_compactions_ = false;
  std::atomic<bool> has_read_error_ = false;  // Since the store was last opened.
  bool is_read_error_damage_ = false;         // A read error preceded that opening.
};

}  // namespace

std::shared_ptr<Disk> make_rocksdb_disk(const std::string& directory, bool is_only_copy) {
  return std::make_shared<RocksDbDisk>(directory + "/store", is_only_copy);
}

}  // namespace heddle
