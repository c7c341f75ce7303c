// A ring with one producer and one consumer synchronizes by plain moves alone.
// results: 0 1 12
#include <ck_ring.h>

#include "test_result.h"
#include "test_threads.h"

static ck_ring_t ring;
static ck_ring_buffer_t buffer[4];
static int items[2];
static int digits;

static void produce_items(void) {
  for (int index = 0; index < 2; ++index) {
    items[index] = index + 1;
    assert(ck_ring_enqueue_spsc(&ring, buffer, &items[index]));
  }
}

static void consume_items(void) {
  int* item;
  while (ck_ring_dequeue_spsc(&ring, buffer, &item)) digits = 10 * digits + *item;
}

int main(void) {
  ck_ring_init(&ring, 4);
  RUN_THREADS(produce_items, consume_items);
  return report_result(digits);
}
