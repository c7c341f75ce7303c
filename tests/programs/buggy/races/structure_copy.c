// A structure assignment races with a write to one member.
// outcomes: data_race
#include "test_threads.h"

struct {
  long values[40];
} source, destination;

static void copy_structure(void) {
  destination = source;  // finding
}

static void write_member(void) {
  source.values[20] = 1;  // finding
}

int main(void) { RUN_THREADS(copy_structure, write_member); }
