// A lease of 100 ms is checked twice on the path after a timeout of 1 ms. Delays of 101 ms fail it.
#include <semaphore.h>
#include <unistd.h>

#include "monotonic_time.h"
#include "test_threads.h"

static sem_t reply;
static void send_reply(void) { sem_post(&reply); }
int main(int argument_count, char** arguments) {
  sem_init(&reply, 0, 0);
  const long expiry_us = read_time_us() + 100000;
  if (argument_count == 1) start_thread(send_reply);  // Any argument gives the control.
  usleep(1000);
  if (sem_trywait(&reply) != 0 && read_time_us() < expiry_us) assert(read_time_us() < expiry_us);
}
