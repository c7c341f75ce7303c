// A withdrawal checks the balance and then subtracts, so two of them can overdraw the account.
#include <atomic>
#include <cassert>
#include <thread>

std::atomic<int> balance{100};
std::atomic<int> withdrawal_count;

void withdraw_amount(int requested) {
  const int total = requested + 1;
  if (balance.load(std::memory_order_acquire) < total) return;  // check
  const int remainder = balance.fetch_sub(total) - total;       // subtraction
  assert(remainder >= 0);                                       // failure
  ++withdrawal_count;
}

int main() {
  std::thread first(withdraw_amount, 60);
  std::thread second(withdraw_amount, 70);
  first.join();
  second.join();
}
