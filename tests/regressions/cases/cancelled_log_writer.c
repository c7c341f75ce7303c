// The writer is cancelled while it holds the mutex. CONTROL calls write instead of writev.
#include <fcntl.h>
#include <pthread.h>
#include <sys/uio.h>
#include <unistd.h>
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static int log_file;
static void* append_record(void* argument) {
  pthread_mutex_lock(&mutex);
#if defined CONTROL
  write(log_file, "a", 1);
#elif defined OPEN
  log_file = open("next_log", O_CREAT | O_WRONLY, 0600);
#else
  writev(log_file, &(struct iovec){"a", 1}, 1);
#endif
  pthread_mutex_unlock(&mutex);
  return argument;
}
int main(void) {
  log_file = open("log", O_CREAT | O_WRONLY, 0600);
  pthread_t writer;
  pthread_mutex_lock(&mutex);
  pthread_create(&writer, NULL, append_record, NULL);
  pthread_cancel(writer);
  pthread_mutex_unlock(&mutex);
  pthread_join(writer, NULL);
  pthread_mutex_lock(&mutex);
}
