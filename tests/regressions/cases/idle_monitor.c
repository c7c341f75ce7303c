// A monitor repeats a check while main sleeps three times and then makes one change. Each mode
// fails if that change falls inside an iteration. With a capital mode, the monitor does not sleep.
#include <assert.h>
#include <ctype.h>
#include <pthread.h>
#include <stdatomic.h>
#include <unistd.h>

static atomic_int should_stop, has_leader = 1, dirty_count, flushed_count, reference_count;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static int queue_size = 1, mode, is_periodic;

static int get_queue_size(void) {
  pthread_mutex_lock(&mutex);
  const int size = queue_size;
  pthread_mutex_unlock(&mutex);
  return size;
}

static void* run_monitor(void* unused) {
  while (!should_stop) {
    if (mode == 'p' && has_leader) assert(has_leader);
    if (mode == 'm' && get_queue_size() != 0) assert(get_queue_size() != 0);
    if (mode == 'u') {
      const int count = dirty_count;
      dirty_count = 0;
      flushed_count += count;
    }
    if (mode == 'g') {
      reference_count += 2;
      reference_count -= 2;
    }
    if (is_periodic) usleep(7000);
  }
  return unused;
}

int main(int argument_count, char** arguments) {
  mode = tolower(arguments[1][0]);
  is_periodic = islower(arguments[1][0]);
  pthread_t monitor;
  pthread_create(&monitor, NULL, run_monitor, NULL);
  for (int index = 0; index < 3; ++index) usleep(50000);
  if (mode == 'p') has_leader = 0;
  if (mode == 'm') {
    pthread_mutex_lock(&mutex);
    queue_size = 0;
    pthread_mutex_unlock(&mutex);
  }
  if (mode == 'u') ++dirty_count;
  if (mode == 'g') assert(atomic_fetch_or(&reference_count, 1) == 0);
  should_stop = 1;
  pthread_join(monitor, NULL);
  if (mode == 'u') assert(flushed_count + dirty_count == 1);
}
