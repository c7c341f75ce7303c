// The worker is cancelled under a mutex, after it has announced its start.
#include <fcntl.h>
#include <semaphore.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#include "test_threads.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static sem_t started;
static int mode, descriptor;
static void write_log(void) {
  pthread_mutex_lock(&mutex);
  sem_post(&started);
  if (mode == 'o') open("log", O_WRONLY);
  if (mode == 'v') writev(descriptor, &(struct iovec){"x", 1}, 1);
  if (mode == 'w') write(descriptor, "x", 1);
  if (mode == 't') pthread_testcancel();
  pthread_mutex_unlock(&mutex);
}
int main(int argument_count, char** arguments) {
  mode = arguments[1][0];
  descriptor = open("log", O_CREAT | O_WRONLY, 0600);
  sem_init(&started, 0, 0);
  const pthread_t thread = start_thread(write_log);
  sem_wait(&started);
  pthread_cancel(thread);
  pthread_join(thread, NULL);
  pthread_mutex_lock(&mutex);
}
