// cnd_timedwait is signalled or times out.
// results: 0 1
#include <threads.h>

#include "test_deadline.h"
#include "test_result.h"
#include "test_threads.h"

static mtx_t mutex;
static cnd_t condition;

static int signal_condition(void* argument) {
  mtx_lock(&mutex);
  cnd_signal(&condition);
  mtx_unlock(&mutex);
  return 0;
}

int main(void) {
  thrd_t thread;
  mtx_init(&mutex, mtx_plain);
  cnd_init(&condition);
  mtx_lock(&mutex);
  thrd_create(&thread, signal_condition, NULL);
  const int status = cnd_timedwait(&condition, &mutex, get_deadline(CLOCK_REALTIME));
  mtx_unlock(&mutex);
  thrd_join(thread, NULL);
  return report_result(status == thrd_timedout);
}
