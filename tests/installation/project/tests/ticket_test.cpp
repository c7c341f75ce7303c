#include <gtest/gtest.h>

#include <thread>

#include "ticket_counter.h"

TEST(TicketTest, TicketsAscend) {
  TicketCounter counter;
  EXPECT_EQ(counter.take_ticket(), 0);
  EXPECT_EQ(counter.take_ticket(), 1);
}

TEST(TicketTest, ConcurrentTicketsDiffer) {
  TicketCounter counter;
  int other_ticket = 0;
  std::thread other([&] { other_ticket = counter.take_ticket(); });
  const int own_ticket = counter.take_ticket();
  other.join();
  EXPECT_NE(own_ticket, other_ticket);
}

TEST(TicketTest, DISABLED_NeverRuns) { FAIL(); }
