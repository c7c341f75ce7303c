// Two threads write to one unbuffered stream, whose lock is held across the write.
#include <stdio.h>

#include "test_threads.h"

static FILE* stream;

static void write_line(void) {
  fprintf(stream, "%d", 1);
  putc('\n', stream);
}

int main(void) {
  stream = fopen("log", "w");
  setvbuf(stream, NULL, _IONBF, 0);
  RUN_THREADS(write_line, write_line);
  assert(ftell(stream) == 4 && fclose(stream) == 0);
}
