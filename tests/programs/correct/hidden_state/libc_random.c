// The state of rand is inside libc. The result is the index of the number that one thread draws.
// results: 0 1 2
#include "test_result.h"
#include "test_threads.h"

static atomic_int sink;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static int observed;

static int draw_number(void) {
  pthread_mutex_lock(&mutex);
  const int number = rand();
  pthread_mutex_unlock(&mutex);
  return number;
}

static void draw_once(void) { observed = draw_number(); }

static void draw_twice(void) {
  draw_number();
  sink = draw_number();
}

int main(void) {
  srand(1);
  RUN_THREADS(draw_once, draw_twice);
  srand(1);
  int index = 0;
  while (rand() != observed) ++index;
  return report_result(index);
}
