// RepairDB cannot open a whole store: it puts all table files on level 0, and Debian's build then
// refuses those whose sequence numbers overlap, as they do after ordinary compactions.
#include "storage/ledger/table_salvage.h"

#include <rocksdb/db.h>
#include <rocksdb/sst_file_reader.h>

#include <set>

#include "base/error.h"
#include "base/log.h"

namespace heddle {
namespace {

struct TableFile {
  std::filesystem::path path;
  // Bounds of its keys. These defaults remain if the first or last block is damaged.
  std::string first_key;
  std::string last_key = "\xff";
};

void ignore_damage(const std::function<void()>& operation) try {
  operation();
} catch (const Error& error) {
  if (error.get_code() != ErrorCode::kCorruptData) throw;
  log_warning("salvage skips damaged data", {{"error", error.what()}});
}

void read_table(const TableSalvage& context, const std::filesystem::path& path,
                const std::function<void(rocksdb::Iterator&)>& read) {
  rocksdb::SstFileReader reader(context.options);
  context.check_status(reader.Open(path));
  const rocksdb::ReadOptions options;  // The iterator keeps a reference.
  const std::unique_ptr<rocksdb::Iterator> entry(reader.NewIterator(options));
  read(*entry);
  context.check_status(entry->status());
}

class TableReader final : public DiskReader {
 public:
  TableReader(const TableSalvage& context, const std::vector<TableFile>& tables,
              const TableFile& scanned_table)
      : context_(context), tables_(tables), scanned_table_(scanned_table) {}

  std::optional<std::string> read_value(const std::string& key) override {
    std::optional<std::string> value;
    for (const TableFile& table : tables_) {
      if (value || key < table.first_key || key > table.last_key) continue;
      ignore_damage([&] {
        read_table(context_, table.path, [&](rocksdb::Iterator& entry) {
          entry.Seek(key);
          if (entry.Valid() && entry.key() == key) value = entry.value().ToString();
        });
      });
    }
    return value;
  }

  void scan_range(const std::string& begin_key, const std::string& end_key,
                  const ScanVisitor& visit) override {
    read_table(context_, scanned_table_.path, [&](rocksdb::Iterator& entry) {
      entry.Seek(begin_key);
      while (entry.Valid() && entry.key().compare(end_key) < 0 &&
             visit(entry.key().ToStringView(), entry.value().ToStringView())) {
        entry.Next();
      }
    });
  }

 private:
  const TableSalvage& context_;
  const std::vector<TableFile>& tables_;
  const TableFile& scanned_table_;
};

// Returns the directory of a new database that has the intact records of the log.
std::filesystem::path convert_log(const TableSalvage& context, const std::filesystem::path& path) {
  std::filesystem::path directory = context.work_path / path.stem();
  std::filesystem::create_directories(directory);
  // RepairDB ignores a failure to write the table file.
  constexpr uint64_t kMetadataBytes = uint64_t{1} << 20;
  if (std::filesystem::space(directory).available <
      3 * std::filesystem::file_size(path) + kMetadataBytes) {
    context.check_status(rocksdb::Status::NoSpace());
  }
  std::filesystem::create_symlink(std::filesystem::absolute(path), directory / path.filename());
  context.check_status(rocksdb::RepairDB(directory, context.options));
  return directory;
}

void add_tables(const TableSalvage& context, const std::filesystem::path& directory,
                std::vector<TableFile>& tables) {
  const std::set<std::filesystem::path, std::greater<>> paths(
      std::filesystem::directory_iterator(directory), std::filesystem::directory_iterator{});
  for (const std::filesystem::path& path : paths) {
    ignore_damage([&] {
      if (path.extension() == ".log") add_tables(context, convert_log(context, path), tables);
      if (path.extension() != ".sst") return;
      read_table(context, path, [&](rocksdb::Iterator& entry) {
        TableFile& table = tables.emplace_back(TableFile{path});
        if (entry.SeekToFirst(); entry.Valid()) table.first_key = entry.key().ToString();
        if (entry.SeekToLast(); entry.Valid()) table.last_key = entry.key().ToString();
      });
    });
  }
}

}  // namespace

void salvage_tables(const TableSalvage& context, const std::function<void(DiskReader&)>& salvage) {
  std::filesystem::remove_all(context.work_path);
  std::vector<TableFile> tables;
  add_tables(context, context.store_path, tables);
  for (const TableFile& table : tables) {
    TableReader reader(context, tables, table);
    salvage(reader);
  }
  std::filesystem::remove_all(context.work_path);
}

}  // namespace heddle
