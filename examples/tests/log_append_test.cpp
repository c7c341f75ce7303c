// Concurrent writers append to one log. No entry may be lost, and the checksum chain must hold in
// whichever order the entries were linked.
#include <vector>

#include "replication/replicated_log.h"
#include "tests/test_support.h"

using namespace replication;

int main(int argc, char** argv) {
  size_t thread_count = 4;
  size_t entry_count = 8;
  size_t entry_kib = 1;
  parse_options(
      argc, argv,
      {{"--threads", &thread_count}, {"--entries", &entry_count}, {"--entry-kib", &entry_kib}});

  ReplicatedLog log;
  std::vector<const LogEntry*> appended_entries(entry_count);
  run_threads(thread_count, [&](size_t writer) {
    for (size_t id = writer; id < entry_count; id += thread_count) {
      const LogEntry& entry = log.append_entry(generate_payload(id, entry_kib));
      appended_entries[id] = &entry;
      if (const LogEntry* previous = entry.previous) {
        assert(previous->compute_chained_checksum() == previous->chained_checksum);
      }
      assert(log.get_tail()->index >= entry.index);
    }
  });

  const LogEntry* tail = log.get_tail();
  assert(tail->index == entry_count);
  assert(tail->compute_chained_checksum() == tail->chained_checksum);
  std::vector<const LogEntry*> entries_by_index(entry_count + 1);
  for (const LogEntry* entry = tail; entry != nullptr; entry = entry->previous) {
    entries_by_index[entry->index] = entry;
  }
  for (const LogEntry* entry : appended_entries) assert(entries_by_index[entry->index] == entry);
}
