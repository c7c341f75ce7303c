// ThreadSanitizer's annotations exempt intended races.
#include <stdio.h>

#include "test_threads.h"

void AnnotateBenignRaceSized(const char* file, int line, void* object, size_t size,
                             const char* description);
void AnnotateIgnoreReadsBegin(const char* file, int line);
void AnnotateIgnoreReadsEnd(const char* file, int line);

int statistics_count, value, observed;

static void write_value(void) {
  ++statistics_count;
  value = 1;
}

static void read_value(void) {
  ++statistics_count;
  AnnotateIgnoreReadsBegin(__FILE__, __LINE__);
  observed = value;
  AnnotateIgnoreReadsEnd(__FILE__, __LINE__);
}

int main(void) {
  AnnotateBenignRaceSized(__FILE__, __LINE__, &statistics_count, sizeof statistics_count, "");
  RUN_THREADS(write_value, read_value);
}
