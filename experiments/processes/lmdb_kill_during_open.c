// Forces, on the real kernel, the schedule in which lmdb_reader_writer.c fails with -DKILLS_WRITER.
// The first process to open the database resets the transaction ID in the lock file, and is killed
// before it stores the right one. A process that has waited for its lock takes the file for
// initialized, and reads the older snapshot. Exits with 1 if that loses a committed key.
//
//   gcc -I LMDB -Wl,--wrap=mmap lmdb_kill_during_open.c LMDB/mdb.c LMDB/midl.c -o reproducer

#include <assert.h>
#include <lmdb.h>
#include <signal.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

static bool is_victim;
static char directory[] = "/tmp/lmdb-XXXXXX";

void* __real_mmap(void*, size_t, int, int, int, off_t);

// The read-only mapping is that of the data file.
void* __wrap_mmap(void* address, size_t size, int protection, int flags, int file, off_t offset) {
  if (is_victim && protection == PROT_READ) {
    sleep(2);
    raise(SIGKILL);
  }
  return __real_mmap(address, size, protection, flags, file, offset);
}

static int access_key(bool is_write) {
  MDB_env* environment = NULL;
  MDB_txn* transaction = NULL;
  MDB_dbi table = 0;
  MDB_val key = {1, "a"};
  MDB_val value = key;
  assert(mdb_env_create(&environment) == 0 && mdb_env_open(environment, directory, 0, 0600) == 0);
  assert(mdb_txn_begin(environment, NULL, is_write ? 0 : MDB_RDONLY, &transaction) == 0);
  assert(mdb_dbi_open(transaction, NULL, 0, &table) == 0);
  const int result = is_write ? mdb_put(transaction, table, &key, &value, 0)
                              : mdb_get(transaction, table, &key, &value);
  assert(mdb_txn_commit(transaction) == 0);
  mdb_env_close(environment);
  return result;
}

int main(void) {
  assert(mkdtemp(directory) != NULL && chdir(directory) == 0);
  assert(access_key(true) == 0 && access_key(false) == 0);
  is_victim = fork() == 0;
  if (!is_victim) sleep(1);
  const int result = access_key(false);
  printf("mdb_get: %s\n", mdb_strerror(result));
  assert(unlink("data.mdb") == 0 && unlink("lock.mdb") == 0 && rmdir(directory) == 0);
  return result != 0;
}
