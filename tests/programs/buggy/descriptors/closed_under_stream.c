// Nothing orders the flush of a stream with the close of its descriptor.
// outcomes: data_race
// bound: 1
#include <stdio.h>
#include <unistd.h>

#include "test_threads.h"

static FILE* stream;
static int descriptor;

static void flush_stream(void) {
  fputc('x', stream);           // finding: the first output calls fstat
  assert(fflush(stream) <= 0);  // finding
}

static void close_descriptor(void) { assert(close(descriptor) == 0); }  // finding

int main(void) {
  stream = fopen("log", "w");
  descriptor = fileno(stream);
  RUN_THREADS(flush_stream, close_descriptor);
}
