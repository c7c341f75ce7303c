// Two threads format into one buffer.
// outcomes: data_race
#include <stdio.h>

#include "test_threads.h"

char text[32];
int value;

static void format_value(void) {
  snprintf(text, sizeof text, "%d", value);  // finding
}

int main(void) { RUN_THREADS(format_value, format_value); }
