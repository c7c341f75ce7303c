#include <gtest/gtest.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <random>
#include <set>

#include "base/file.h"
#include "base/hash.h"
#include "base/task_scope.h"
#include "storage/ledger/object_store.h"
#include "support/chunk_fixtures.h"

namespace {

constexpr off_t kBadSectorOffset = 100'000;
std::atomic<ino_t> bad_sector_inode = 0;

}  // namespace

// Replaces libc's function for RocksDB.
extern "C" ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  struct stat attributes {};
  if (fstat(descriptor, &attributes) == 0 && attributes.st_ino == bad_sector_inode &&
      offset <= kBadSectorOffset && kBadSectorOffset < offset + static_cast<off_t>(size)) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, descriptor, buffer, size, offset);
}

namespace heddle {
namespace {

StoreWrite make_random_block_write(const std::string& run_id, uint32_t seed) {
  std::mt19937 random(seed);
  std::string content(200'000, '\0');
  for (char& byte : content) byte = static_cast<char>(random());
  StoreWrite write{run_id, v1::StorageObject()};
  write.object->set_kind(static_cast<uint32_t>(ObjectKind::kBlock));
  write.object->set_id(compute_content_hash(content));
  write.object->set_content(content);
  return write;
}

// The chunk has over 10,000 bytes.
StoreWrite make_random_chunk_write(const std::string& run_id, uint32_t seed) {
  StoreWrite write = make_random_block_write(run_id, seed);
  const Record record{
      .findings = {{Outcome::kCrash, "a.c:1", write.object->content().substr(0, 10'000)}}};
  write.object->set_kind(static_cast<uint32_t>(ObjectKind::kChunk));
  write.object->set_content(build_chunk({record}, {run_id}));
  write.object->set_id(compute_content_hash(write.object->content()));
  return write;
}

bool has_chunk(const ObjectStore& store, const StoreWrite& write) {
  v1::GetObjectsRequest request;
  request.set_run_id(write.run_id);
  request.add_ids(write.object->id());
  return store.read_objects(request).objects_size() == 1;
}

std::optional<ErrorCode> find_error_code(const std::function<void()>& operation) {
  const Result<> result = capture_result(operation);
  return result.is_ok() ? std::nullopt : std::optional(result.get_error().get_code());
}

std::set<std::filesystem::path> list_files(const TemporaryDirectory& directory,
                                           std::string_view extension) {
  std::set<std::filesystem::path> paths;
  for (const auto& file : std::filesystem::directory_iterator(directory.get_path() / "store")) {
    if (file.path().extension() == extension) paths.insert(file.path());
  }
  return paths;
}

TEST(RocksDbDiskTest, RewritesTheBlocksOnlyAfterEnoughOfThemAreFreed) {
  const TemporaryDirectory directory;
  ObjectStore store(make_rocksdb_disk(directory.get_path()));
  store.open_store(false);
  std::vector<StoreWrite> writes;
  for (uint32_t seed = 0; seed < 40; ++seed) {
    writes.push_back(make_random_block_write("run" + std::to_string(seed), seed));
  }
  store.commit_writes(writes);
  store.open_store(false);
  const auto delete_run = [&](const std::string& run_id) {
    store.commit_writes({{.run_id = run_id}});
    store.compact_deleted_runs();
    store.open_store(false);
    store.verify_totals();
  };
  const std::set<std::filesystem::path> paths = list_files(directory, ".sst");
  delete_run("run0");
  EXPECT_TRUE(std::ranges::includes(list_files(directory, ".sst"), paths));
  EXPECT_LT(store.get_usage().live_bytes, 7'900'000U);
  delete_run("run1");
  delete_run("run2");
  EXPECT_LT(store.get_usage().used_bytes, 7'600'000U);
  EXPECT_EQ(store.scrub_objects(store.scrub_objects("c")), "");
}

TEST(RocksDbDiskTest, KeepsObjectsAcrossReopeningAndReleasesDeletedSpace) {
  const TemporaryDirectory directory;
  ObjectStore store(make_rocksdb_disk(directory.get_path()));
  store.open_store(false);
  const StoreWrite kept_write = make_random_block_write("kept", 0);
  store.commit_writes({kept_write});
  for (uint32_t seed = 1; seed <= 10; ++seed) {
    store.commit_writes({make_random_block_write("deleted", seed)});
  }
  ASSERT_EQ(store.open_store(false).runs.at("deleted").object_count(), 10U);
  EXPECT_EQ(store.list_objects("deleted", 4, 11).entries_size(), 7);
  EXPECT_EQ(store.scrub_objects(""), "");
  EXPECT_GT(store.get_usage().used_bytes, 2'000'000U);

  store.commit_writes({{.run_id = "deleted"}});
  store.compact_deleted_runs();
  store.open_store(false);  // Obsolete files are removed in the background; reopening awaits that.
  EXPECT_LT(store.get_usage().used_bytes, 500'000U);
  v1::GetObjectsRequest request;
  request.add_ids(kept_write.object->id());
  EXPECT_EQ(store.read_objects(request).objects_size(), 1);
}

TEST(RocksDbDiskTest, UncompressedWriteBuffersExceedNoLimit) {
  constexpr uint64_t kLimitBytes = 500'000;
  const TemporaryDirectory directory;
  const std::shared_ptr<Disk> disk = make_rocksdb_disk(directory.get_path());
  disk->open_store();
  disk->write_batch({{.key = "a", .value = std::string(2 * kLimitBytes, 'x')}});
  disk->flush_excess_buffers(100 * kLimitBytes);
  EXPECT_GT(disk->get_live_bytes(), kLimitBytes);
  disk->flush_excess_buffers(kLimitBytes);
  EXPECT_LT(disk->get_live_bytes(), kLimitBytes);
}

TEST(RocksDbDiskTest, TwoRunsAddTheSameNewBlockInOneCommit) {
  const TemporaryDirectory directory;
  ObjectStore store(make_rocksdb_disk(directory.get_path()));
  store.open_store(false);
  const std::vector<StoreWrite> writes = {make_random_block_write("first", 0),
                                          make_random_block_write("second", 0),
                                          {.run_id = "first"}};
  EXPECT_EQ(store.commit_writes(writes).statuses, std::vector(3, WriteStatus::kStored));
  v1::GetObjectsRequest request;
  request.add_ids(writes[0].object->id());
  EXPECT_EQ(store.read_objects(request).objects_size(), 1);
}

TEST(RocksDbDiskTest, OnlyCopyKeepsTheWritesAfterADamagedLogRecord) {
  const TemporaryDirectory directory;
  ObjectStore store(make_rocksdb_disk(directory.get_path(), /*is_only_copy=*/true));
  store.open_store(false);
  store.commit_writes({make_random_block_write("damaged", 0)});
  store.commit_writes({make_random_block_write("later", 1)});
  for (const auto& file : std::filesystem::directory_iterator(directory.get_path() / "store")) {
    if (file.path().extension() != ".log") continue;
    std::string bytes = read_file(file.path());
    bytes.at(100'000) ^= 1;
    write_file_atomically(file.path(), bytes);
  }
  const RunStates runs = store.open_store(false).runs;
  EXPECT_FALSE(runs.contains("damaged"));
  EXPECT_TRUE(runs.contains("later"));
}

TEST(RocksDbDiskTest, ReadErrorThatSurvivesReopeningIsDamage) {
  const TemporaryDirectory directory;
  ObjectStore store(make_rocksdb_disk(directory.get_path()));
  store.open_store(false);
  store.commit_writes({make_random_block_write("unreadable", 0)});
  store.open_store(false);
  for (const auto& file : std::filesystem::directory_iterator(directory.get_path() / "store")) {
    struct stat attributes {};
    if (file.path().extension() == ".sst" && stat(file.path().c_str(), &attributes) == 0) {
      bad_sector_inode = attributes.st_ino;
    }
  }
  store.commit_writes({make_random_block_write("intact", 1)});
  for (const ErrorCode expected_code : {ErrorCode::kUnavailable, ErrorCode::kCorruptData}) {
    try {
      store.open_store(false);
      store.scrub_objects("");
      ADD_FAILURE() << "the read error was not detected";
    } catch (const Error& error) {
      EXPECT_EQ(error.get_code(), expected_code) << error.what();
    }
  }
  const RunStates runs = store.open_store(true).runs;
  EXPECT_TRUE(runs.contains("intact"));
  EXPECT_FALSE(runs.contains("unreadable"));
  EXPECT_EQ(store.scrub_objects(""), "");
  bad_sector_inode = 0;
}

TEST(RocksDbDiskTest, ScanReportsDamageInTheFirstBlockOfALaterFile) {
  const TemporaryDirectory directory;
  const std::shared_ptr<Disk> disk = make_rocksdb_disk(directory.get_path());
  disk->open_store();
  const std::string value = make_random_block_write("run", 0).object->content();
  for (int key = 100; key < 300; ++key) {  // 40 MB fill two files of one level.
    disk->write_batch({{.key = std::to_string(key), .value = value}});
  }
  disk->compact_range("0", "9");
  disk->open_store();
  std::filesystem::path last_path;
  for (const auto& file : std::filesystem::directory_iterator(directory.get_path() / "store")) {
    if (file.path().extension() == ".sst") last_path = std::max(last_path, file.path());
  }
  std::string bytes = read_file(last_path);
  bytes.at(100) ^= 1;
  write_file_atomically(last_path, bytes);
  disk->open_store();
  size_t key_count = 0;
  try {
    disk->scan_range("0", "9", [&](std::string_view, std::string_view) {
      ++key_count;
      return true;
    });
    ADD_FAILURE() << "the scan succeeded with " << key_count << " of 200 keys";
  } catch (const Error& error) {
    EXPECT_EQ(error.get_code(), ErrorCode::kCorruptData) << error.what();
    EXPECT_GT(key_count, 0U);
  }
}

// The only copy has its chunks in table files, and a replica in chunk files.
TEST(RocksDbDiskTest, SalvageLosesOnlyTheDamagedChunks) {
  constexpr size_t kChunkCount = 9;
  for (const bool is_only_copy : {true, false}) {
    const TemporaryDirectory directory;
    ObjectStore store(make_rocksdb_disk(directory.get_path(), is_only_copy));
    store.open_store(false);
    std::vector<StoreWrite> writes;
    for (uint32_t index = 0; index < kChunkCount; ++index) {
      writes.push_back(make_random_chunk_write("run" + std::to_string(index / 3), index));
    }
    store.commit_writes(writes);
    store.open_store(false);
    const std::set<size_t> damaged_indexes{0, 4};
    for (const std::filesystem::path& path :
         list_files(directory, is_only_copy ? ".sst" : ".chunks")) {
      std::string bytes = read_file(path);
      for (const size_t index : damaged_indexes) {
        const size_t offset = bytes.find(writes[index].object->content().substr(5'000, 16));
        if (offset != std::string::npos) bytes[offset] ^= 1;
      }
      write_file_atomically(path, bytes);
    }
    const auto scrub_store = [&] {
      store.open_store(false);
      store.scrub_objects("");
    };
    EXPECT_EQ(find_error_code(scrub_store), ErrorCode::kCorruptData);
    store.open_store(true);
    for (size_t index = 0; index < kChunkCount; ++index) {
      EXPECT_NE(has_chunk(store, writes[index]), damaged_indexes.contains(index)) << index;
    }
  }
}

TEST(ChunkFileTest, ChunksAreWrittenOnceAndFreedWithTheirRun) {
  const TemporaryDirectory directory;
  const std::shared_ptr<Disk> disk = make_rocksdb_disk(directory.get_path());
  ObjectStore store(disk);
  store.open_store(false);
  const StoreWrite kept_write = make_random_chunk_write("kept", 0);
  for (uint32_t seed = 1; seed <= 50; ++seed)
    store.commit_writes({make_random_chunk_write("deleted", seed), kept_write});
  EXPECT_GT(store.get_usage().live_bytes, 500'000U);
  EXPECT_LT(std::filesystem::file_size(*list_files(directory, ".log").rbegin()), 50'000U);
  EXPECT_EQ(disk->read_value("v"), "3");

  store.commit_writes({{.run_id = "deleted"}});
  store.compact_deleted_runs();
  EXPECT_EQ(list_files(directory, ".chunks").size(), 1U);
  EXPECT_EQ(store.scrub_objects(""), "");
  store.open_store(false);
  EXPECT_TRUE(has_chunk(store, kept_write));
}

TEST(ChunkFileTest, UnrecordedBytesAreOverwrittenAndMissingOnesAreDamage) {
  for (const bool removes_file : {false, true}) {
    const TemporaryDirectory directory;
    ObjectStore store(make_rocksdb_disk(directory.get_path()));
    store.open_store(false);
    const std::vector writes{make_random_chunk_write("run", 0), make_random_chunk_write("run", 1)};
    store.commit_writes({writes[0]});
    const std::filesystem::path path = *list_files(directory, ".chunks").begin();
    write_file_atomically(path, read_file(path) + "the start of an interrupted write");
    store.open_store(false);
    store.commit_writes({writes[1]});
    EXPECT_TRUE(has_chunk(store, writes[0]) && has_chunk(store, writes[1]));

    std::filesystem::resize_file(path, std::filesystem::file_size(path) - 1);
    if (removes_file) std::filesystem::remove(path);
    EXPECT_EQ(find_error_code([&] { store.open_store(false); }), ErrorCode::kCorruptData);
    store.open_store(true);
    EXPECT_EQ(has_chunk(store, writes[0]), !removes_file);
    EXPECT_FALSE(has_chunk(store, writes[1]));
  }
}

TEST(RocksDbDiskTest, ScrubChecksTheTotalsThatAStartSkips) {
  const TemporaryDirectory directory;
  const std::shared_ptr<Disk> disk = make_rocksdb_disk(directory.get_path());
  ObjectStore store(disk);
  store.open_store(false);
  const StoreWrite old_write = make_random_chunk_write("old", 0);
  store.commit_writes({old_write, make_random_chunk_write("new", 1)});
  disk->write_batch({{DiskMutation::Kind::kDelete, "dold/e" + old_write.object->id()}});
  EXPECT_EQ(find_error_code([&] { store.verify_totals(1); }), std::nullopt);
  EXPECT_EQ(find_error_code([&] { store.verify_totals(2); }), ErrorCode::kCorruptData);
  EXPECT_EQ(find_error_code([&] { store.scrub_objects(""); }), ErrorCode::kCorruptData);
}

TEST(RocksDbDiskTest, DetectsDamagedFilesAndSalvagesTheOthers) {
  for (const std::string name : {"CURRENT", "MANIFEST", ".sst"}) {
    for (const bool removes_file : {false, true}) {
      SCOPED_TRACE(name + (removes_file ? " removed" : " overwritten"));
      const TemporaryDirectory directory;
      ObjectStore store(make_rocksdb_disk(directory.get_path()));
      store.open_store(false);
      store.commit_writes({make_random_block_write("run", 0)});
      store.open_store(false);
      for (const auto& file : std::filesystem::directory_iterator(directory.get_path() / "store")) {
        if (file.path().filename().string().find(name) == std::string::npos) continue;
        write_file_atomically(file.path(), std::string(file.file_size(), 'x'));
        if (removes_file) std::filesystem::remove(file.path());
      }
      try {
        store.open_store(false);
        store.scrub_objects("");
        ADD_FAILURE() << "the damage was not detected";
      } catch (const Error& error) {
        EXPECT_EQ(error.get_code(), ErrorCode::kCorruptData) << error.what();
      }
      EXPECT_EQ(store.open_store(true).runs.contains("run"), name != ".sst");
    }
  }
}

}  // namespace
}  // namespace heddle
