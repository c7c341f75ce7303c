// The order of two writes is recorded only in a stdio buffer.
// results: 12 21
// settings: leak_check = false
#include <stdio.h>

#include "test_result.h"
#include "test_threads.h"

static FILE* stream;

static void write_one(void) { fputc('1', stream); }

static void write_two(void) { fputc('2', stream); }

int main(void) {
  char* text;
  size_t size;
  stream = open_memstream(&text, &size);
  RUN_THREADS(write_one, write_two);
  fclose(stream);
  return report_result(atoi(text));
}
