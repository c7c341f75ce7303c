// Two threads append a record to one stream with two calls each and no lock, so the records can
// interleave. -DFIXED locks the stream. -DCONTROL yields between the calls, and its bug is
// reported.
#include <assert.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>

#ifndef RECORD_COUNT
#define RECORD_COUNT 1
#endif

static FILE* log_file;

static void* append_records(void* tag) {
  for (int index = 0; index < RECORD_COUNT; ++index) {
#ifdef FIXED
    flockfile(log_file);
#endif
    fwrite(tag, 1, 4, log_file);  // The header.
#ifdef CONTROL
    sched_yield();
#endif
    fwrite(tag, 1, 4, log_file);  // The payload.
#ifdef FIXED
    funlockfile(log_file);
#endif
  }
  return NULL;
}

int main(void) {
  log_file = tmpfile();
  fwrite("HEADHEAD", 1, 8, log_file);
  pthread_t writer;
  pthread_create(&writer, NULL, append_records, "aaaa");
  append_records("bbbb");
  pthread_join(writer, NULL);
  rewind(log_file);
  for (char record[8]; fread(record, 1, 8, log_file) == 8;) assert(record[0] == record[4]);
}
