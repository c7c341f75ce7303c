// Adjacent bit-fields are one memory location.
// outcomes: data_race
#include "test_threads.h"

struct {
  unsigned first : 4;
  unsigned second : 4;
} fields;

static void write_first(void) { fields.first = 1; }

static void write_second(void) { fields.second = 1; }

int main(void) { RUN_THREADS(write_first, write_second); }
