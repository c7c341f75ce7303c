// Two threads call functions that share one static result.
// bound: 0
// outcomes: data_race
#include <time.h>

#include "test_threads.h"

static const time_t seconds = 0;

static void convert_to_utc(void) {
  gmtime(&seconds);  // finding
}

static void convert_to_local_time(void) {
  localtime(&seconds);  // finding
}

int main(void) { RUN_THREADS(convert_to_utc, convert_to_local_time); }
