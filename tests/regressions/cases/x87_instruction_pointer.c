// A correct test that checks that an atomic operation leaves the floating-point environment
// unchanged.
#include <assert.h>
#include <fenv.h>
#include <pthread.h>
#include <stdatomic.h>
#include <string.h>

#ifdef FIXED
typedef double Real;
#else
typedef long double Real;
#endif

static atomic_int phase;
static volatile Real scale = 3;

static void* run_writer(void* argument) {
  phase = 1;
  phase = 0;
  return argument;
}

static void* run_reader(void* argument) {
  fenv_t before = {0}, after = {0};
  if (phase == 1) scale = scale * 2;
  fegetenv(&before);
  ++phase;
  fegetenv(&after);
  assert(memcmp(&before, &after, sizeof before) == 0);
  return argument;
}

int main(void) {
  pthread_t threads[2];
  pthread_create(&threads[0], 0, run_writer, 0);
  pthread_create(&threads[1], 0, run_reader, 0);
  pthread_join(threads[0], 0);
  pthread_join(threads[1], 0);
}
