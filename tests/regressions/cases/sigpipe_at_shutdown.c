// Main closes the read end before it stops the writer. arguments[1] is the duration in ms.
#include <fcntl.h>
#include <semaphore.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#include "test_threads.h"

static int ends[2];
static atomic_int is_stopped;
static atomic_long item_count;
static void produce_items(void) {
  while (!is_stopped) {
    ++item_count;
    write(ends[1], "x", 1);
  }
}
int main(int argument_count, char** arguments) {
  pipe2(ends, O_NONBLOCK);
  const pthread_t thread = start_thread(produce_items);
  usleep(1000 * atol(arguments[1]));
  close(ends[0]);
  if (argument_count > 2) usleep(1000);
  is_stopped = 1;
  pthread_join(thread, NULL);
}
