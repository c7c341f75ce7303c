// tmpfile works in the sandbox.
// bound: 1
#include <stdio.h>

#include "test_threads.h"

static void use_file(void) {
  FILE* file = tmpfile();
  assert(file != NULL);
  fputc('x', file);
  rewind(file);
  assert(fgetc(file) == 'x');
  fclose(file);
}

int main(void) { RUN_THREADS(use_file, use_file); }
