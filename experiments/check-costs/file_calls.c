// Nothing but file calls, so the fault hooks have their largest share of a schedule.
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static void* do_nothing(void* argument) { return argument; }

int main(void) {
  // The memoizer runs only what follows the first thread creation.
  pthread_t thread;
  pthread_create(&thread, NULL, do_nothing, NULL);
  pthread_join(thread, NULL);
  const int descriptor = open("first", O_RDWR | O_CREAT, 0600);
  long failure_count = 0;
  for (long index = 0; index < 10000; ++index) {
    failure_count += pwrite(descriptor, &index, sizeof index, index % 512 * sizeof index) < 0;
    failure_count += pread(descriptor, &(long){0}, sizeof index, 0) < 0;
    failure_count += fdatasync(descriptor) != 0;
    failure_count += rename(index % 2 ? "second" : "first", index % 2 ? "first" : "second") != 0;
  }
  return failure_count != 0;
}
