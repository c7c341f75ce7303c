// A 32-byte vector store races with a write to one element.
// outcomes: data_race
#include "test_threads.h"

typedef int Vector __attribute__((vector_size(32)));
union {
  Vector vector;
  int elements[8];
} buffer;

static void write_vector(void) { buffer.vector = (Vector){1, 2, 3, 4, 5, 6, 7, 8}; }

static void write_element(void) { buffer.elements[7] = 1; }

int main(void) { RUN_THREADS(write_vector, write_element); }
