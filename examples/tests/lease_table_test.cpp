// Writers lease a shard, apply a transaction and journal it. Finally the journals are replayed on a
// reference model, which must equal the shards, and the fencing tokens must have no gap.
#include <array>
#include <map>
#include <vector>

#include "replication/lease_table.h"
#include "tests/test_support.h"

using namespace replication;

namespace {

constexpr size_t kShardCount = 4;
constexpr size_t kRowsPerShard = 1024;

struct Transaction {
  uint64_t fencing_token = 0;
  std::vector<uint64_t> updates;
};

struct Shard {
  std::vector<uint64_t> rows = std::vector<uint64_t>(kRowsPerShard);
  std::vector<Transaction> journal;
};

// Updates of one row do not commute.
template <typename Rows>
void apply_transaction(const Transaction& transaction, Rows& rows) {
  for (const uint64_t update : transaction.updates) {
    uint64_t& row = rows[update % kRowsPerShard];
    row = row * 31 + update;
  }
}

Lease acquire_any_lease(LeaseTable& leases, size_t preferred_shard) {
  for (size_t shard = preferred_shard;; shard = (shard + 1) % kShardCount) {
    if (const std::optional<Lease> lease = leases.try_acquire_lease(shard)) return *lease;
  }
}

void verify_shard(const Shard& shard) {
  std::map<uint64_t, uint64_t> expected_rows;
  for (size_t index = 0; index < shard.journal.size(); ++index) {
    assert(shard.journal[index].fencing_token == index + 1);
    apply_transaction(shard.journal[index], expected_rows);
  }
  for (const auto& [row, expected_value] : expected_rows) assert(shard.rows[row] == expected_value);
}

}  // namespace

int main(int argc, char** argv) {
  size_t thread_count = 3;
  size_t transaction_count = 6;
  size_t updates_per_transaction = 4;
  parse_options(argc, argv,
                {{"--threads", &thread_count},
                 {"--transactions", &transaction_count},
                 {"--transaction-updates", &updates_per_transaction}});

  LeaseTable leases(kShardCount);
  std::array<Shard, kShardCount> shards;
  run_threads(thread_count, [&](size_t writer) {
    for (size_t id = writer; id < transaction_count; id += thread_count) {
      Transaction transaction{0, generate_keys(id, updates_per_transaction)};
      const Lease lease = acquire_any_lease(leases, hash_integer(id) % kShardCount);
      transaction.fencing_token = lease.fencing_token;
      apply_transaction(transaction, shards[lease.shard].rows);
      shards[lease.shard].journal.push_back(std::move(transaction));
      leases.release_lease(lease);
    }
  });

  size_t journaled_count = 0;
  for (const Shard& shard : shards) {
    verify_shard(shard);
    journaled_count += shard.journal.size();
  }
  assert(journaled_count == transaction_count);
}
