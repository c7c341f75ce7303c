// String functions race.
// outcomes: data_race
#include <string.h>

#include "test_threads.h"

char text[32] = "old", replacement[32] = "longer";
size_t length;

static void replace_text(void) {
  strcpy(text, replacement);  // finding
}

static void measure_text(void) {
  length = strlen(text);  // finding
}

int main(void) { RUN_THREADS(replace_text, measure_text); }
