// Main publishes a record before it clears `is_uncommitted`, so the assertion of the reader can
// fail. All shared accesses hold the mutex. With FIXED, main does both under one lock.
#include <assert.h>
#include <pthread.h>
#include <string.h>

struct Record {
  long payload, is_uncommitted, padding[3];
};

struct Log {
  pthread_mutex_t mutex;
  size_t size;
  struct Record record;
};

static struct Record decode_record(const void* bytes, size_t size) {
  struct Record record = {0};
  memcpy(&record, bytes, size);
  return record;
}

static void* check_record(void* argument) {
  struct Log* log = argument;
  pthread_mutex_lock(&log->mutex);
  assert(!decode_record(&log->record, log->size).is_uncommitted);
  pthread_mutex_unlock(&log->mutex);
  return NULL;
}

int main(void) {
  static struct Log log = {PTHREAD_MUTEX_INITIALIZER};
  pthread_t reader;
  pthread_create(&reader, NULL, check_record, &log);
  pthread_mutex_lock(&log.mutex);
  log.record.is_uncommitted = 1;
  log.size = sizeof log.record;
#ifndef FIXED
  pthread_mutex_unlock(&log.mutex);
  pthread_mutex_lock(&log.mutex);
#endif
  log.record.is_uncommitted = 0;
  pthread_mutex_unlock(&log.mutex);
  pthread_join(reader, NULL);
}
