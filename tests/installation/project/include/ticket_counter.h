#pragma once

#include <atomic>

class TicketCounter {
 public:
  int take_ticket();

 private:
  std::atomic<int> next_ticket_{0};
};
