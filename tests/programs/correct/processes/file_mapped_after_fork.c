// Each process maps a file by itself, as with LMDB's lock file, and one only reads another mapping.
#include <stdio.h>
#include <sys/file.h>

#include "test_processes.h"

static int lock_file, data_file;

static void commit_value(void) {
  int* count = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, lock_file, 0);
  const int* data = mmap(NULL, 4096, PROT_READ, MAP_SHARED, data_file, 0);
  assert(lockf(lock_file, F_LOCK, 0) == 0 && *data == *count);
  ++*count;
  assert(pwrite(data_file, count, sizeof *count, 0) == sizeof *count);
  assert(*data == *count && lockf(lock_file, F_ULOCK, 0) == 0);
  munmap(count, 4096);
}

int main(void) {
  lock_file = fileno(tmpfile());
  data_file = fileno(tmpfile());
  assert(ftruncate(lock_file, 4096) == 0 && ftruncate(data_file, 4096) == 0);
  const pid_t child = start_child(commit_value);
  commit_value();
  join_child(child);
  int count = 0;
  assert(pread(lock_file, &count, sizeof count, 0) == sizeof count && count == 2);
}
