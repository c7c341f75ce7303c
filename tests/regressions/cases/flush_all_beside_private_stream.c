// A correct program: fflush(NULL) is thread-safe, since it locks the list of streams and each
// stream. With FIXED, each thread flushes only its own stream.
#include <pthread.h>
#include <stdio.h>

static void* write_report(void* path) {
  FILE* report = fopen(path, "w");
  fputs("done\n", report);
#ifdef FIXED
  fflush(report);
#else
  fflush(NULL);
#endif
  fclose(report);
  return NULL;
}

int main(void) {
  pthread_t thread;
  pthread_create(&thread, NULL, write_report, "first");
  write_report("second");
  pthread_join(thread, NULL);
}
