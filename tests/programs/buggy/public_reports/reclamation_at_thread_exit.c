// A thread-local destructor frees a retired node that another thread's hazard pointer protects.
// Report: https://github.com/kcenon/thread_system/pull/108
// outcomes: pass data_race use_after_free
#include "test_threads.h"

static _Atomic(int*) shared_node, hazard_pointer;
static pthread_key_t retired_node_key;
static atomic_int read_count;
static int* orphaned_node;
int observed_value;

static void reclaim_node(void* node) {
#ifdef FIXED
  if (hazard_pointer == node) {
    orphaned_node = node;
    return;
  }
#endif
  free(node);  // finding
}

static void read_node(void) {
  int* node = shared_node;
  hazard_pointer = node;
  if (node != NULL && node == shared_node) {
    ++read_count;
    observed_value = *node;  // finding
  }
  hazard_pointer = NULL;
}

static void retire_node(void) {
  pthread_setspecific(retired_node_key, atomic_exchange(&shared_node, NULL));
}

int main(void) {
  pthread_key_create(&retired_node_key, reclaim_node);
  shared_node = calloc(1, sizeof(int));
  RUN_THREADS(read_node, retire_node);
  free(orphaned_node);
}
