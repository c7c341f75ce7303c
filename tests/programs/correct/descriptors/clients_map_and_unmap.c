// Clients use one mutex through their own mappings, which start and end while the other holds it.
// fallback: a change of memory mappings
#include "test_shared_memory.h"

struct Segment {
  pthread_mutex_t mutex;
  int count;
};

static void increment_count(int first_page) {
  struct Segment* segment = map_second_page(first_page, PROT_READ | PROT_WRITE);
  pthread_mutex_lock(&segment->mutex);
  ++segment->count;
  pthread_mutex_unlock(&segment->mutex);
  munmap(segment, kPageSize);
}

static void run_client(void) { increment_count(1); }

int main(void) {
  create_shared_file();
  const pthread_t thread = start_thread(run_client);
  increment_count(0);
  join_thread(thread);
  assert(((struct Segment*)map_second_page(0, PROT_READ))->count == 2);
}
