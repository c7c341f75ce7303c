// Optimistic transactions move quota between the accounts of a multi-version store, and retry after
// a write conflict. Every snapshot must have the same total, and no update may be lost.
#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>
#include <random>
#include <shared_mutex>
#include <string>
#include <unordered_map>
#include <vector>

#include "storage/rows.h"

using namespace storage;
using Balances = std::map<std::string, int64_t>;

class VersionedStore {
 public:
  explicit VersionedStore(const Balances& balances) {
    for (const auto& [key, balance] : balances) versions_[key].push_back({0, balance});
  }

  uint64_t get_snapshot() const { return last_timestamp_.load(std::memory_order_acquire); }

  // Returns the balances at `snapshot` of the keys in `accounts`.
  Balances read_balances(uint64_t snapshot, Balances accounts) const {
    const std::shared_lock lock(mutex_);
    for (auto& [key, balance] : accounts) {
      const std::vector<Version>& versions = versions_.at(key);
      balance = std::find_if(versions.rbegin(), versions.rend(), [&](const Version& version) {
                  return version.timestamp <= snapshot;
                })->balance;
    }
    return accounts;
  }

  // Returns false if a key in `updates` has a version later than `snapshot`.
  bool try_commit(uint64_t snapshot, const Balances& updates) {
    const std::unique_lock lock(mutex_);
    for (const auto& [key, balance] : updates) {
      if (versions_.at(key).back().timestamp > snapshot) return false;
    }
    const uint64_t timestamp = last_timestamp_.load(std::memory_order_relaxed) + 1;
    for (const auto& [key, balance] : updates) versions_.at(key).push_back({timestamp, balance});
    last_timestamp_.store(timestamp, std::memory_order_release);
    return true;
  }

 private:
  struct Version {
    uint64_t timestamp;
    int64_t balance;
  };

  mutable std::shared_mutex mutex_;
  std::unordered_map<std::string, std::vector<Version>> versions_;
  std::atomic<uint64_t> last_timestamp_ = 0;
};

static int64_t sum_balances(const Balances& balances) {
  int64_t total = 0;
  for (const auto& [key, balance] : balances) total += balance;
  return total;
}

static void commit_deltas(VersionedStore& store, const Balances& deltas) {
  while (true) {
    const uint64_t snapshot = store.get_snapshot();
    Balances updates = store.read_balances(snapshot, deltas);
    for (const auto& [key, delta] : deltas) updates[key] += delta;
    if (store.try_commit(snapshot, updates)) return;
  }
}

int main(int argc, char** argv) {
  size_t writer_count = 2;
  size_t auditor_count = 1;
  size_t transaction_count = 2;
  size_t transfer_count = 4;
  size_t account_count = 10;
  parse_options(argc, argv,
                {{"--writers", &writer_count},
                 {"--auditors", &auditor_count},
                 {"--transactions", &transaction_count},
                 {"--transfers", &transfer_count},
                 {"--accounts", &account_count}});

  Balances initial_balances;
  for (size_t id = 0; id < account_count; ++id) initial_balances[format_key(id)] = 1000;
  const int64_t expected_total = sum_balances(initial_balances);
  VersionedStore store(initial_balances);

  std::vector<Balances> deltas_by_transaction(transaction_count);
  run_threads(writer_count + auditor_count, [&](size_t thread) {
    if (thread >= writer_count) {
      const Balances balances = store.read_balances(store.get_snapshot(), initial_balances);
      assert(sum_balances(balances) == expected_total);
      return;
    }
    std::mt19937 random(thread);
    for (size_t id = thread; id < transaction_count; id += writer_count) {
      Balances& deltas = deltas_by_transaction[id];
      for (size_t transfer = 0; transfer < transfer_count; ++transfer) {
        const int64_t amount = 1 + random() % 100;
        deltas[format_key(random() % account_count)] -= amount;
        deltas[format_key(random() % account_count)] += amount;
      }
      commit_deltas(store, deltas);
    }
  });

  Balances expected_balances = initial_balances;
  for (const Balances& deltas : deltas_by_transaction) {
    for (const auto& [key, delta] : deltas) expected_balances[key] += delta;
  }
  assert(store.get_snapshot() == transaction_count);
  assert(store.read_balances(transaction_count, initial_balances) == expected_balances);
}
