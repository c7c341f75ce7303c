// A command sleeps in virtual time while other threads run, and may outlast its shell.
// bound: 1
#include <assert.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static void* create_file(void* unused) {
  sleep(100);
  close(creat("first", 0600));
  return unused;
}

int main(void) {
  const time_t start_time = time(NULL);
  pthread_t thread;
  pthread_create(&thread, NULL, create_file, NULL);
  assert(system("until test -f first; do sleep 60; done") == 0);
  assert(time(NULL) - start_time >= 100);
  pthread_join(thread, NULL);

  assert(system("(sleep 60; touch second) &") == 0);
  while (access("second", F_OK) != 0) sleep(45);
  assert(time(NULL) - start_time >= 160);
}
