#include "ticket_counter.h"

// The bug: another thread can take the same ticket between the load and the store.
int TicketCounter::take_ticket() {
  const int ticket = next_ticket_.load();
  next_ticket_.store(ticket + 1);
  return ticket;
}
