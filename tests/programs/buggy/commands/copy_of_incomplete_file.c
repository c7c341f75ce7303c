// A command can run between two writes of another thread.
// outcomes: pass assertion
// minimum_preemptions: 1
#include <assert.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

static void* copy_log(void* unused) {
  struct stat status;
  assert(system("cp log backup") == 0 && stat("backup", &status) == 0);
  assert(status.st_size % 8 == 0);  // finding
  return unused;
}

int main(void) {
  const int descriptor = creat("log", 0600);
  pthread_t thread;
  pthread_create(&thread, NULL, copy_log, NULL);
  assert(write(descriptor, "head", 4) == 4);
  assert(write(descriptor, "body", 4) == 4);
  pthread_join(thread, NULL);
}
