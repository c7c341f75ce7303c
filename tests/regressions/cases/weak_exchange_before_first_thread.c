// Message passing through a relaxed flag: main may see the flag and still read the old payload.
// Before it creates the thread, main uses a weak compare-exchange and a mutex. With -DFIXED the
// compare-exchange is strong, which must not change the verdict.
#include <assert.h>
#include <pthread.h>
#include <stdatomic.h>

static atomic_int next_id, payload, is_published;
static pthread_mutex_t statistics_mutex = PTHREAD_MUTEX_INITIALIZER;
static int event_count;

static int allocate_id(void) {
  int id = next_id;
#ifdef FIXED
  while (!atomic_compare_exchange_strong(&next_id, &id, id + 1)) {
  }
#else
  while (!atomic_compare_exchange_weak(&next_id, &id, id + 1)) {
  }
#endif
  return id;
}

static void count_event(void) {
  pthread_mutex_lock(&statistics_mutex);
  ++event_count;
  pthread_mutex_unlock(&statistics_mutex);
}

static void* publish_payload(void* argument) {
  payload = 1;
  atomic_store_explicit(&is_published, 1, memory_order_relaxed);
  return argument;
}

int main(void) {
  allocate_id();
  count_event();
  pthread_t thread;
  pthread_create(&thread, 0, publish_payload, 0);
  if (atomic_load_explicit(&is_published, memory_order_relaxed)) {
    count_event();
    assert(payload == 1);
  }
  pthread_join(thread, 0);
}
