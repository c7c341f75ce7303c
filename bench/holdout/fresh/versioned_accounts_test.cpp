// Clerks transfer money between accounts of a multi-version table, where the first committer wins.
// Auditors scan snapshots without a lock, and must always see the same total. At the end, the
// balances must be those of the committed transfers.
#include <algorithm>
#include <atomic>
#include <map>
#include <memory>
#include <numeric>

#include "support.h"

constexpr int64_t kInitialBalance = 10'000;

struct Version {
  uint64_t timestamp;
  int64_t balance;
  std::string memo;
  const Version* older;
};

class Table {
 public:
  explicit Table(size_t account_count) : heads_(account_count) {
    for (std::atomic<const Version*>& head : heads_) {
      head.store(&versions_.emplace_back(Version{0, kInitialBalance, "", nullptr}),
                 std::memory_order_relaxed);
    }
  }

  uint64_t begin_snapshot() const { return committed_timestamp_.load(std::memory_order_acquire); }

  const Version& read_version(size_t account, uint64_t snapshot) const {
    const Version* version = heads_[account].load(std::memory_order_acquire);
    while (version->timestamp > snapshot) version = version->older;
    return *version;
  }

  // Returns false if another transaction has written one of the accounts since `snapshot`.
  bool commit_balances(uint64_t snapshot, const std::map<size_t, int64_t>& balances,
                       const std::string& memo) {
    const std::lock_guard lock(commit_mutex_);
    std::vector<const Version*> older_versions;
    for (const auto& [account, balance] : balances) {
      older_versions.push_back(heads_[account].load(std::memory_order_relaxed));
      if (older_versions.back()->timestamp > snapshot) return false;
    }
    const uint64_t timestamp = committed_timestamp_.load(std::memory_order_relaxed) + 1;
    auto older = older_versions.begin();
    for (const auto& [account, balance] : balances) {
      heads_[account].store(&versions_.emplace_back(Version{timestamp, balance, memo, *older++}),
                            std::memory_order_release);
    }
    committed_timestamp_.store(timestamp, std::memory_order_release);
    return true;
  }

 private:
  std::vector<std::atomic<const Version*>> heads_;
  std::atomic<uint64_t> committed_timestamp_ = 0;
  std::mutex commit_mutex_;
  std::deque<Version> versions_;
};

// A memo is an invoice, followed by its checksum.
std::string create_memo(uint64_t seed, size_t field_count) {
  const std::string invoice = generate_document(seed, field_count);
  return invoice + '#' + std::to_string(hash_text(invoice));
}

bool is_valid_memo(std::string_view memo) {
  const size_t index = memo.rfind('#');
  return memo.empty() || memo.substr(index + 1) == std::to_string(hash_text(memo.substr(0, index)));
}

int main(int argc, char** argv) {
  const auto arguments =
      parse_arguments<5>(argc, argv, "CLERKS AUDITORS ACCOUNTS TRANSFERS MEMO_FIELDS");
  const size_t account_count = arguments[2] + 1;
  const size_t transfer_count = arguments[3];
  Table table(account_count);
  std::vector<std::vector<int64_t>> changes(arguments[0], std::vector<int64_t>(account_count));

  std::vector<std::jthread> clerks = start_threads(arguments[0], [&](size_t clerk) {
    std::mt19937 random(clerk);
    for (size_t index = 0; index < transfer_count; ++index) {
      const size_t source = random() % account_count;
      const size_t target = (source + 1 + random() % (account_count - 1)) % account_count;
      const auto amount = static_cast<int64_t>(random() % 500);
      const std::string memo = create_memo(random(), arguments[4]);
      for (uint64_t snapshot = table.begin_snapshot();; snapshot = table.begin_snapshot()) {
        const std::map<size_t, int64_t> balances{
            {source, table.read_version(source, snapshot).balance - amount},
            {target, table.read_version(target, snapshot).balance + amount}};
        if (table.commit_balances(snapshot, balances, memo)) break;
      }
      changes[clerk][source] -= amount;
      changes[clerk][target] += amount;
    }
  });
  start_threads(arguments[1], [&](size_t /*auditor*/) {
    for (size_t index = 0; index < transfer_count / 4; ++index) {
      const uint64_t snapshot = table.begin_snapshot();
      int64_t total = 0;
      for (size_t account = 0; account < account_count; ++account) {
        const Version& version = table.read_version(account, snapshot);
        assert(is_valid_memo(version.memo));
        total += version.balance;
      }
      assert(total == kInitialBalance * static_cast<int64_t>(account_count));
    }
  });
  clerks.clear();

  const uint64_t snapshot = table.begin_snapshot();
  assert(snapshot == changes.size() * transfer_count);
  for (size_t account = 0; account < account_count; ++account) {
    int64_t expected = kInitialBalance;
    for (const std::vector<int64_t>& clerk_changes : changes) expected += clerk_changes[account];
    assert(table.read_version(account, snapshot).balance == expected);
  }
}
