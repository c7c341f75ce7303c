// Two threads insert a row each into SQLite through their own connections, and print it once it is
// committed. The recovery run checks the database and looks for the printed rows. The arguments are
// a journal_mode and a value of synchronous, or "recover".
#include <assert.h>
#include <pthread.h>
#include <sqlite3.h>
#include <stdio.h>
#include <string.h>

static const char* synchronous;

static int execute_statement(sqlite3* connection, const char* format, const char* argument) {
  char text[128];
  snprintf(text, sizeof text, format, argument);
  return sqlite3_exec(connection, text, NULL, NULL, NULL) == SQLITE_OK;
}

static sqlite3* open_database(void) {
  sqlite3* connection = NULL;
  assert(sqlite3_open("database", &connection) == SQLITE_OK);
  return connection;
}

// A transaction that finds the database locked is not acknowledged.
static void* insert_row(void* key) {
  sqlite3* connection = open_database();
  if (execute_statement(connection, "PRAGMA synchronous = %s", synchronous) &&
      execute_statement(connection, "INSERT INTO rows VALUES ('%s')", key)) {
    printf("%s", (const char*)key);
  }
  sqlite3_close(connection);
  return NULL;
}

static void check_query(sqlite3* connection, const char* query, const char* expected) {
  sqlite3_stmt* statement = NULL;
  assert(sqlite3_prepare_v2(connection, query, -1, &statement, NULL) == SQLITE_OK &&
         sqlite3_step(statement) == SQLITE_ROW &&
         strcmp((const char*)sqlite3_column_text(statement, 0), expected) == 0);
  sqlite3_finalize(statement);
}

int main(int argument_count, char** arguments) {
  sqlite3* connection = open_database();
  if (argument_count == 2) {
    check_query(connection, "PRAGMA integrity_check", "ok");
    for (int key; (key = getchar()) != EOF;) {
      char query[64];
      snprintf(query, sizeof query, "SELECT count(*) FROM rows WHERE key = '%c'", key);
      check_query(connection, query, "1");
    }
    return sqlite3_close(connection);
  }
  synchronous = arguments[2];
  assert(execute_statement(connection, "PRAGMA synchronous = %s", synchronous));
  assert(execute_statement(connection, "PRAGMA journal_mode = %s", arguments[1]));
  assert(execute_statement(connection, "CREATE TABLE %s (key)", "rows"));
  pthread_t thread;
  pthread_create(&thread, NULL, insert_row, "a");
  insert_row("b");
  pthread_join(thread, NULL);
  return sqlite3_close(connection);
}
