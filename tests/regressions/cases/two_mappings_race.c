// The writer publishes an index entry before it stores it. The reader has its own read-only mapping
// of the file, and its load races with that store. -DFIXED stores first. -DCONTROL uses one
// mapping.
#include <assert.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

static atomic_int entry_count;

static void* append_entry(void* argument) {
  long* entries = argument;
#ifdef FIXED
  entries[0] = 42;
  entry_count = 1;
#else
  entries[entry_count++] = 42;
#endif
  return NULL;
}

int main(void) {
  const int descriptor = fileno(tmpfile());
  assert(ftruncate(descriptor, 4096) == 0);
  long* written_entries = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
#ifdef CONTROL
  const long* entries = written_entries;
#else
  const long* entries = mmap(NULL, 4096, PROT_READ, MAP_SHARED, descriptor, 0);
#endif
  pthread_t writer;
  pthread_create(&writer, NULL, append_entry, written_entries);
  if (entry_count == 1) assert(entries[0] == 42);
  pthread_join(writer, NULL);
}
