// The position of strtok is inside libc.
// results: 1 2
#include <string.h>

#include "test_result.h"
#include "test_threads.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static char text[] = "0 1 2";
static int observed;

static int read_token(void) {
  pthread_mutex_lock(&mutex);
  const int token = atoi(strtok(NULL, " "));
  pthread_mutex_unlock(&mutex);
  return token;
}

static void keep_token(void) { observed = read_token(); }

static void skip_token(void) { read_token(); }

int main(void) {
  strtok(text, " ");
  RUN_THREADS(keep_token, skip_token);
  return report_result(observed);
}
