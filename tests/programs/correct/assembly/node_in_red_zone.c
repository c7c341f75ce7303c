// A function with only inline assembly is a leaf, so its live variable is below the stack pointer.
// flags: -O2
#include "test_threads.h"

long* shared_node;

static inline long* load_node(void) {
  long* node;
  __asm__ volatile("movq %1, %0" : "=r"(node) : "m"(shared_node) : "memory");
  return node;
}

static inline void store_node(long* node) {
  __asm__ volatile("xchgq %0, %1" : "+r"(node), "+m"(shared_node) : : "memory");
}

static void publish_node(void) {
  long node;
  store_node(&node);
  load_node();
  while (load_node() != NULL) continue;
}

static void write_node(void) {
  long* node;
  while ((node = load_node()) == NULL) continue;
  *node = 1;
  store_node(NULL);
}

int main(void) { RUN_THREADS(publish_node, write_node); }
