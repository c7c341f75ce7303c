// An unaligned write that crosses a cache line races with a write to its last byte.
// outcomes: data_race
#include "test_threads.h"

_Alignas(64) union {
  struct __attribute__((packed)) {
    char padding[61];
    long value;
  };
  char bytes[128];
} buffer;

static void write_value(void) {
  buffer.value = 1;  // finding
}

static void write_byte(void) {
  buffer.bytes[68] = 1;  // finding
}

int main(void) { RUN_THREADS(write_value, write_byte); }
