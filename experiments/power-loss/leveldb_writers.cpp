// Two threads put a key each into LevelDB, and print it once Put has returned. The recovery run
// opens the database and looks for the printed keys. The argument is "sync", "nosync" or "recover".
#include <leveldb/db.h>

#include <cassert>
#include <cstdio>
#include <memory>
#include <string>
#include <thread>

int main(int /*argument_count*/, char** arguments) {
  const std::string mode = arguments[1];
  leveldb::Options options;
  options.create_if_missing = true;
  options.paranoid_checks = true;
  leveldb::DB* pointer = nullptr;
  const leveldb::Status status = leveldb::DB::Open(options, "database", &pointer);
  if (!status.ok()) std::fprintf(stderr, "%s\n", status.ToString().c_str());
  assert(status.ok());
  const std::unique_ptr<leveldb::DB> database(pointer);
  if (mode == "recover") {
    std::string value;
    for (int key = 0; (key = std::getchar()) != EOF;) {
      assert(database->Get({}, std::string(1, static_cast<char>(key)), &value).ok());
      assert(value == "value");
    }
    return 0;
  }
  const auto put_key = [&](const char* key) {
    leveldb::WriteOptions write_options;
    write_options.sync = mode == "sync";
    if (database->Put(write_options, key, "value").ok()) std::printf("%s", key);
  };
  std::thread writer(put_key, "a");
  put_key("b");
  writer.join();
}
