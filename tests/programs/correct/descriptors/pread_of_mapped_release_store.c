// A pread that returns a mapped release store orders the reads of the data that it publishes.
#include "test_shared_memory.h"

static int* words;

static void publish_row(void) {
  words[100] = 42;
  __atomic_store_n(words, 1, __ATOMIC_RELEASE);
}

static int read_word(int index) {
  int word;
  if (pread(shared_file, &word, sizeof word, kPageSize + index * sizeof word) < 0) abort();
  return word;
}

static void read_row(void) { assert(read_word(0) == 0 || read_word(100) == 42); }

int main(void) {
  create_shared_file();
  words = map_second_page(1, PROT_READ | PROT_WRITE);
  RUN_THREADS(publish_row, read_row);
}
