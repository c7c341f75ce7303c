// The sweeper's reset races with main's two increments. arguments[1] is the TTL in microseconds.
#include <semaphore.h>
#include <unistd.h>

#include "monotonic_time.h"
#include "test_threads.h"

static sem_t ticked;
static atomic_long expiry_us, count;
static void post_tick(void) {
  sleep(10);
  sem_post(&ticked);
}
static void sweep_entry(void) {
  sem_wait(&ticked);
  const long time_us = expiry_us;
  if (time_us != 0 && read_time_us() > time_us && count == 1) count = 0;
}
int main(int argument_count, char** arguments) {
  sem_init(&ticked, 0, 0);
  if (argument_count > 2) expiry_us = read_time_us() + atol(arguments[1]);  // The control.
  start_thread(post_tick);
  start_thread(sweep_entry);
  if (argument_count == 2) expiry_us = read_time_us() + atol(arguments[1]);
  usleep(1000);
  ++count;
  assert(++count == 2);
}
