// Each value of OVERFLOW writes outside an array. -DFIXED stays inside it.
#include <stdlib.h>
#include <string.h>

#ifdef FIXED
static volatile size_t excess = 0;
#else
static volatile size_t excess = 1;
#endif

struct Record {
  char key[8];
  long value;
};
struct Trailer {
  long count;
  char flags[4];
};
struct Record record;
void* volatile escaped;

int main(void) {
#if OVERFLOW == 1  // A libc call passes the end of a member array.
  memcpy(record.key, "0123456789", 8 + excess);
#elif OVERFLOW == 2  // Pointer arithmetic passes the end of a member array.
  char* volatile cursor = record.key;
  *(cursor + 7 + excess) = 1;
#elif OVERFLOW == 3  // An index passes the last member, within the block.
  struct Trailer* trailer = escaped = malloc(sizeof *trailer);
  trailer->flags[3 + excess] = 1;
#elif OVERFLOW == 4  // An access jumps over the red zone into the next block.
  char* first = escaped = malloc(64);
  escaped = malloc(64);
  first[63 + 65 * excess] = 1;
#endif
}
