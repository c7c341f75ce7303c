// Transactions move stock between warehouses under two-phase locking. One whose wait would close a
// cycle is aborted, rolls back, and starts again once the contended lock has been released. At the
// end, each warehouse must have the quantities of a serial execution.
#include <map>

#include "support.h"

using Inventory = std::map<std::string, int64_t>;

class LockManager {
 public:
  // Returns false, without the lock, if waiting for `resource` would be a deadlock.
  bool acquire_lock(size_t transaction, const std::string& resource) {
    std::unique_lock lock(mutex_);
    while (owners_.contains(resource)) {
      if (has_wait_path(resource, transaction)) return false;
      awaited_resources_[transaction] = resource;
      has_released_.wait(lock);
      awaited_resources_.erase(transaction);
    }
    owners_[resource] = transaction;
    return true;
  }

  void release_locks(size_t transaction) {
    const std::lock_guard lock(mutex_);
    std::erase_if(owners_, [&](const auto& entry) { return entry.second == transaction; });
    has_released_.notify_all();
  }

  void wait_until_unlocked(const std::string& resource) {
    std::unique_lock lock(mutex_);
    has_released_.wait(lock, [&] { return !owners_.contains(resource); });
  }

 private:
  bool has_wait_path(std::string resource, size_t transaction) const {
    while (owners_.contains(resource)) {
      const size_t owner = owners_.at(resource);
      if (owner == transaction) return true;
      if (!awaited_resources_.contains(owner)) break;
      resource = awaited_resources_.at(owner);
    }
    return false;
  }

  std::mutex mutex_;
  std::condition_variable has_released_;
  std::map<std::string, size_t> owners_;
  std::map<size_t, std::string> awaited_resources_;
};

struct Transfer {
  std::string source;
  std::string destination;
  Inventory quantities;
};

static void add_quantities(Inventory& inventory, const Inventory& quantities, int sign) {
  for (const auto& [article, quantity] : quantities) inventory[article] += sign * quantity;
}

struct Database {
  LockManager locks;
  std::map<std::string, Inventory> warehouses;

  void execute_transfer(size_t transaction, const Transfer& transfer) {
    while (true) {
      const bool has_source = locks.acquire_lock(transaction, transfer.source);
      assert(has_source);
      add_quantities(warehouses.at(transfer.source), transfer.quantities, -1);
      if (locks.acquire_lock(transaction, transfer.destination)) break;
      add_quantities(warehouses.at(transfer.source), transfer.quantities, 1);
      locks.release_locks(transaction);
      locks.wait_until_unlocked(transfer.destination);
    }
    add_quantities(warehouses.at(transfer.destination), transfer.quantities, 1);
    locks.release_locks(transaction);
  }
};

static Transfer generate_transfer(size_t seed, size_t warehouse_count, size_t line_count) {
  std::mt19937_64 random(seed);
  const size_t source = random() % warehouse_count;
  const size_t destination = (source + 1 + random() % (warehouse_count - 1)) % warehouse_count;
  Transfer transfer{format_name("warehouse", source), format_name("warehouse", destination), {}};
  for (size_t line = 0; line < line_count; ++line) {
    const std::string article = format_name("catalog/article", random() % (4 * line_count));
    transfer.quantities[article] += static_cast<int64_t>(1 + random() % 20);
  }
  return transfer;
}

int main(int argc, char** argv) {
  const auto arguments = parse_arguments<4>(argc, argv, "CLIENTS WAREHOUSES TRANSFERS LINES");
  const size_t client_count = arguments[0];
  const size_t warehouse_count = arguments[1];
  const size_t line_count = arguments[3];
  assert(warehouse_count > 1);

  Database database;
  for (size_t index = 0; index < warehouse_count; ++index) {
    database.warehouses[format_name("warehouse", index)] = {};
  }
  std::map<std::string, Inventory> expected_warehouses = database.warehouses;

  std::vector<Transfer> transfers(arguments[2]);
  run_threads(client_count, [&](size_t client) {
    for (size_t index = client; index < transfers.size(); index += client_count) {
      transfers[index] = generate_transfer(index, warehouse_count, line_count);
      database.execute_transfer(index, transfers[index]);
    }
  });

  for (const Transfer& transfer : transfers) {
    add_quantities(expected_warehouses[transfer.source], transfer.quantities, -1);
    add_quantities(expected_warehouses[transfer.destination], transfer.quantities, 1);
  }
  assert(database.warehouses == expected_warehouses);
}
