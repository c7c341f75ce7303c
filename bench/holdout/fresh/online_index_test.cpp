// A secondary index is built while clients update and delete rows. The builder scans the table in
// pages, and then applies a side log of the changes behind its cursor. Once the index is public,
// the clients maintain it themselves. It must then have exactly one entry for each row.
#include <map>
#include <set>

#include "support.h"

struct Customer {
  std::string city;
  std::string notes;
};

// A change without a customer deletes the row.
using Changes = std::map<std::string, std::optional<Customer>>;
// The city and the primary key.
using IndexEntry = std::pair<std::string, std::string>;
using Index = std::set<IndexEntry>;

class Table {
 public:
  void apply_changes(const Changes& changes) {
    const std::lock_guard lock(mutex_);
    for (const auto& [key, customer] : changes) {
      if (const auto row = rows_.extract(key)) record_change({{row.mapped().city, key}, false});
      if (!customer) continue;
      rows_.emplace(key, *customer);
      record_change({{customer->city, key}, true});
    }
  }

  void build_index(size_t page_row_count) {
    Index index;
    for (bool has_more_rows = true; has_more_rows;) {
      const std::vector<IndexEntry> page = scan_page(page_row_count);
      index.insert(page.begin(), page.end());
      has_more_rows = page.size() == page_row_count;
    }
    std::unique_lock lock(mutex_);
    while (!side_log_.empty()) {
      const std::vector<IndexChange> changes = std::exchange(side_log_, {});
      lock.unlock();
      for (const IndexChange& change : changes) update_index(index, change);
      lock.lock();
    }
    index_ = std::move(index);
    has_index_.notify_all();
  }

  // Waits until the index is public.
  std::vector<Customer> find_customers(const std::string& city) {
    std::unique_lock lock(mutex_);
    has_index_.wait(lock, [&] { return index_.has_value(); });
    std::vector<Customer> customers;
    for (auto entry = index_->lower_bound({city, ""});
         entry != index_->end() && entry->first == city; ++entry) {
      customers.push_back(rows_.at(entry->second));
    }
    return customers;
  }

  void check_index() {
    const std::lock_guard lock(mutex_);
    Index expected_index;
    for (const auto& [key, customer] : rows_) expected_index.emplace(customer.city, key);
    assert(index_ == expected_index);
  }

 private:
  struct IndexChange {
    IndexEntry entry;
    bool is_insertion;
  };

  static void update_index(Index& index, const IndexChange& change) {
    const bool has_changed =
        change.is_insertion ? index.insert(change.entry).second : index.erase(change.entry) == 1;
    assert(has_changed);
  }

  void record_change(IndexChange change) {
    if (index_) {
      update_index(*index_, change);
    } else if (is_scan_complete_ || change.entry.second <= cursor_) {
      side_log_.push_back(std::move(change));
    }
  }

  std::vector<IndexEntry> scan_page(size_t row_count) {
    const std::lock_guard lock(mutex_);
    std::vector<IndexEntry> page;
    for (auto row = rows_.upper_bound(cursor_); row != rows_.end() && page.size() < row_count;
         ++row) {
      page.emplace_back(row->second.city, row->first);
      cursor_ = row->first;
    }
    is_scan_complete_ = page.size() < row_count;
    return page;
  }

  std::mutex mutex_;
  std::condition_variable has_index_;
  std::map<std::string, Customer> rows_;
  std::string cursor_;
  bool is_scan_complete_ = false;
  std::vector<IndexChange> side_log_;
  std::optional<Index> index_;
};

constexpr size_t kCityCount = 150;

static Changes generate_changes(std::mt19937_64& random, size_t change_count, size_t key_count) {
  Changes changes;
  for (size_t index = 0; index < change_count; ++index) {
    std::optional<Customer>& customer = changes[format_name("customer", random() % key_count)];
    if (random() % 8 == 0) continue;
    customer = Customer{format_name("city", random() % kCityCount), generate_text(random, 4)};
  }
  return changes;
}

int main(int argc, char** argv) {
  constexpr size_t kPageRowCount = 64;
  const auto arguments = parse_arguments<4>(argc, argv, "WRITERS KEYS BATCHES CHANGES");
  const size_t key_count = arguments[1];

  Table table;
  std::mt19937_64 initial_random(key_count);
  table.apply_changes(generate_changes(initial_random, key_count, key_count));

  std::thread builder([&] { table.build_index(kPageRowCount); });
  std::thread reader([&] {
    for (size_t index = 0; index < kCityCount; ++index) {
      const std::string city = format_name("city", index);
      for (const Customer& customer : table.find_customers(city)) assert(customer.city == city);
    }
  });
  run_threads(arguments[0], [&](size_t writer) {
    std::mt19937_64 random(writer);
    for (size_t batch = 0; batch < arguments[2]; ++batch) {
      table.apply_changes(generate_changes(random, arguments[3], key_count));
    }
  });
  builder.join();
  reader.join();
  table.check_index();
}
