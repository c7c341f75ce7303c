// Two unordered writes race on every schedule.
// outcomes: data_race
#include "test_threads.h"

int value;

static void write_one(void) {
  value = 1;  // finding
}

static void write_two(void) {
  value = 2;  // finding
}

int main(void) { RUN_THREADS(write_one, write_two); }
