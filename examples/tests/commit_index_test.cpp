// In each term a leader appends entries, and two followers copy, verify, apply and acknowledge
// them. An entry is committed as soon as one follower has it.
#include <array>
#include <unordered_map>
#include <vector>

#include "replication/commit_index.h"
#include "replication/replicated_log.h"
#include "tests/test_support.h"

using namespace replication;

namespace {

constexpr size_t kLeader = 0;
constexpr size_t kFollowerCount = 2;
constexpr uint64_t kRowCount = 4096;

struct Follower {
  std::vector<Bytes> stored_payloads;
  std::unordered_map<uint64_t, uint64_t> rows;

  void apply_entry(const LogEntry& leader_entry) {
    LogEntry entry = leader_entry;
    assert(entry.compute_chained_checksum() == entry.chained_checksum);
    for (size_t offset = 0; offset < entry.payload.size(); offset += 16) {
      rows[load_word(entry.payload, offset) % kRowCount] = load_word(entry.payload, offset + 8);
    }
    stored_payloads.push_back(std::move(entry.payload));
    assert(stored_payloads.size() == entry.index);
  }
};

}  // namespace

int main(int argc, char** argv) {
  size_t term_count = 1;
  size_t entry_count = 2;
  size_t entry_kib = 1;
  parse_options(
      argc, argv,
      {{"--terms", &term_count}, {"--entries", &entry_count}, {"--entry-kib", &entry_kib}});

  ReplicatedLog log;
  CommitIndex commit_index(1 + kFollowerCount);
  std::array<Follower, kFollowerCount> followers;
  for (size_t term = 0; term < term_count; ++term) {
    std::vector<const LogEntry*> entries;
    for (size_t id = term; id < entry_count; id += term_count) {
      entries.push_back(&log.append_entry(generate_payload(id, entry_kib)));
    }
    const uint64_t last_index = log.get_tail()->index;
    commit_index.acknowledge_entries(kLeader, last_index);
    assert(commit_index.get_value() == last_index - entries.size());

    run_threads(kFollowerCount, [&](size_t follower) {
      for (const LogEntry* entry : entries) {
        followers[follower].apply_entry(*entry);
        commit_index.acknowledge_entries(1 + follower, entry->index);
        assert(commit_index.get_value() >= entry->index);
      }
    });
    assert(commit_index.get_value() == last_index);
  }
  assert(followers[0].rows == followers[1].rows);
}
