// String functions do not race with writes past the bytes that they must read.
#include <string.h>

#include "test_threads.h"

char text[32] = "abc";

static void read_text(void) {
  char copy[32];
  assert(strlen(text) == 3 && strchr(text, 'z') == NULL);
  assert(memchr(text, 'b', sizeof text) == text + 1);
  assert(strcmp(strncpy(copy, text, sizeof copy), text) == 0);
}

static void write_past_terminator(void) { text[4] = 'x'; }

int main(void) { RUN_THREADS(read_text, write_past_terminator); }
