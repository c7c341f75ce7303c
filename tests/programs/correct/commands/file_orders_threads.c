// A command that sees another thread's file happens after the file's creation, so `value` has no
// race.
// results: 0 7
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>

#include "test_result.h"

static int value;

static void* publish_value(void* unused) {
  value = 7;
  close(creat("ready", 0600));
  return unused;
}

int main(void) {
  pthread_t thread;
  pthread_create(&thread, NULL, publish_value, NULL);
  const int result = system("test -f ready") == 0 ? value : 0;
  pthread_join(thread, NULL);
  return report_result(result);
}
