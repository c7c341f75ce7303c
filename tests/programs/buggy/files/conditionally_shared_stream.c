// The second thread uses the stream only if it preempts main, which can happen within a record.
// outcomes: pass assertion
// minimum_preemptions: 1
// bound: 1
// settings: leak_check = false
#include <stdio.h>
#include <string.h>

#include "test_threads.h"

static FILE* stream;
static atomic_bool is_stopped;

static void log_progress(void) {
  if (!is_stopped) fputc('.', stream);
}

int main(void) {
  char* text;
  size_t size;
  stream = open_memstream(&text, &size);
  const pthread_t thread = start_thread(log_progress);
  fprintf(stream, "%d", 1);
  fprintf(stream, "%d", 2);
  is_stopped = true;
  join_thread(thread);
  fclose(stream);
  assert(strstr(text, "12") != NULL);  // finding
}
