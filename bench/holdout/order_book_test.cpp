// Traders submit batches to one order book. The trades depend on the order of the batches, but
// every submitted share must be either traded or resting.
// Usage: order_book_test THREADS BATCHES ORDERS_PER_BATCH
#include <array>
#include <cassert>
#include <mutex>
#include <queue>
#include <random>
#include <string>
#include <thread>
#include <vector>

namespace {

struct Order {
  int side = 0;
  int priority = 0;  // The limit price of a purchase, or the negated limit price of a sale.
  int quantity = 0;

  bool operator<(const Order& other) const { return priority < other.priority; }
};

class OrderBook {
 public:
  void submit_batch(const std::vector<Order>& orders) {
    const std::lock_guard lock(mutex_);
    for (const Order& order : orders) match_order(order);
    assert(sides_[0].empty() || sides_[1].empty() ||
           sides_[0].top().priority + sides_[1].top().priority < 0);
  }

  // Cancels the resting orders and checks that no share was lost.
  void close_market() {
    int64_t resting_quantity = 0;
    for (auto& side : sides_) {
      for (; !side.empty(); side.pop()) resting_quantity += side.top().quantity;
    }
    assert(submitted_quantity_ == resting_quantity + 2 * traded_quantity_);
  }

 private:
  void match_order(Order order) {
    submitted_quantity_ += order.quantity;
    auto& opposite = sides_[1 - order.side];
    while (order.quantity > 0 && !opposite.empty() &&
           opposite.top().priority + order.priority >= 0) {
      Order resting = opposite.top();
      opposite.pop();
      const int quantity = std::min(order.quantity, resting.quantity);
      traded_quantity_ += quantity;
      order.quantity -= quantity;
      resting.quantity -= quantity;
      if (resting.quantity > 0) opposite.push(resting);
    }
    if (order.quantity > 0) sides_[order.side].push(order);
  }

  std::mutex mutex_;
  std::array<std::priority_queue<Order>, 2> sides_;
  int64_t submitted_quantity_ = 0;
  int64_t traded_quantity_ = 0;
};

std::vector<Order> generate_orders(int seed, int order_count) {
  std::mt19937 random(seed);
  std::vector<Order> orders(order_count);
  for (Order& order : orders) {
    order.side = std::uniform_int_distribution(0, 1)(random);
    order.priority =
        (order.side == 0 ? 1000 : -1000) + std::uniform_int_distribution(-2, 40)(random);
    order.quantity = std::uniform_int_distribution(1, 100)(random);
  }
  return orders;
}

}  // namespace

int main(int argc, char** argv) {
  assert(argc == 4);
  const int thread_count = std::stoi(argv[1]);
  const int batch_count = std::stoi(argv[2]);
  const int orders_per_batch = std::stoi(argv[3]);

  OrderBook book;
  std::vector<std::thread> traders;
  for (int trader = 0; trader < thread_count; ++trader) {
    traders.emplace_back([&, trader] {
      for (int batch = trader; batch < batch_count; batch += thread_count) {
        book.submit_batch(generate_orders(batch, orders_per_batch));
      }
    });
  }
  for (std::thread& trader : traders) trader.join();
  book.close_market();
}
