// A writing process commits kTransactionCount transactions to LMDB, each of which sets two keys to
// its number. A reading process checks that each snapshot has equal values, and that they never
// fall. With -DKILLS_WRITER, a third process kills the writer, and the database must stay usable.
//
//   heddle-cc -O2 -I LMDB lmdb_reader_writer.c LMDB/mdb.c LMDB/midl.c -o lmdb_reader_writer

#include <assert.h>
#include <lmdb.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kTransactionCount = 2 };

static char directory[] = "/tmp/lmdb-XXXXXX";
static MDB_val keys[] = {{1, "a"}, {1, "b"}};

static MDB_env* open_environment(void) {
  MDB_env* environment = NULL;
  assert(mdb_env_create(&environment) == 0 && mdb_env_open(environment, directory, 0, 0600) == 0);
  return environment;
}

static void write_number(MDB_env* environment, int number) {
  MDB_txn* transaction = NULL;
  MDB_dbi table = 0;
  assert(mdb_txn_begin(environment, NULL, 0, &transaction) == 0);
  assert(mdb_dbi_open(transaction, NULL, 0, &table) == 0);
  for (int index = 0; index < 2; ++index) {
    MDB_val value = {sizeof number, &number};
    assert(mdb_put(transaction, table, &keys[index], &value, 0) == 0);
  }
  assert(mdb_txn_commit(transaction) == 0);
}

static int read_number(MDB_env* environment) {
  MDB_txn* transaction = NULL;
  MDB_dbi table = 0;
  int numbers[2];
  assert(mdb_txn_begin(environment, NULL, MDB_RDONLY, &transaction) == 0);
  assert(mdb_dbi_open(transaction, NULL, 0, &table) == 0);
  for (int index = 0; index < 2; ++index) {
    MDB_val value;
    assert(mdb_get(transaction, table, &keys[index], &value) == 0);
    memcpy(&numbers[index], value.mv_data, sizeof(int));
  }
  mdb_txn_abort(transaction);
  assert(numbers[0] == numbers[1]);
  return numbers[0];
}

static pid_t start_child(int is_writer) {
  const pid_t child = fork();
  if (child != 0) return child;
  MDB_env* environment = open_environment();
  for (int count = 1, last_number = 0; count <= kTransactionCount; ++count) {
    if (is_writer) {
      write_number(environment, count);
    } else {
      const int number = read_number(environment);
      assert(number >= last_number);
      last_number = number;
    }
  }
  mdb_env_close(environment);
  _exit(0);
}

int main(void) {
  assert(mkdtemp(directory) != NULL && chdir(directory) == 0);
  MDB_env* environment = open_environment();
  write_number(environment, 0);
  mdb_env_close(environment);

  const pid_t writer = start_child(1);
  const pid_t reader = start_child(0);
  int status = 0;
#ifdef KILLS_WRITER
  kill(writer, SIGKILL);
#endif
  assert(waitpid(reader, &status, 0) == reader && status == 0);
  assert(waitpid(writer, &status, 0) == writer);
  environment = open_environment();
  assert(read_number(environment) == kTransactionCount || status == SIGKILL);
  write_number(environment, 0);
  mdb_env_close(environment);
  assert(unlink("data.mdb") == 0 && unlink("lock.mdb") == 0 && rmdir(directory) == 0);
}
